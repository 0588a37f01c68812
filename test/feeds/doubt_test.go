package feeds

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// A harm takes the samples of a frame's time, and reports whether one is lost. None of them proves a loss to the publisher.
var harms = map[string]func(*fmp4.Sample) bool{
	"a picture is lost": func(s *fmp4.Sample) bool { return s.Track.Codec.IsVideo() },
	"sound is lost":     func(s *fmp4.Sample) bool { return !s.Track.Codec.IsVideo() },
	"a picture is damaged as another counter jumps": func(s *fmp4.Sample) bool {
		if s.Track.Codec.IsVideo() {
			s.Data, s.Break = []byte{0, 0, 0, 1, 0x06}, true
		}
		return false
	},
}

// strike harms the receiver's feed at a place in the programme.
func (r *receiver) strike(at time.Duration, harm func(*fmp4.Sample) bool) {
	r.loses = func(s *fmp4.Sample) bool {
		after := s.PTS() - usualStart - at
		return after >= 0 && after < 40*ms && harm(s)
	}
}

// drift takes 10 s to make the standby lag, or lead.
func (st *station) drift(lag time.Duration) {
	for range 20 {
		st.main.skew, st.backup.skew = st.main.skew+max(-lag, 0)/20, st.backup.skew+max(lag, 0)/20
		st.play(500 * ms)
	}
}

func TestAGroupInDoubtComesFromThePartner(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			each(t, []time.Duration{-400 * ms, 400 * ms}, func(st *station, lag time.Duration) {
				st.drift(lag)
				for _, at := range []time.Duration{25 * s, 57960 * ms} { // the second is a group's last
					st.main.strike(at, harm)
					st.play(at - st.now())
					st.viewer.wantOnly("main", at-4*s)
					st.play(s)
				}
				st.play(3 * s)
				st.viewer.wantNoHoles()
			})
		})
	}
}

func TestADoubtThatBothSourcesHaveChangesNothing(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			each(t, []time.Duration{-400 * ms, 400 * ms}, func(st *station, lag time.Duration) {
				st.drift(lag)
				st.play(10 * s)
				st.main.strike(35*s, harm)
				st.backup.strike(35*s, harm)
				st.play(10 * s)
				st.viewer.wantOnly("main", 30*s)
			})
		})
	}
}

func TestAGroupInDoubtIsServedIfThePartnerHasJustDied(t *testing.T) {
	t.Parallel()
	for name, dies := range map[string]func(*receiver){"crash": (*receiver).kill, "silence": func(r *receiver) { r.deaf = true }} {
		t.Run(name, func(t *testing.T) {
			each(t, []time.Duration{2 * s, 5500 * ms}, func(st *station, after time.Duration) {
				st.main.strike(15*s, func(*fmp4.Sample) bool { return true })
				st.play(after)
				dies(st.backup)
			})
		})
	}
}

// In three groups of four, one of the receivers is struck. More in a row would pass for the feed's way.
func TestRandomDoubts(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			st.drift(d.upTo(s) - 500*ms)
			for i := range 24 {
				at, harm := st.now()+(40*ms+d.upTo(1880*ms)).Truncate(40*ms), harms[oneOf(d, slices.Sorted(maps.Keys(harms))...)]
				if i%4 != 0 {
					oneOf(d, st.main, st.backup).strike(at, harm)
				}
				st.play(2 * s)
			}
			st.viewer.wantNoHoles()
		})
	})
}

func TestAGroupInDoubtIsServedIfThePartnersCopyIsDropped(t *testing.T) {
	each(t, []time.Duration{-400 * ms, 400 * ms}, func(st *station, lag time.Duration) {
		st.drift(lag)
		for _, r := range [][2]*receiver{{st.main, st.backup}, {st.backup, st.main}} {
			r[0].strike(st.now()+5*s, harms["a picture is lost"])
			r[1].strike(st.now()+5*s, func(s *fmp4.Sample) bool { s.Lost = true; return false })
			st.play(10 * s)
		}
	})
}

func losesOneInEachGroup(sample *fmp4.Sample) bool {
	return sample.Track.Codec.IsVideo() && sample.PTS()%(2*s) == 400*ms
}

func TestALossInEveryGroupIsNeverServedBesideAWholeCopy(t *testing.T) {
	each(t, []time.Duration{-400 * ms, 400 * ms}, func(st *station, lag time.Duration) {
		st.drift(lag)
		st.main.loses = losesOneInEachGroup
		st.play(80 * s)
		st.viewer.wantNoHoles()
	})
}

func TestAGapThatBothSourcesHaveInEveryGroupIsSoonDoubtedByNeither(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.main.loses, st.backup.loses = losesOneInEachGroup, losesOneInEachGroup
		st.play(14 * s)
		groups := st.watchAlso("video")
		st.play(6 * s)
		for _, g := range groups() {
			if slices.ContainsFunc(g.Frames, func(f client.Frame) bool { return fmp4.Doubted(f.Payload) }) {
				t.Errorf("group %d is in doubt", g.Seq)
			}
		}
		st.viewer.wantOnly("main", 0)
	})
}
