package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestOnlyThoseWhoAskedBeforeAnEndLapsedAreToldOfIt(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, slow := r.sink("video"), r.connect(2, false)
		slow.watchWithNotices(lite.Terms{})
		play(sink, 0, 0)
		sink.Signal(port.Ended, "")
		sink.Lapsed(true)
		sleep(5 * time.Second)
		slow.expect("0:fin@3s")
		slow.expectSignal(lite.CodeEnded, "")

		library := r.connect(0, false)
		library.watchWithNotices(lite.Terms{})
		stock := r.connect(0, false).subscribe("video", lite.Terms{})
		sleep(4 * time.Second)
		library.expectSignal(lite.CodeUnavailable, "no source")
		stock.expectEnd("unavailable", 10*time.Second)

		waiting := r.connect(0, false)
		waiting.watchWithNotices(lite.Terms{})
		sleep(time.Second)
		sink.Signal(port.Flowing, "")
		play(sink, 6, 6)
		sink.Signal(port.Ended, "")
		sleep(time.Second)
		waiting.expect("6:fin@14s")
		waiting.expectSignal(lite.CodeEnded, "")
	})
}
