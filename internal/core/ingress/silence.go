package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// A state track rests, so its own silence says nothing. Its reports tell of the silence of its source's media,
// by which an edge knows that the source may have missed a change.

const (
	// catchUp is how long a source that has woken gets to send the changes that it had waiting.
	catchUp = 500 * time.Millisecond
	// listenEvery is how often sources are checked for silence.
	listenEvery = 250 * time.Millisecond
)

// silence is what a source's media says of whether it is running.
type silence struct {
	heard  time.Time // its last frame
	silent bool
	until  time.Time // when that ends, if frames have come again
}

// listen brings the reports of state tracks up to date.
func (t *Table) listen(now time.Time) {
	var changed []*Source
	for _, s := range t.sources {
		if s.stopped(now) {
			s.until = now.Add(catchUp)
		}
		if silent := now.Before(s.until); silent != s.silent {
			s.silent, changed = silent, append(changed, s)
		}
	}
	slices.SortFunc(changed, func(a, b *Source) int {
		return cmp.Or(cmp.Compare(a.key.channel, b.key.channel), cmp.Compare(a.key.name, b.key.name))
	})
	for _, s := range changed {
		for _, k := range t.tracksOf(s.key) {
			if k.feed.HoldsState() {
				k.send(now)
			}
		}
	}
}

// stopped reports whether the source has sent no frame for longer than is usual, unless all its tracks may rest.
func (s *Source) stopped(now time.Time) bool {
	quiet := now.Sub(s.heard)
	if quiet < wire.SilentAfter {
		return false
	}
	for _, k := range s.table.tracks[s.key] {
		r := &k.report
		continuous := r.Steady || r.Gap > 0 && r.Gap < wire.SilentAfter
		if continuous && r.State == wire.Live && !k.feed.HoldsState() && quiet > 2*cmp.Or(r.Gap, r.Period) {
			return true
		}
	}
	return false
}
