package send_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// What is written cannot be taken back, and the second copy would wait behind it.
func TestASlowLineIsKeptFreeUntilAStallAtAGroupsEndWouldHaveBeenNoticed(t *testing.T) {
	for _, line := range []float64{1.3, 1.5, 2, 3} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.WatchAhead(line, lite.Terms{})
			hubtest.Play(sink, 0, 3)
			sent := func() int { all := c.Records(1); return len(all)*hubtest.Frames + len(all[len(all)-1].Frames) }
			g := hubtest.Open(sink, 4, hubtest.Frames-1)
			hubtest.Sleep(hubtest.Period / hubtest.Frames)
			before := sent()
			hubtest.Extend(sink, g, 1, 20*ms) // its last frame is a little late, and its end never comes
			hubtest.Sleep(250 * ms)
			if more := sent() - before; more > 0 {
				r.Errorf("a line of %v was given %d more frames", line, more)
			}
		})
	}
}
