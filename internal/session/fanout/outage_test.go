package fanout_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestTheGroupsOfAnOutageCountAsSkippedOnce(t *testing.T) {
	for name, tapped := range map[string]bool{"the track is dropped meanwhile": false, "it is kept": true} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			watch := func() contract.Sink {
				r.Connect(0, false).Watch("video", lite.Terms{})
				r.Sinks["video"].Info(media.Info{Timescale: 1000})
				return r.Sinks["video"]
			}
			if tapped {
				r.Sink("video")
			}
			sink := watch()
			hubtest.Play(sink, 0, 3)
			hubtest.Sleep(6 * time.Second)
			sink.Signal(contract.Unavailable, "")
			hubtest.Sleep(16 * time.Second)
			sink = watch()
			sink.Signal(contract.Flowing, "")
			hubtest.Play(sink, 15, 17)
			if got := r.Hub.Stats().Skipped; got != 11 {
				r.Errorf("%s: %d groups count as skipped", name, got)
			}
		})
	}
}

func TestAnOutageIsCountedWhileViewersWaitAndNoLonger(t *testing.T) {
	for name, c := range map[string]struct {
		asks  int           // every 3 s of the outage
		after time.Duration // from the sources' return until somebody watches
		want  [2]uint64     // at the outage's end, and once somebody has watched
	}{
		"a viewer keeps asking":         {6, 0, [2]uint64{11, 12}},
		"one waits to be told":          {0, 0, [2]uint64{2, 12}},
		"one leaves, and a later comes": {3, 3 * time.Minute, [2]uint64{6, 6}},
	} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			watch := func() contract.Sink {
				r.Connect(0, false).Watch("video", lite.Terms{})
				r.Sinks["video"].Info(media.Info{Timescale: 1000})
				return r.Sinks["video"]
			}
			sink := watch()
			hubtest.Play(sink, 0, 3)
			hubtest.Sleep(6 * time.Second)
			sink.Signal(contract.Unavailable, "")
			r.Directory.Announce("news", false)
			for i := range 6 {
				if i < c.asks {
					watch().Signal(contract.Unavailable, "")
				}
				hubtest.Sleep(3 * time.Second)
			}
			during := r.Hub.Stats().Skipped
			r.Directory.Announce("news", true)
			hubtest.Sleep(c.after)
			sink = watch()
			sink.Signal(contract.Flowing, "")
			hubtest.Play(sink, 200, 202)
			if got := [2]uint64{during, r.Hub.Stats().Skipped}; got != c.want {
				r.Errorf("%s: got %v, want %v", name, got, c.want)
			}
		})
	}
}

func TestTheLeapsInEventsNumbersAreNoSkips(t *testing.T) {
	for basis, want := range map[media.Basis]uint64{media.Events: 0, media.Guessed: 89_999} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			r.Connect(0, false).Watch("cues", lite.Terms{})
			sink := r.Sink("cues")
			sink.Info(media.Info{Timescale: 90_000, Timing: media.Timing{Basis: basis}})
			hubtest.Play(sink, 90_000, 90_000)
			hubtest.Play(sink, 180_000, 180_000)
			hubtest.Sleep(time.Second)
			if got := r.Hub.Tracks.Skipped(); got != want {
				r.Errorf("%d groups count as skipped, want %d", got, want)
			}
		})
	}
}

func TestWhatAPreviewLacksIsNoSkip(t *testing.T) {
	for source, want := range map[string]uint64{"": 3, "backup": 0} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			tap, err := r.Hub.Tracks.Tap(media.Preview("news", source), "video", 0)
			if err != nil {
				r.Fatal(err)
			}
			defer tap.Close()
			r.Sinks["video"].Info(media.Info{Timescale: 1000})
			hubtest.Play(r.Sinks["video"], 0, 1)
			hubtest.Play(r.Sinks["video"], 5, 6)
			if got := r.Hub.Tracks.Skipped(); got != want {
				r.Errorf("with source %q, %d groups count as skipped", source, got)
			}
		})
	}
}
