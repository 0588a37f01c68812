package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
)

// wantOneShift fails the test unless both receivers add the same to their feed's times.
func (st *station) wantOneShift() {
	st.t.Helper()
	backup, _ := st.main.source.Publisher.Timeline()
	main, _ := st.backup.source.Publisher.Timeline()
	if !main.Live || !backup.Live || (main.Shift-backup.Shift).Abs() > ms {
		st.t.Errorf("the main source has a shift of %v (live: %v), and the standby one of %v (live: %v)", main.Shift, main.Live, backup.Shift, backup.Live)
	}
}

func TestAReceiverWhoseLossHidAStepTakesItsPartnersShift(t *testing.T) {
	each(t, []time.Duration{-600 * ms, -1200 * ms}, func(st *station, by time.Duration) {
		st.play(7700 * ms)
		st.backup.deaf = true
		st.play(3900 * ms)
		st.encoder.step(by)
		st.encoder.forceKeyframe()
		st.viewer.excuse(20*s, st.now())
		st.play(100 * ms)
		st.backup.deaf = false
		st.play(8900 * ms)
		st.wantOneShift()
		st.encoder.step(-by) // which only makes up the time that the standby lost
		st.play(3 * s)
		st.main.kill()
	})
}

// holdUp has all that comes in the next while wait for its end, as when the receiver is paused.
func (r *receiver) holdUp(d time.Duration) {
	r.encoder.encode()
	r.coming[0].at = r.st.now() + d
}

func TestAReceiverThatWasPausedAcrossARestartIsOnTheClock(t *testing.T) {
	each(t, []time.Duration{2200 * ms, 5 * s}, func(st *station, away time.Duration) {
		st.backup.kill()
		st.play(4 * s)
		st.viewer.excuse(st.now()-2*s, st.now()) // its last picture waits for the next
		st.main.holdUp(away + 2100*ms)
		st.play(1700 * ms)
		st.restartEncoder(away, fromStart)
		st.play(10 * s)
	})
}

func TestACueIsSentWhileNewBoundariesAreLookedFor(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.main.announceAhead(1, s)
		cues := st.viewer.collect("tv", catalog.CueTrack)
		st.play(3 * s)
		st.restartEncoder(2*s, fromStart)
		st.play(100 * ms)
		st.main.announceAhead(2, s)
		if st.play(s); len(cues()) != 2 {
			st.t.Errorf("%d of 2 cues came by their time", len(cues()))
		}
	})
}
