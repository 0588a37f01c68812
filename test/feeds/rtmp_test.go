package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// connectByRTMP gives the receiver the same pictures and keyframes as before, with timestamps that count from now.
func (r *receiver) connectByRTMP() {
	r.ownEncoder()
	r.encoder.step(ms - r.encoder.next())
	r.afresh, r.coming = true, nil
	r.start()
}

func TestRTMPSendersThatStartAMomentApartAreAPair(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 600 * ms, 1400 * ms, 3 * s} {
		t.Run(apart.String(), func(t *testing.T) {
			t.Parallel()
			fromTheStart(t, pal, usualStart, func(st *station) {
				st.backup.kill()
				st.main.kill()
				st.main.connectByRTMP()
				st.play(apart)
				st.backup.connectByRTMP()
				st.failOver()
			})
		})
	}
}

func TestRTMPSendersThatReconnectStayAPair(t *testing.T) {
	each(t, []time.Duration{2 * s, 3500 * ms}, func(st *station, away time.Duration) {
		st.drift(400 * ms)
		for _, r := range []*receiver{st.backup, st.main} {
			r.kill()
			st.play(away)
			r.connectByRTMP()
			st.play(10 * s)
		}
		st.failOver()
	})
}

// The standby's count begins a group after the main source's. Word that is over a second late makes that seem its shift too.
func TestALateWordMovesNoRTMPSenderOffItsPartnersNumbers(t *testing.T) {
	t.Parallel()
	fromTheStart(t, pal, usualStart, func(st *station) {
		st.state(media.SharedEncoders)
		st.backup.kill()
		st.main.kill()
		st.backup.otherBytes()
		st.backup.start()
		st.main.connectByRTMP()
		st.play(2 * s)
		st.backup.connectByRTMP()
		st.play(10 * s)
		st.backup.site.slowAnswers(1600 * ms)
		st.play(6 * s)
		st.backup.site.slowAnswers(0)
		st.play(10 * s)
		st.main.kill()
	})
}
