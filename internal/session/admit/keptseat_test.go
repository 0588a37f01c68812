package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAStockViewerWhoWasToldUnavailableKeepsItsSeatForAWhile(t *testing.T) {
	for away, want := range map[time.Duration]string{time.Second: "", 6 * time.Second: "overloaded"} {
		hubtest.Run(t, viewer.Options{Capacity: 10 * hubtest.Bitrate}, func(r *hubtest.Rig) {
			sink, stock := r.Sink("video"), r.Connect(0, false)
			first := stock.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 1)
			sink.Signal(contract.Unavailable, "")
			hubtest.Sleep(0)
			first.ExpectEnd("unavailable", 2*hubtest.Period)
			sink.Signal(contract.Flowing, "")
			hubtest.Sleep(away)
			for range 20 {
				r.ConnectAs(0, viewer.Config{Mover: true}).Watch("video", lite.Terms{})
			}
			again := stock.Watch("video", lite.Terms{})
			hubtest.Sleep(hubtest.Period)
			if again.End != want || r.Hub.Stats().Refused == 0 {
				r.Errorf("after %v its subscription's end is %q, and %d were refused", away, again.End, r.Hub.Stats().Refused)
			}
		})
	}
}
