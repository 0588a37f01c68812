package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// A viewer that is turned out asks again, but HLS keeps its tap for as long as players ask.
func TestJunkTakesNoTrackFromATap(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		tap, err := r.hub.Tracks.Tap("news", "video", media.DefaultBudget)
		if err != nil {
			r.Fatal(err)
		}
		defer tap.Close()
		sleep(3 * time.Second) // its source is slow to start
		r.junkSessions(500)
		sleep(0)
		if r.sinks["video"] == nil {
			r.Fatalf("the track was dropped, and the tap says %q for good", tap.Snapshot().Detail)
		}
		play(r.sink("video"), 0, 0)
		if got := len(tap.Snapshot().Groups); got != 1 {
			r.Errorf("the tap has %d groups", got)
		}
	})
}
