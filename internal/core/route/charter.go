package route

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Charter is what a relay's mesh file says of whom the whole mesh may trust. Every relay states its charter's digest,
// and the first of those with one digest states the revocations too, so that a relay with an older file can honour them.
// That relay may shun the first, so its neighbours state them as well.
//
// Both travel as health records of no channel.
type Charter struct {
	Digest  string
	Revoked string // the table doesn't read it
}

var digestKey = sourceKey{source: "charter"}

// revokedKey is that of one part of the revocations.
func revokedKey(part int) sourceKey { return sourceKey{source: "revoked " + strconv.Itoa(part)} }

type charters struct {
	own    Charter
	others map[string]string // the revocations of the other charters in reach, by digest
	stale  bool              // a relay or a charter has come, gone or changed since the last review
}

// SetCharter tells the mesh of this relay's.
func (t *Table) SetCharter(now time.Time, c Charter) {
	t.charters.own, t.charters.stale = c, true
	t.SetHealth(now, digestKey.channel, digestKey.source, c.Digest)
	t.flush()
}

// Dissenters returns, sorted, the relays in reach that have another charter than this one.
func (t *Table) Dissenters() (names []string) {
	for _, n := range t.nodes {
		if digest := n.health.all[digestKey].Record; digest != "" && t.charters.own.Digest != "" && digest != t.charters.own.Digest {
			names = append(names, n.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (t *Table) reviewCharters() {
	c := &t.charters
	if !c.stale || c.own.Digest == "" {
		return
	}
	others, first, besideOther := map[string]string{}, true, false
	for _, n := range t.nodes {
		digest := n.health.all[digestKey].Record
		besideOther = besideOther || digest != "" && digest != c.own.Digest && t.linked[n.name] != nil
		switch {
		case digest == "" || n.shunned:
		case digest != c.own.Digest && others[digest] == "":
			if others[digest] = c.others[digest]; others[digest] == "" {
				others[digest] = n.revocations()
			}
		case digest == c.own.Digest && n.id < t.self.id:
			first = false
		}
	}
	var toState string
	if first || besideOther {
		toState = c.own.Revoked
	}
	for part := 0; toState != "" || t.self.health.all[revokedKey(part)].Record != ""; part++ {
		key, size := revokedKey(part), min(len(toState), MaxHealth)
		t.SetHealth(t.now, key.channel, key.source, toState[:size])
		toState = toState[size:]
	}
	maps.DeleteFunc(others, func(_, revoked string) bool { return revoked == "" })
	if c.stale = false; !maps.Equal(others, c.others) {
		if c.others = others; t.cfg.OnRevocations != nil {
			t.cfg.OnRevocations(slices.Sorted(maps.Values(others)))
		}
	}
}

func (n *node) revocations() string {
	var all strings.Builder
	for part := 0; n.health.all[revokedKey(part)].Record != ""; part++ {
		all.WriteString(n.health.all[revokedKey(part)].Record)
	}
	return all.String()
}
