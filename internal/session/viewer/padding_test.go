package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAStockJoinerIsSentNoPartOfAGroupThatItsLineCannotCarry(t *testing.T) {
	for _, line := range []float64{0.1, 0.5, 0.9, 1.1, 1.3, 2, 4, 10} {
		for asked := 50 * ms; asked < period; asked += 100 * ms {
			inRig(t, viewer.Options{}, func(r *rig) {
				sink, c := r.sink("video"), r.connect(line, false)
				c.rtt = 40 * ms
				play(sink, 0, 0)
				time.AfterFunc(asked, func() { c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 1, Path: "news", Track: "video"}) })
				play(sink, 1, 4)
				sleep(period)
				for _, g := range c.records(1) {
					if g.end != "fin" {
						r.Errorf("line %v, asked after %v: it had %d frames of group %d, and then %q", line, asked, len(g.frames), g.seq, g.end)
					}
				}
				// The tightest line may need a group's time to be tried, and then to empty.
				if got := c.finished(1); line > 1.2 && len(got) != 4 || line > 1 && len(got) < 3 {
					r.Errorf("line %v, asked after %v: of groups 1 to 4 came %v", line, asked, got)
				}
			})
		}
	}
}

func TestAStockJoinerOnAQuickLineStartsWithTheGroupThatIsThere(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(20, false)
		play(sink, 0, 0)
		sleep(1500 * ms)
		c.subscribe("video", lite.Terms{})
		sleep(period)
		c.expect("0:fin@3.6s")
	})
}
