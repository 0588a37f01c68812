package viewer_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestOnlyAStockViewerWhoLostATrackIsInvitedBackToIt(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		sink := r.sink("video")
		sleep(0)
		clients, heard := map[string]*client{}, map[string]*stream{}
		for _, name := range []string{"told", "asks again", "library", "of another track"} {
			c := r.connect(0, false)
			clients[name], heard[name] = c, &stream{client: c}
			c.Announcements(heard[name], lite.AnnounceRequest{})
		}
		clients["told"].subscribe("video", lite.Terms{})
		clients["asks again"].subscribe("video", lite.Terms{})
		clients["library"].watchWithNotices(lite.Terms{})
		play(sink, 0, 0)
		sink.Signal(port.Unavailable, "")
		sleep(3 * time.Second)
		clients["asks again"].subscribe("video", lite.Terms{})
		sleep(time.Second)
		sink.Signal(port.Flowing, "")
		for range 2 {
			r.directory.Resumed("news", "video")
			sleep(time.Second)
		}
		renewal := lite.Announce{Suffix: "news", Active: true}.Append(lite.Announce{Suffix: "news"}.Append(nil))
		for name, s := range heard {
			if got, want := bytes.Count(s.data, renewal), map[string]int{"told": 1}[name]; got != want {
				r.Errorf("%s: %d renewals, want %d", name, got, want)
			}
		}
	})
}

// A receiver announces its channel, and has nothing to send until its feed begins.
func TestATrackThatHasYetToBeginIsWatchedForAStockViewerWhoWaits(t *testing.T) {
	for _, then := range []string{"it begins", "its source leaves"} {
		inRig(t, viewer.Options{}, func(r *rig) {
			watched := func() port.Sink {
				r.mu.Lock()
				defer r.mu.Unlock()
				return r.sinks["catalog.json"]
			}
			r.directory.Announce("news", true)
			sleep(0)
			c := r.connect(0, false)
			heard := &stream{client: c}
			c.Announcements(heard, lite.AnnounceRequest{})
			control := c.subscribe("catalog.json", lite.Terms{})
			sleep(6 * time.Second)
			watched().Signal(port.Unavailable, "")
			sleep(time.Hour)
			control.expectEnd("unavailable", 6*time.Second)
			sink := watched()
			if sink == nil {
				r.Fatal("nobody would notice the track's start")
			}
			if then == "it begins" {
				sink.Signal(port.Flowing, "")
				r.directory.Resumed("news", "catalog.json")
			} else {
				r.directory.Announce("news", false)
			}
			sleep(5 * time.Second)
			renewal := lite.Announce{Suffix: "news", Active: true}.Append(lite.Announce{Suffix: "news"}.Append(nil))
			if bytes.HasSuffix(heard.data, renewal) != (then == "it begins") || watched() != nil {
				r.Errorf("%s: the announcements are %x, and the track is watched: %v", then, heard.data, watched() != nil)
			}
		})
	}
}
