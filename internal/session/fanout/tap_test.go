package fanout_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// A viewer that is turned out asks again, but HLS keeps its tap for as long as players ask.
func TestJunkTakesNoTrackFromATap(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		tap, err := r.Hub.Tracks.Tap("news", "video", media.DefaultBudget)
		if err != nil {
			r.Fatal(err)
		}
		defer tap.Close()
		hubtest.Sleep(3 * time.Second) // its source is slow to start
		r.JunkSessions(500)
		hubtest.Sleep(0)
		if r.Sinks["video"] == nil {
			r.Fatalf("the track was dropped, and the tap says %q for good", tap.Snapshot().Detail)
		}
		hubtest.Play(r.Sink("video"), 0, 0)
		if got := len(tap.Snapshot().Groups); got != 1 {
			r.Errorf("the tap has %d groups", got)
		}
	})
}
