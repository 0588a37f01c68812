package route

import (
	"cmp"
	"slices"

	"github.com/hitless/hitless/internal/core/status"
)

// blankPlace is what a source's place rises by for each step of Blanks.Lack. It is beyond any failure's.
const blankPlace = 1 << 61

// lack is Blanks.Lack, but a take overrides it.
func (p *preference) lack(source string) uint64 {
	if p.take.Holder != "" && source == p.take.Source {
		return 0
	}
	return p.blanks.Lack(source)
}

// pastBlank returns the source that leads once the blank ones have lost their places, or "" if that is left to costs.
func (p *preference) pastBlank(leader string, records []*record) string {
	if !slices.ContainsFunc(records, func(r *record) bool { return p.lack(r.source) > 0 }) {
		return leader
	}
	best := slices.MinFunc(records, func(a, b *record) int { return cmp.Compare(p.rank(a.source), p.rank(b.source)) }).source
	if slices.ContainsFunc(records, func(r *record) bool { return r.source != best && p.rank(r.source) == p.rank(best) }) {
		return ""
	}
	return best
}

// rank is Route.Place.
func (p *preference) rank(source string) uint64 { return p.place(source) + blankPlace*p.lack(source) }

// Blanks returns what Config.Blanks last said of a channel.
func (t *Table) Blanks(channel string) status.Blanks {
	if c := t.channels[channel]; c != nil {
		return c.preferred.blanks
	}
	return status.Blanks{}
}

// Lacks reports whether a source has lost its place for being blank.
func (t *Table) Lacks(channel, source string) bool {
	c := t.channels[channel]
	return c != nil && c.preferred.lack(source) > 0
}

// reconsiderBlanks follows the loss of a health record.
func (t *Table) reconsiderBlanks(channel string) {
	if len(t.Blanks(channel).Asked) > 0 {
		t.Reconsider(channel)
	}
}
