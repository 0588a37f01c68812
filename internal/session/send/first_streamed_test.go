package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAStreamingStockViewersBudgetIsRaisedForATracksFirstGroup(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.SinkWith("video", hubtest.Period), r.Connect(0, true)
		c.Watch("video", lite.Terms{MaxLatency: time.Second})
		hubtest.Play(sink, 0, 2)
		if hubtest.Sleep(time.Second); len(c.Finished(0)) != 3 {
			r.Errorf("it got %v of groups 0 to 2", c.Finished(0))
		}
	})
}
