package feeds

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestAPictureThatReturnsAfterItsSoundIsInStep(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{4 * s, 6 * s} {
		for _, by := range []time.Duration{-time.Hour - 200*ms, -2 * s, 2200 * ms, time.Hour} {
			t.Run(fmt.Sprint(late, by), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, usualStart, func(st *station) {
					first := st.encoder.next() + by
					st.restartEncoder(s, first)
					st.main.loses = func(sample *fmp4.Sample) bool { return sample.Track.Codec.IsVideo() && sample.PTS() < first+late }
					st.backup.loses = st.main.loses
					st.viewer.excuse(st.now(), st.now()+late+2*s)
					st.play(late + 14*s)
					st.viewer.wantInStep(0)
				})
			})
		}
	}
}

// spliceBehindALoss has a rough splice some time into a group. The main receiver alone loses the 0.3 s around it.
func (st *station) spliceBehindALoss(into time.Duration) {
	st.play(4*s + into - 120*ms)
	st.viewer.excuse(14*s, 16*s)
	st.main.deaf = true
	st.play(120 * ms)
	st.encoder.splice(-time.Hour)
	st.play(180 * ms)
	st.main.hearAgain()
	st.play(12 * s)
	st.viewer.wantInStep(0)
}

func TestALossAtASpliceOfShortGOPsKeepsTheSoundInStep(t *testing.T) {
	t.Parallel()
	for interval, splices := range map[int][]time.Duration{25: {0, s}, 10: {400 * ms, 1200 * ms}} {
		for _, into := range splices {
			t.Run(fmt.Sprint(interval, " ", into), func(t *testing.T) {
				t.Parallel()
				onAir(t, format{pal.frame, interval, pal.group}, usualStart, func(st *station) { st.spliceBehindALoss(into) })
			})
		}
	}
}

func TestALossAtASpliceThatMovesTheKeyframesKeepsTheSoundInStep(t *testing.T) {
	t.Parallel()
	for _, interval := range []int{25, 50} {
		for _, into := range []time.Duration{280 * ms, 600 * ms, 1320 * ms, 1720 * ms} {
			t.Run(fmt.Sprint(interval, " ", into), func(t *testing.T) {
				t.Parallel()
				onAir(t, format{pal.frame, interval, pal.group}, usualStart, func(st *station) { st.spliceBehindALoss(into) })
			})
		}
	}
}

func TestAPictureThatMissesAWholeRunOfItsEncoderIsInStep(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{3 * s, 5 * s, 8500 * ms, 21 * s} {
		for _, first := range []string{"video", "audio"} {
			t.Run(fmt.Sprint(lasts, " ", first), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, fromStart, func(st *station) {
					lose := func(loses func(*fmp4.Sample) bool) { st.main.loses, st.backup.loses = loses, loses }
					st.viewer.excuse(st.now()-2*s, st.now()+lasts+6*s)
					st.restartEncoder(s, fromStart)
					lose(func(sample *fmp4.Sample) bool { return sample.Track.Codec.IsVideo() })
					st.play(lasts)
					st.restartEncoder(s, fromStart)
					lose(func(sample *fmp4.Sample) bool {
						return sample.Track.Codec.IsVideo() != (first == "video") && sample.PTS() < fromStart+100*ms
					})
					st.play(14 * s)
					st.viewer.wantInStep(0)
				})
			})
		}
	}
}

// startBeforeAStep has the standby start after the last keyframe before it. The picture shows the step first.
func (st *station) startBeforeAStep(before, by time.Duration, early earlySound) {
	st.backup.kill()
	st.play(6*s - before)
	st.backup.start()
	st.backup.early = early
	st.play(before)
	st.encoder.splice(by)
	first := st.encoder.next()
	st.backup.loses = func(sample *fmp4.Sample) bool { return !sample.Track.Codec.IsVideo() && sample.PTS() < first+100*ms }
	st.play(200 * ms)
	st.backup.loses, st.backup.early = nil, dropped
	st.failOver()
	st.viewer.wantInStep(0)
}

func TestAReceiverThatStartsJustBeforeAStepIsInStep(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-time.Hour, -20 * s, time.Hour} {
		for _, before := range []time.Duration{400 * ms, 1600 * ms} {
			for _, early := range []earlySound{passed, kept} {
				t.Run(fmt.Sprint(by, " ", before, " ", early), func(t *testing.T) {
					t.Parallel()
					onAir(t, pal, usualStart, func(st *station) { st.startBeforeAStep(before, by, early) })
				})
			}
		}
	}
}

func TestAReceiverThatStartsJustBeforeASmallStepIsInStep(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-6 * s, -2500 * ms, -900 * ms, 4 * s} {
		for _, early := range []earlySound{passed, kept} {
			t.Run(fmt.Sprint(by, " ", early), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, usualStart, func(st *station) { st.startBeforeAStep(400*ms, by, early) })
			})
		}
	}
}

// The sound that waited for the first picture comes at once, so its pace is known later than the picture's.
func TestAStepAheadInAReceiversFirstSecondsIsTakenOut(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{5 * s, 20 * s} {
		for _, after := range []time.Duration{600 * ms, 1200 * ms, 1800 * ms, 2400 * ms} {
			for _, early := range []earlySound{dropped, passed, kept} {
				t.Run(fmt.Sprint(by, " ", after, " ", early), func(t *testing.T) {
					t.Parallel()
					onAir(t, pal, usualStart, func(st *station) {
						st.backup.kill()
						st.play(5500 * ms)
						st.backup.start()
						st.backup.early = early
						st.play(500*ms + after)
						st.backup.early = dropped
						st.encoder.step(by)
						st.failOver()
						st.viewer.wantInStep(0)
					})
				})
			}
		}
	}
}
