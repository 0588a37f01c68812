package feeds

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/pattern"
)

func (st *station) take(source string) <-chan error {
	take := status.Take{Channel: "tv", Source: source, Holder: "alice", Version: status.Stamp(time.Now(), status.Take{})}
	taken := make(chan error, 1)
	go func() {
		_, err := st.sites[0].relay.Take(st.t.Context(), take)
		taken <- err
	}()
	return taken
}

func (st *station) failBackByHand() {
	for _, m := range st.sites {
		m.relay.SetLineup(lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.Subtree("tv"), Entry: lineup.Entry{Manual: true}}))
	}
}

func TestAGapInTheSoundLeavesViewersOnTheTakenSource(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		taken := st.take("backup")
		st.backup.strike(25*s, harms["sound is lost"])
		st.play(25 * s)
		st.must(<-taken)
		st.viewer.wantOnly("backup", 20*s)
	})
}

func TestAGapInTheSoundIsNoFailoverUnderManualFailback(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.failBackByHand()
		st.main.strike(25*s, harms["sound is lost"])
		st.play(25 * s)
		st.viewer.wantOnly("main", 20*s)
	})
}

// mute takes the sound out of a part of the receiver's feed.
func (r *receiver) mute(from, to time.Duration) {
	r.st.viewer.excuseTrack("audio", from, to)
	r.loses = func(s *fmp4.Sample) bool {
		at := s.PTS() - usualStart
		return !s.Track.Codec.IsVideo() && from <= at && at < to
	}
}

func TestAGapInTheSoundAcrossABoundaryIsNoFailoverUnderManualFailback(t *testing.T) {
	each(t, []time.Duration{15700 * ms, 15900 * ms}, func(st *station, from time.Duration) {
		st.failBackByHand()
		st.main.mute(from, from+600*ms)
		st.play(25 * s)
		st.viewer.wantOnly("main", 0)
	})
}

// A gap that players can't wait out is filled from the other source.
func TestTheSoundIsSoonBackOnTheTakenSourceAfterAGap(t *testing.T) {
	backBy := map[time.Duration]time.Duration{600 * ms: 20 * s, 1500 * ms: 30 * s, 5 * s: 36 * s}
	each(t, slices.Sorted(maps.Keys(backBy)), func(st *station, gap time.Duration) {
		taken := st.take("backup")
		st.backup.mute(25700*ms, 25700*ms+gap)
		st.play(32 * s)
		st.must(<-taken)
		st.viewer.wantOnly("backup", backBy[gap])
	})
}
