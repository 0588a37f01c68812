package route

import (
	"slices"
	"time"
)

// A relay's charter is a digest of what its files say of whom the whole mesh may trust. It travels as a health record of no channel.
var charterKey = sourceKey{source: "charter"}

// SetCharter tells the mesh of this relay's.
func (t *Table) SetCharter(now time.Time, digest string) {
	t.SetHealth(now, charterKey.channel, charterKey.source, digest)
	t.flush()
}

// Dissenters returns, sorted, the relays in reach that have another charter than this one.
func (t *Table) Dissenters() (names []string) {
	own := t.self.health.all[charterKey].Record
	for _, n := range t.nodes {
		if digest := n.health.all[charterKey].Record; digest != "" && own != "" && digest != own {
			names = append(names, n.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
