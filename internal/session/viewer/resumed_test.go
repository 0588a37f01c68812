package viewer_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestOnlyAStockViewerWhoLostATrackIsInvitedBackToIt(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		sink := r.Sink("video")
		hubtest.Sleep(0)
		clients, heard := map[string]*hubtest.Client{}, map[string]*hubtest.Stream{}
		for _, name := range []string{"told", "asks again", "library", "of another track"} {
			c := r.Connect(0, false)
			clients[name], heard[name] = c, &hubtest.Stream{Client: c}
			c.Announcements(heard[name], lite.AnnounceRequest{})
		}
		clients["told"].Watch("video", lite.Terms{})
		clients["asks again"].Watch("video", lite.Terms{})
		clients["library"].WatchWithNotices(lite.Terms{})
		hubtest.Play(sink, 0, 0)
		sink.Signal(contract.Unavailable, "")
		hubtest.Sleep(3 * time.Second)
		clients["asks again"].Watch("video", lite.Terms{})
		hubtest.Sleep(time.Second)
		sink.Signal(contract.Flowing, "")
		for range 2 {
			r.Directory.Resumed("news", "video")
			hubtest.Sleep(time.Second)
		}
		renewal := lite.Announce{Suffix: "news", Active: true}.Append(lite.Announce{Suffix: "news"}.Append(nil))
		for name, s := range heard {
			if got, want := bytes.Count(s.Data, renewal), map[string]int{"told": 1}[name]; got != want {
				r.Errorf("%s: %d renewals, want %d", name, got, want)
			}
		}
	})
}

// A receiver announces its channel, and has nothing to send until its feed begins.
func TestATrackThatHasYetToBeginIsWatchedForAStockViewerWhoWaits(t *testing.T) {
	for _, then := range []string{"it begins", "its source leaves"} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			watched := func() contract.Sink {
				r.Mu.Lock()
				defer r.Mu.Unlock()
				return r.Sinks["catalog.json"]
			}
			r.Directory.Announce("news", true)
			hubtest.Sleep(0)
			c := r.Connect(0, false)
			heard := &hubtest.Stream{Client: c}
			c.Announcements(heard, lite.AnnounceRequest{})
			control := c.Watch("catalog.json", lite.Terms{})
			hubtest.Sleep(6 * time.Second)
			watched().Signal(contract.Unavailable, "")
			hubtest.Sleep(time.Hour)
			control.ExpectEnd("unavailable", 6*time.Second)
			sink := watched()
			if sink == nil {
				r.Fatal("nobody would notice the track's start")
			}
			if then == "it begins" {
				sink.Signal(contract.Flowing, "")
				r.Directory.Resumed("news", "catalog.json")
			} else {
				r.Directory.Announce("news", false)
			}
			hubtest.Sleep(5 * time.Second)
			renewal := lite.Announce{Suffix: "news", Active: true}.Append(lite.Announce{Suffix: "news"}.Append(nil))
			if bytes.HasSuffix(heard.Data, renewal) != (then == "it begins") || watched() != nil {
				r.Errorf("%s: the announcements are %x, and the track is watched: %v", then, heard.Data, watched() != nil)
			}
		})
	}
}
