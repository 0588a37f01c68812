package ingress

import (
	"maps"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// vacantFor is longer than routing remembers a flap.
const vacantFor = time.Minute

// place is all that tells one source without a name from another.
type place struct {
	channel string
	cost    uint32
}

// vacancy is the name that a lost source had been given.
type vacancy struct {
	name  string
	since time.Time
}

// nameFor names a source that gives none. It gets the name of one that was lately lost in its place, so that flapping is seen for what it is.
func (t *Table) nameFor(channel string, cost uint32) string {
	at := place{channel, cost}
	v, vacant := t.vacant[at]
	if delete(t.vacant, at); vacant && t.sources[sourceKey{channel, v.name}] == nil {
		return v.name
	}
	return media.MadeUpName(t.cfg.Name, uint64(t.newLife()))
}

func (t *Table) vacate(now time.Time, s *Source) {
	if len(t.vacant) < MaxSources {
		t.vacant[place{s.key.channel, s.cost}] = vacancy{s.key.name, now}
	}
}

func (t *Table) forgetVacancies(now time.Time) {
	maps.DeleteFunc(t.vacant, func(_ place, v vacancy) bool { return now.Sub(v.since) > vacantFor })
}

// succeed gives a lost source's place to one that came, at its cost, after its last frame, and reports whether there is one.
// A silent death takes seconds to show, so a restart can come first.
func (t *Table) succeed(lost *Source) bool {
	if len(t.cfg.Entry(lost.key.channel).Sources) > 0 || !media.IsMadeUp(lost.key.name, t.cfg.Name) {
		return false // any other restarts under its own name
	}
	for _, s := range t.channels[lost.key.channel] {
		if s != lost && s.cost == lost.cost && !lost.heard.IsZero() && s.came.After(lost.heard) && lost.silent {
			s.came = time.Time{}
			return true
		}
	}
	return false
}
