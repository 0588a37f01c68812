package send_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// So many ask that their turns are long overdue.
func TestHLSClientsThatAskWithoutEndGetWhatIsLeftOfThePort(t *testing.T) {
	const port = 20 * hubtest.Bitrate // a group in 100 ms
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(port)}, func(r *hubtest.Rig) {
		sink, first, second := r.Sink("video"), r.Connect(0, false), r.Connect(0, false)
		first.Watch("video", lite.Terms{})
		second.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		ctx, leave := context.WithCancel(context.Background())
		var players sync.WaitGroup
		var granted atomic.Int64
		for range 1000 {
			players.Go(func() {
				for ctx.Err() == nil {
					granted.Add(int64(r.Hub.PlayersTurn(ctx, time.Now(), 1<<20)))
				}
			})
		}
		hubtest.Play(sink, 1, 4)
		share := 8 * float64(granted.Load()) / (4 * hubtest.Period.Seconds() * port)
		hubtest.Sleep(time.Second)
		leave()
		players.Wait()
		first.Expect("0:fin@2s 1:fin@4s 2:fin@6s 3:fin@8s 4:fin@10s")
		second.Expect("0:fin@2.1s 1:fin@4.1s 2:fin@6.1s 3:fin@8.1s 4:fin@10.1s")
		if share < 0.88 || share > 0.92 {
			r.Errorf("the players had %.2f of the port, of which 0.9 was left", share)
		}
		if asked := time.Now(); r.Hub.PlayersTurn(context.Background(), asked, 1000) != 1000 || time.Since(asked) > 10*ms {
			r.Errorf("a player waited %v behind those who had left", time.Since(asked))
		}
	})
}
