package viewer_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestRequestsThatWaitTheirTurnCountAgainstTheSessionsLimit(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		c := r.Connect(0, false)
		var waiting atomic.Int64
		var served sync.WaitGroup
		for range 3000 {
			waiting.Add(1)
			served.Go(func() {
				defer waiting.Add(-1)
				c.TrackInfo(&hubtest.Stream{Client: c}, lite.TrackRequest{Path: lite.NoticePath})
			})
			hubtest.Sleep(0)
		}
		if n := waiting.Load(); n == 0 || n > viewer.MaxSubscriptions {
			r.Errorf("%d requests are waiting", n)
		}
		served.Wait()
		if control := c.Watch("video", lite.Terms{}); control.Ending() != "" {
			r.Errorf("once they have been served, another gets %q", control.Ending())
		}
	})
}
