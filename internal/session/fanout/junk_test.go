package fanout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestJunkNamesKeepNobodyFromATrack(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		junk := func(round int) {
			for who := range 5 {
				c := r.Connect(0, false)
				for i := range viewer.MaxSubscriptions {
					c.Watch(fmt.Sprint("junk", round, who, i), lite.Terms{})
				}
			}
			if n := len(r.Sinks); n != media.MaxTracks {
				r.Errorf("the core has %d tracks", n)
			}
		}
		junk(0)
		c := r.Connect(0, false)
		controls := []*hubtest.Stream{c.Watch("video", lite.Terms{}), c.Watch("audio", lite.Terms{}), c.Watch("subtitles", lite.Terms{})}
		junk(1)
		hubtest.Play(r.Sinks["video"], 0, 1)
		c.Expect("0:fin@2s 1:fin@4s")
		for _, control := range controls {
			control.ExpectEnd("", 0)
		}
	})
}

func TestWholeChannelMayBeAskedForAtOnce(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		c := r.Connect(0, false)
		for i := range media.MaxTracks {
			c.Watch(fmt.Sprint(i), lite.Terms{}).ExpectEnd("", 0)
		}
		c.Watch("more", lite.Terms{}).ExpectEnd("limit", 0)
		hubtest.Play(r.Sinks["0"], 0, 0)
		c.Watch("more", lite.Terms{}).ExpectEnd("", 0)
	})
}

func TestSessionThatKeepsMissingIsSlowedButKeepsItsTracks(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		sink, c := r.Sink("video"), r.Connect(0, false)
		for i := range 1000 {
			c.Watch(fmt.Sprint(i), lite.Terms{})
			c.Stop(lite.CodeCancel)
			hubtest.Sleep(10 * time.Millisecond)
		}
		if r.Watches > media.MaxTracks+25 {
			r.Errorf("the core was asked for %d tracks in 10 s", r.Watches)
		}
		control := c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		control.ExpectEnd("", 0)
	})
}

func TestManySessionsOfJunkKeepNobodyFromATrack(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		junk := r.JunkSessions(500)
		c := r.Connect(0, false)
		controls := []*hubtest.Stream{c.Watch("video", lite.Terms{}), c.Watch("audio", lite.Terms{}), c.Watch("subtitles", lite.Terms{})}
		// Before the first frame comes, those that were turned out try again.
		for round := range 3 {
			for i, other := range junk[:400] {
				other.NextID++
				other.Watch(fmt.Sprint("again", round, i), lite.Terms{})
			}
		}
		for _, control := range controls {
			control.ExpectEnd("", 0)
		}
		if n := len(r.Sinks); n != media.MaxTracks || r.Sinks["video"] == nil {
			r.Fatalf("the core has %d tracks, and video is %v", n, r.Sinks["video"])
		}
		hubtest.Play(r.Sinks["video"], 0, 1)
		c.Expect("0:fin@2s 1:fin@4s")
	})
}

func TestNameThatHasBroughtGroupsOutlastsAnyJunk(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		earlier := r.Connect(0, false)
		earlier.Watch("video", lite.Terms{})
		hubtest.Play(r.Sinks["video"], 0, 0)
		earlier.Close(0, "")
		hubtest.Sleep(10 * time.Second)

		c := r.Connect(0, false)
		controls := []*hubtest.Stream{c.Watch("video", lite.Terms{}), c.Watch("catalog.json", lite.Terms{})}
		r.JunkSessions(500)
		hubtest.Sleep(4 * time.Second)
		r.JunkSessions(500)
		for _, control := range controls {
			control.ExpectEnd("", 0)
		}
	})
}

func TestJunkOnOtherChannelsKeepsNobodyFromATrack(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		for who := range 80 {
			c := r.Connect(0, false)
			for i := range uint64(viewer.MaxSubscriptions) {
				c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: i, Path: fmt.Sprint(who, "/", i/50), Track: fmt.Sprint(who, "/", i)})
			}
		}
		c := r.Connect(0, false)
		c.Watch("video", lite.Terms{}).ExpectEnd("", 0)
		c.Watch("audio", lite.Terms{}).ExpectEnd("", 0)
	})
}
