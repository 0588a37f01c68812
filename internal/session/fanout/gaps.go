package fanout

import (
	"maps"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// gaps holds the numbers that a track passed over, until a viewer goes without them.
// Often none does: those of a relay that was paused or cut off have moved. It maps
// the group after each gap to the first that is missing, and is guarded by track.mu.
type gaps map[media.Seq]media.Seq

// noteGap is for a track whose groups have just gained one. Whoever taps a track
// reads it later, and is taken to miss every gap.
func (t *Track) noteGap(groups []*media.Group, previous *media.Group) {
	maps.DeleteFunc(t.gaps, func(after, _ media.Seq) bool { return after < groups[0].Seq })
	latest := groups[len(groups)-1]
	if previous == nil || t.interrupted {
		t.interrupted = false
		if missed, ended := t.hub.cfg.Outages.end(t.Key, latest, time.Now()); ended {
			t.countSkips(missed)
			return
		}
	}
	switch seq, stride := latest.Seq, t.source.Stride; {
	case previous == nil || seq <= previous.Seq || stride.Follows(previous.Seq, seq):
	case t.source.Basis == media.Events: // their numbers may leap
	case t.taps.Load() > 0:
		t.countSkips(stride.Groups(previous.Seq, seq) - 1)
	default:
		t.gaps[seq] = stride.Next(previous.Seq)
	}
}

// CountGaps is for a viewer that was waiting for one group and has been sent a later one.
func (t *Track) CountGaps(awaited, sent media.Seq) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for after, first := range t.gaps {
		if awaited < after && after <= sent {
			t.countSkips(t.source.Stride.Groups(max(first, awaited), after))
			delete(t.gaps, after)
		}
	}
}

// CountOutage is for a viewer with some budget who is told that the track is unavailable.
func (t *Track) CountOutage(budget time.Duration) {
	t.countSkips(t.hub.cfg.Outages.tell(t.Key, budget, time.Now()))
}

// countSkips leaves out a preview's, which has no failover and no audience.
func (t *Track) countSkips(groups uint64) {
	if media.ChannelOf(t.Key.Channel) == t.Key.Channel {
		t.hub.skipped.Add(groups)
	}
}
