package feeds

import (
	"testing"
	"time"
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
