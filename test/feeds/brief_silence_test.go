package feeds

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// Until it ends, a silence is the start of a death, which must be met within 250 ms. So the first that puts
// a group's end later than that costs viewers of early frames a cut. Those that follow it are waited out.
func TestBriefSilencesOfASourceCostOneCutAtMost(t *testing.T) {
	t.Parallel()
	for silence, most := range map[time.Duration]int{150 * ms: 0, 200 * ms: 1, 330 * ms: 1} {
		for _, phase := range []time.Duration{s, 1700 * ms, 1880 * ms, 1960 * ms} {
			t.Run(fmt.Sprint(silence, " ", phase), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, usualStart, func(st *station) {
					sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Early: true})
					defer sc.close()
					st.play(8*s + phase)
					for range 3 {
						st.main.stall(silence, 1000)
						st.play(20*s - silence.Round(20*ms))
					}
					if cuts := sc.from("cut", "video"); len(cuts) > most || len(cuts) > 0 && phase < 1800*ms {
						t.Errorf("the cuts were %+v", cuts)
					}
				})
			})
		}
	}
}
