package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestASessionCountsOnceUntilItLeavesThoughItsChannelIsUnavailable(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		expect := func(when string, want int) {
			hubtest.Sleep(5 * time.Second)
			if got := r.Hub.Audiences(); got["news"] != want || len(got) != min(want, 1) {
				r.Errorf("%s: %v, want %d", when, got, want)
			}
		}
		video, audio := r.Sink("video"), r.Sink("audio")
		var clients []*hubtest.Client
		for range 3 {
			c := r.Connect(0, false)
			c.Watch("video", lite.Terms{})
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 7, Path: "news", Track: "audio"})
			clients = append(clients, c)
		}
		expect("with two tracks each", 3)
		clients[0].Close(0, "")
		expect("after one has left", 2)
		video.Signal(contract.Unavailable, "")
		audio.Signal(contract.Unavailable, "")
		if expect("while they wait", 2); r.Hub.Stats().Subscriptions > 0 {
			r.Error("they are still subscribed")
		}
		clients[1].Watch("video", lite.Terms{})
		expect("after one has asked again", 2)
		clients[1].Close(0, "")
		clients[2].Close(0, "")
		expect("after all have left", 0)
	})
}

func TestASessionThatDoesNotAskAgainStopsCountingWhenItsChannelReturns(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		video := r.Sink("video")
		r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Sleep(time.Second)
		video.Signal(contract.Unavailable, "")
		r.Directory.Announce("news", false)
		hubtest.Sleep(5 * time.Second)
		waiting := r.Hub.Audiences()["news"]
		r.Directory.Announce("news", true)
		if hubtest.Sleep(time.Second); waiting != 1 || len(r.Hub.Audiences()) > 0 {
			r.Errorf("%d waited, and then there were %v", waiting, r.Hub.Audiences())
		}
	})
}
