package send_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAStockJoinerIsSentNoPartOfAGroupThatItsLineCannotCarry(t *testing.T) {
	for _, line := range []float64{0.1, 0.5, 0.9, 1.1, 1.3, 2, 4, 10} {
		for asked := 50 * ms; asked < hubtest.Period; asked += 100 * ms {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				sink, c := r.Sink("video"), r.Connect(line, false)
				c.RoundTrip = 40 * ms
				hubtest.Play(sink, 0, 0)
				time.AfterFunc(asked, func() { c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 1, Path: "news", Track: "video"}) })
				hubtest.Play(sink, 1, 4)
				hubtest.Sleep(hubtest.Period)
				for _, g := range c.Records(1) {
					if g.End != "fin" {
						r.Errorf("line %v, asked after %v: it had %d frames of group %d, and then %q", line, asked, len(g.Frames), g.Seq, g.End)
					}
				}
				// The tightest line may need a group's time to be tried, and then to empty.
				if got := c.Finished(1); line > 1.2 && len(got) != 4 || line > 1 && len(got) < 3 {
					r.Errorf("line %v, asked after %v: of groups 1 to 4 came %v", line, asked, got)
				}
			})
		}
	}
}

func TestAStockJoinerOnAQuickLineStartsWithTheGroupThatIsThere(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(20, false)
		hubtest.Play(sink, 0, 0)
		hubtest.Sleep(1500 * ms)
		c.Watch("video", lite.Terms{})
		hubtest.Sleep(hubtest.Period)
		c.Expect("0:fin@3.6s")
	})
}

// The line has no time for padding and a group.
func TestAStockViewerOnATightLineLosesOneGroupToAHiccup(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(1.2, false)
		c.RoundTrip = 80 * ms
		c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 3)
		time.AfterFunc(hubtest.Period-50*ms, func() { c.SetLine(1.07) })
		time.AfterFunc(hubtest.Period+50*ms, func() { c.SetLine(1.2) })
		hubtest.Play(sink, 4, 7)
		hubtest.Sleep(hubtest.Period)
		if got := c.Finished(3); fmt.Sprint(got) != "[3 5 6 7]" {
			r.Errorf("of groups 3 to 7 came %v", got)
		}
	})
}
