package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestOneWhoWaitsAfterAnEndIsSentToLookBeyondACut(t *testing.T) {
	for _, split := range []bool{false, true} {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink, earlier := r.sink("video"), r.connect(0, false)
			earlier.watchWithNotices(lite.Terms{})
			play(sink, 0, 0)
			sink.Signal(port.Ended, "")
			sink.Lapsed(true)
			r.hub.SetSplit(split)
			sleep(5 * time.Second)
			waiting := r.connect(0, false)
			waiting.watchWithNotices(lite.Terms{})
			sleep(4 * time.Second)
			if got := waiting.advice(); (len(got) > 0) != split || len(earlier.advice()) > 0 {
				r.Errorf("with split %v, it was advised %+v, and the one who saw the end %+v", split, got, earlier.advice())
			}
		})
	}
}
