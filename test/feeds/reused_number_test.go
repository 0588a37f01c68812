package feeds

import (
	"fmt"
	"testing"
	"time"
)

// Which tracks go dark depends on the order of things that happen at one instant, so there are several runs.
func TestAnEncoderThatIsBackWithinTheGroupThatItCutIsNotTakenForLate(t *testing.T) {
	t.Parallel()
	for n := range 6 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			onAir(t, pal, usualStart, func(st *station) {
				st.backup.skew = 300 * ms
				st.play(s)
				st.restartEncoder(500*ms+time.Duration(n%2)*40*ms, fromStart, st.main, st.backup)
				st.play(14 * s)
			})
		})
	}
}
