package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

// preference ranks a channel's sources ahead of their costs. Those that have failed come last, in that
// order. Among the rest, the taken source comes first, and then the line-up's. A Stay overrules it all.
// Behind all those come the sources that are blank beside one that is not.
type preference struct {
	take          Take // if it is in force
	prefer, stays string
	failed        []Failure // those in force, the latest last
	spells        uint64    // how often those that are outshone have changed; splicers obey each change afresh
	blanks        status.Blanks
}

// place is Route.Place for a source that is not blank.
func (p *preference) place(source string) uint64 {
	const stays, taken, preferred, other, kinds = 0, 1, 2, 3, 4
	switch behind := kinds * min(p.failure(source), 1<<58); source {
	case "":
		return behind + other
	case p.stays:
		return stays
	case p.take.Source:
		return behind + taken
	case p.prefer:
		return behind + preferred
	default:
		return behind + other
	}
}

func (p *preference) failure(source string) (place uint64) {
	if i := slices.IndexFunc(p.failed, func(f Failure) bool { return f.Source == source }); i >= 0 {
		place = p.failed[i].Place
	}
	return place
}

// leader returns the one source that ranks first whatever it costs, or "". One that is named leads even while it is away.
func (p *preference) leader(records []*record) string {
	if len(p.failed) == 0 || p.stays != "" {
		return cmp.Or(p.stays, p.take.Source, p.prefer)
	}
	names := []string{p.take.Source, p.prefer}
	for _, f := range p.failed {
		names = append(names, f.Source)
	}
	for _, r := range records {
		names = append(names, r.source)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	best := slices.MinFunc(append(names, p.failed[0].Source), func(a, b string) int { return cmp.Compare(p.place(a), p.place(b)) })
	tied := slices.ContainsFunc(names, func(name string) bool { return name != best && p.place(name) == p.place(best) })
	if tied || len(p.failed) == 1 && best == p.failed[0].Source { // the standby that it lost its place to is away
		return ""
	}
	return best
}

// Reconsider asks Config.Steering about a channel again.
func (t *Table) Reconsider(name string) {
	c, k := t.channels[name], t.takes[name].Take
	if c == nil {
		return
	}
	var p preference
	manual := false
	if t.cfg.Steering != nil {
		p.prefer, manual = t.cfg.Steering(name)
	}
	if k.Holder != "" || manual {
		p.take = k
	}
	if manual {
		p.stays = t.stays[name]
		p.failed = slices.DeleteFunc(slices.Clone(t.failed[name]), func(f Failure) bool { return f.Cleared || f.Under != k.Version })
	}
	if t.cfg.Blanks != nil {
		p.blanks = t.cfg.Blanks(name)
	}
	if p.spells = c.preferred.spells; !slices.Equal(p.blanks.Outshone, c.preferred.blanks.Outshone) {
		p.spells++
	}
	leader := p.pastBlank(p.leader(c.records), c.records)
	if leader != c.leader {
		t.touch(c)
	} else if !p.blanks.Equal(c.preferred.blanks) {
		t.noteChange(name)
	}
	c.preferred, c.leader = p, leader
	for _, r := range c.records {
		next := ranking{place: p.rank(r.source)}
		if r.source == leader && leader != "" {
			next.taken, next.byOperator = k.Version+1, leader == t.Taken(name)
			if !next.byOperator {
				next.taken += p.spells
			}
			next.keepsPlace = next.byOperator && manual && t.keepsPlace(c, leader)
		}
		if next != r.ranking {
			r.ranking = next
			t.touch(c)
		}
	}
}

// ranking is what a preference makes of one source. See Route.
type ranking struct {
	place, taken           uint64
	byOperator, keepsPlace bool
}

// keepsPlace reports whether each of a source's ingresses says so.
func (t *Table) keepsPlace(c *channel, source string) bool {
	return t.cfg.KeepsPlace != nil && !slices.ContainsFunc(c.records, func(r *record) bool {
		return r.source == source && !t.cfg.KeepsPlace(r.ingress.health.all[r.sourceKey].Record)
	})
}

// Taken returns the source that an operator has taken, unless it has since lost its place under manual failback.
func (t *Table) Taken(channel string) string {
	k, c := t.takes[channel], t.channels[channel]
	if k.Holder == "" || c != nil && c.leader != k.Source {
		return ""
	}
	return k.Source
}

// Place returns the Route.Place that the mesh gives one of a channel's sources, which may be away. This relay's Stay has no part in it, nor has blankness.
func (t *Table) Place(channel, source string) uint64 {
	if c := t.channels[channel]; c != nil {
		shared := c.preferred
		shared.stays = ""
		return shared.place(source)
	}
	return 0
}

// HasFailed reports whether a failure that is in force ranks a source behind others.
func (t *Table) HasFailed(channel, source string) bool {
	c := t.channels[channel]
	return c != nil && c.preferred.failure(source) > 0
}

// Standing says what keeps a channel on a standby.
func (t *Table) Standing(channel string) (s status.Standing) {
	if c := t.channels[channel]; c != nil && t.Taken(channel) == "" {
		if s.Stays = c.preferred.stays; len(c.preferred.failed) > 0 {
			s.Failed = c.preferred.failed[len(c.preferred.failed)-1].Source
		}
	}
	return s
}

// preferredWithin is how much later than another a source may become known to a relay whose links are just coming up.
const preferredWithin = 500 * time.Millisecond

// awaitPreferred is Listing.WaitUntil. Without it a relay that has just started would
// give its first viewers a group of the source that the operator has left.
func (t *Table) awaitPreferred(c *channel) (until time.Time) {
	missing := c.leader != "" && !c.has(c.leader) || c.leader == "" && len(c.preferred.failed) > 0
	if first := c.records[0].listed; missing && first.Sub(cmp.Or(t.born, first)) < joinWithin {
		until = first.Add(preferredWithin)
	}
	return until
}

// A Presence is one source at one ingress.
type Presence struct {
	Source   string
	Cost     uint32 // its own
	Ingress  string
	Local    bool
	Returned bool      // it had left another ingress, which is in view and may hold that against it
	Listed   time.Time // when this relay learnt of it
	InReach  time.Time // since when its ingress has been
	Health   Health
}

// Presences returns those of a channel's sources.
func (t *Table) Presences(channel string) (all []Presence) {
	if c := t.channels[channel]; c != nil {
		for _, r := range c.records {
			all = append(all, Presence{r.source, r.cost, r.ingress.name, r.ingress == t.self, r.returned, r.listed, r.ingress.since, r.ingress.health.all[r.sourceKey]})
		}
	}
	return all
}
