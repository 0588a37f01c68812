package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// These stories give a pair misleading evidence of whether its encoders share a clock.

func TestUnlockedEncodersWhosePublishersRestartTogetherRepeatNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			d.pairUp(st, pairings[2])
			st.play(12*s + d.upTo(2*s))
			st.viewer.excuse(st.now()-4*s, time.Hour)
			st.main.kill()
			st.backup.kill()
			st.play(2*s + d.upTo(2*s))
			st.main.start()
			st.backup.start()
			for was := st.viewer.reached(); st.main.source != nil; st.play(20 * ms) {
				if st.viewer.reached() > was {
					st.main.kill()
				}
			}
		})
	})
}

func TestSilenceThatTwoEncodersShareShowsNoKinship(t *testing.T) {
	each(t, []time.Duration{800 * ms, 1200 * ms, 1400 * ms}, func(st *station, phase time.Duration) {
		st.backup.kill()
		st.play(2*s + phase)
		st.backup.startOwnEncoder(9000 * s)
		for _, r := range []*receiver{st.main, st.backup} {
			r.loses = func(sample *fmp4.Sample) bool {
				if !sample.Track.Codec.IsVideo() && st.now() > 20500*ms && st.now() < 22100*ms {
					sample.Data = []byte{0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}
				}
				return false
			}
		}
		st.viewer.excuseTrack("audio", 20500*ms, 22100*ms)
		st.play(24*s - st.now())
		st.change(st.main, st.backup)
	})
}

func TestASpliceAsTheSecondReceiverStartsLeavesThemOneFeed(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, pal, fromStart, func(st *station) {
			st.backup.kill()
			st.backup.skew = 300 * ms
			st.backup.otherBytes() // so that they can't bear each other out
			st.play(1500 * ms)
			st.backup.start()
			st.play(1100*ms + d.upTo(1300*ms))
			st.encoder.forceKeyframe()
			st.encoder.step(oneOf(d, -5*s, 5*s))
			st.viewer.excuse(0, 12*s)
			st.play(20 * s)
			st.main.kill()
		})
	})
}

func TestALossAtABreakCostsOnlyTheGroupThatItCut(t *testing.T) {
	each(t, []time.Duration{600 * ms, 1200 * ms, 1700 * ms}, func(st *station, into time.Duration) {
		st.play(into)
		st.encoder.splice(0)
		st.play(8 * s)
	})
}

// Each begins a count of its own, and the later then gives way.
func TestUnlockedEncodersThatStartTogetherFailOver(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, pal, usualStart, func(st *station) {
			st.state(media.SeparateEncoders)
			st.backup.kill()
			st.play(600*ms + d.upTo(380*ms))
			ahead := time.Hour + d.upTo(2*s)
			t.Logf("at %v the standby starts, %v ahead", st.now(), ahead)
			st.backup.startOwnEncoder(st.encoder.next() + ahead)
			heal := st.backup.site.cutOff()
			st.play(2*s + d.upTo(4*s))
			heal()
			st.viewer.excuse(0, 10*s)
			st.play(22 * s)
			st.change(st.main, st.backup)
		})
	})
}
