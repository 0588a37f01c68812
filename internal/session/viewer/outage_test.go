package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestTheGroupsOfAnOutageCountAsSkippedOnce(t *testing.T) {
	for name, tapped := range map[string]bool{"the track is dropped meanwhile": false, "it is kept": true} {
		inRig(t, viewer.Options{}, func(r *rig) {
			watch := func() port.Sink {
				r.connect(0, false).subscribe("video", lite.Terms{})
				r.sinks["video"].Info(media.Info{Timescale: 1000})
				return r.sinks["video"]
			}
			if tapped {
				r.sink("video")
			}
			sink := watch()
			play(sink, 0, 3)
			sleep(6 * time.Second)
			sink.Signal(port.Unavailable, "")
			sleep(16 * time.Second)
			sink = watch()
			sink.Signal(port.Flowing, "")
			play(sink, 15, 17)
			if got := r.hub.Stats().Skipped; got != 11 {
				r.Errorf("%s: %d groups count as skipped", name, got)
			}
		})
	}
}
