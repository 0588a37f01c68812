package viewer_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestRequestsThatWaitTheirTurnCountAgainstTheSessionsLimit(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		c := r.connect(0, false)
		var waiting atomic.Int64
		var served sync.WaitGroup
		for range 3000 {
			waiting.Add(1)
			served.Go(func() {
				defer waiting.Add(-1)
				c.TrackInfo(&stream{client: c}, lite.TrackRequest{Path: lite.NoticePath})
			})
			sleep(0)
		}
		if n := waiting.Load(); n == 0 || n > viewer.MaxSubscriptions {
			r.Errorf("%d requests are waiting", n)
		}
		served.Wait()
		if control := c.subscribe("video", lite.Terms{}); control.ending() != "" {
			r.Errorf("once they have been served, another gets %q", control.ending())
		}
	})
}
