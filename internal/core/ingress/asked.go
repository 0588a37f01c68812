package ingress

import "github.com/hitless/hitless/internal/format/catalog"

// AskedByPeer reports whether another relay wants any track of a local source.
func (t *Table) AskedByPeer(channel, source string) bool {
	for _, k := range t.tracks[sourceKey{channel, source}] {
		if k.feed.AskedByPeer() {
			return true
		}
	}
	return false
}

// Supplies reports whether the pictures or the sound of a local source are being sent to anybody.
func (t *Table) Supplies(channel, source string) bool {
	for _, k := range t.tracks[sourceKey{channel, source}] {
		if !k.feed.HoldsState() && k.name != catalog.CueTrack && len(k.feed.Outlets()) > 0 {
			return true
		}
	}
	return false
}
