package ingress

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// A source may finish one track and go on with others, as a page does that is muted. That is not the channel's
// end, and the track may come back.

// changeSpan is how far apart a change of catalog and a track's finish may come, if they are one event.
const changeSpan = 2 * time.Second

// noteFinished brings up to date, for each media track that the source has finished, whether it goes on with another.
func (s *Source) noteFinished(now time.Time) {
	tracks := s.table.tracksOf(s.key)
	goesOn := slices.ContainsFunc(tracks, func(k *track) bool {
		return !k.feed.HoldsState() && k.hadGroup() && k.report.State != wire.Ended
	})
	for _, k := range tracks {
		if alone := goesOn && k.report.State == wire.Ended && !k.feed.HoldsState(); alone != k.endedAlone {
			k.endedAlone = alone
			k.send(now)
		}
	}
}

// stateChanged cuts short the rests of finished tracks, since a catalog may list them again.
func (s *Source) stateChanged(now time.Time) {
	s.changed = now
	for _, k := range s.table.tracks[s.key] {
		k.askSooner(now)
	}
}

// askSooner leaves the first rest alone, in which a source that is leaving hangs up.
func (k *track) askSooner(now time.Time) {
	if soon := now.Add(repullAfter); k.rest > firstRest && k.repullAt.After(soon) {
		k.repullAt = soon
	}
}

func (k *track) hadGroup() bool { return k.report.Life != 0 || k.whole.Life != 0 }
