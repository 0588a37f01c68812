package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestOneWhoWaitsAfterAnEndIsSentToLookBeyondACut(t *testing.T) {
	for _, split := range []bool{false, true} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, earlier := r.Sink("video"), r.Connect(0, false)
			earlier.WatchWithNotices(lite.Terms{})
			hubtest.Play(sink, 0, 0)
			sink.Signal(contract.Ended, "")
			sink.Lapsed(true)
			r.Hub.SetMayHide(func(string) bool { return split })
			hubtest.Sleep(5 * time.Second)
			waiting := r.Connect(0, false)
			waiting.WatchWithNotices(lite.Terms{})
			hubtest.Sleep(4 * time.Second)
			if got := waiting.Advice(); (len(got) > 0) != split || len(earlier.Advice()) > 0 {
				r.Errorf("with split %v, it was advised %+v, and the one who saw the end %+v", split, got, earlier.Advice())
			}
		})
	}
}
