package fanout_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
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

func TestATapGetsThePastOfATrackThatHadOnlyOtherViewers(t *testing.T) {
	for payload, want := range map[string]int{"\x00\x00\x00\x09moof.": 8, "no CMAF": 2} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			for seq := range media.Seq(20) {
				born := time.Now()
				hubtest.Sleep(2 * time.Second)
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{media.AppendFrame(nil, 0, []byte(payload))}})
			}
			tap, err := r.Hub.Tracks.Tap("news", "video", fanout.TapReach)
			if err != nil {
				r.Fatal(err)
			}
			defer tap.Close()
			if got := tap.Snapshot().Groups; len(got) != want || got[0].Seq != media.Seq(20-want) {
				r.Errorf("of %q it has %d groups, from %d", payload, len(got), got[0].Seq)
			}
			if sink.Signal(contract.Renumbered, ""); len(tap.Snapshot().Groups) > 0 {
				r.Error("it has groups from before a new count")
			}
		})
	}
}
