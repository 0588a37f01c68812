package feeds

import (
	"fmt"
	"testing"
	"time"
)

// A relay's word of the channel's clock is as late as the way that it came. The feed then seems to have leapt ahead.
func TestAReceiverThatStartsOnALateWordKeepsTheFeedsTimes(t *testing.T) {
	t.Parallel()
	for _, alone := range []bool{false, true} {
		for _, late := range []time.Duration{1800 * ms, 2400 * ms} {
			t.Run(fmt.Sprint(alone, " ", late), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, usualStart, func(st *station) {
					st.backup.kill()
					st.backup.deaf = true
					st.play(2 * s)
					st.backup.start()
					st.play(s)
					st.backup.site.slowAnswers(late)
					if st.play(4 * s); alone {
						st.main.kill()
						st.viewer.excuse(st.now()-2*s, st.now()+8*s)
					}
					st.play(4 * s)
					st.backup.deaf = false
					st.play(4 * s)
					st.backup.site.slowAnswers(0)
					st.play(s)
					st.main.kill()
					st.play(8 * s)
					for _, g := range st.viewer.got["video"] {
						if (g.shift - usualStart).Abs() > frame {
							t.Fatalf("the picture of %v was shifted by %v", g.from, g.shift-usualStart)
						}
					}
				})
			})
		}
	}
}
