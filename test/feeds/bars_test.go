package feeds

import (
	"testing"
	"time"
)

var phases = []time.Duration{0, 280 * ms, 600 * ms, 880 * ms, 1000 * ms, 1120 * ms, 1400 * ms, 1720 * ms}

func TestViewersReturnFromACostlierSourceOnAnotherClock(t *testing.T) {
	each(t, phases, func(st *station, into time.Duration) {
		st.backup.kill()
		st.play(2*s + into)
		st.backup.startOwnEncoder(9000 * s)
		st.play(8 * s)
		st.viewer.excuse(st.now()-2*s, st.now()+2*s)
		st.main.kill()
		st.play(6 * s)
		st.main.start()
		st.viewer.excuse(st.now(), st.now()+20*s)
		st.play(26 * s)
		st.viewer.wantOnly("main", st.now()-6*s)
		st.viewer.wantTogether(st.now() - 26*s)
	})
}

func TestViewersLeaveACostlierSourceThatWasFirstOnTheAir(t *testing.T) {
	t.Parallel()
	for _, into := range phases {
		t.Run(into.String(), func(t *testing.T) {
			t.Parallel()
			fromTheStart(t, pal, fromStart, func(st *station) {
				st.main.kill()
				st.play(8*s + into)
				st.main.startOwnEncoder(9000 * s)
				st.viewer.excuse(st.now(), st.now()+16*s)
				st.play(22 * s)
				st.viewer.wantOnly("main", st.now()-6*s)
				st.viewer.wantTogether(0)
			})
		})
	}
}

func TestATakeOfASourceOnAnotherClockIsObeyedAtOnce(t *testing.T) {
	each(t, phases, func(st *station, into time.Duration) {
		st.backup.kill()
		st.play(2*s + into)
		st.backup.startOwnEncoder(9000 * s)
		st.play(9 * s)
		for _, source := range []string{"backup", "main"} {
			at, taken := st.now(), st.take(source)
			st.viewer.excuse(at, at+4500*ms)
			st.play(12 * s)
			st.must(<-taken)
			st.viewer.wantOnly(source, at+100*ms)
		}
		st.viewer.wantTogether(0)
	})
}

// Both count from their own starts, so the programme's times pass for those of the other source, a little late.
func TestViewersLeaveACostlierSourceThatStartedAMomentSooner(t *testing.T) {
	t.Parallel()
	for _, sooner := range []time.Duration{720 * ms, 960 * ms, 1320 * ms} {
		t.Run(sooner.String(), func(t *testing.T) {
			t.Parallel()
			fromTheStart(t, pal, fromStart, func(st *station) {
				st.main.kill()
				st.play(sooner)
				st.main.startOwnEncoder(fromStart)
				st.viewer.excuse(st.now(), st.now()+18*s)
				st.play(24 * s)
				st.viewer.wantOnly("main", st.now()-6*s)
			})
		})
	}
}
