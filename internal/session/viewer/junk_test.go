package viewer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestJunkNamesKeepNobodyFromATrack(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		junk := func(round int) {
			for who := range 5 {
				c := r.connect(0, false)
				for i := range viewer.MaxSubscriptions {
					c.subscribe(fmt.Sprint("junk", round, who, i), lite.Terms{})
				}
			}
			if n := len(r.sinks); n != media.MaxTracks {
				r.Errorf("the core has %d tracks", n)
			}
		}
		junk(0)
		c := r.connect(0, false)
		controls := []*stream{c.subscribe("video", lite.Terms{}), c.subscribe("audio", lite.Terms{}), c.subscribe("subtitles", lite.Terms{})}
		junk(1)
		play(r.sinks["video"], 0, 1)
		c.expect("0:fin@2s 1:fin@4s")
		for _, control := range controls {
			control.expectEnd("", 0)
		}
	})
}

func TestWholeChannelMayBeAskedForAtOnce(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		c := r.connect(0, false)
		for i := range media.MaxTracks {
			c.subscribe(fmt.Sprint(i), lite.Terms{}).expectEnd("", 0)
		}
		c.subscribe("more", lite.Terms{}).expectEnd("limit", 0)
		play(r.sinks["0"], 0, 0)
		c.subscribe("more", lite.Terms{}).expectEnd("", 0)
	})
}

func TestSessionThatKeepsMissingIsSlowedButKeepsItsTracks(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		sink, c := r.sink("video"), r.connect(0, false)
		for i := range 1000 {
			c.subscribe(fmt.Sprint(i), lite.Terms{})
			c.Stop(lite.CodeCancel)
			sleep(10 * time.Millisecond)
		}
		if r.watches > media.MaxTracks+25 {
			r.Errorf("the core was asked for %d tracks in 10 s", r.watches)
		}
		control := c.subscribe("video", lite.Terms{})
		play(sink, 0, 0)
		control.expectEnd("", 0)
	})
}

// junkSessions connects sessions that each ask for one name of their own.
func (r *rig) junkSessions(n int) (all []*client) {
	sleep(0) // for the directory
	for range n {
		c := r.connect(0, false)
		c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 1, Path: "news", Track: fmt.Sprint("junk", len(r.clients))})
		all = append(all, c)
	}
	return all
}

func TestManySessionsOfJunkKeepNobodyFromATrack(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		junk := r.junkSessions(500)
		c := r.connect(0, false)
		controls := []*stream{c.subscribe("video", lite.Terms{}), c.subscribe("audio", lite.Terms{}), c.subscribe("subtitles", lite.Terms{})}
		// Before the first frame comes, those that were turned out try again.
		for round := range 3 {
			for i, other := range junk[:400] {
				other.nextID++
				other.subscribe(fmt.Sprint("again", round, i), lite.Terms{})
			}
		}
		for _, control := range controls {
			control.expectEnd("", 0)
		}
		if n := len(r.sinks); n != media.MaxTracks || r.sinks["video"] == nil {
			r.Fatalf("the core has %d tracks, and video is %v", n, r.sinks["video"])
		}
		play(r.sinks["video"], 0, 1)
		c.expect("0:fin@2s 1:fin@4s")
	})
}

func TestNameThatHasBroughtGroupsOutlastsAnyJunk(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		earlier := r.connect(0, false)
		earlier.subscribe("video", lite.Terms{})
		play(r.sinks["video"], 0, 0)
		earlier.Close(0, "")
		sleep(10 * time.Second)

		c := r.connect(0, false)
		controls := []*stream{c.subscribe("video", lite.Terms{}), c.subscribe("catalog.json", lite.Terms{})}
		r.junkSessions(500)
		sleep(4 * time.Second)
		r.junkSessions(500)
		for _, control := range controls {
			control.expectEnd("", 0)
		}
	})
}

func TestJunkOnOtherChannelsKeepsNobodyFromATrack(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		for who := range 80 {
			c := r.connect(0, false)
			for i := range uint64(viewer.MaxSubscriptions) {
				c.Subscribe(&stream{client: c}, lite.Subscribe{ID: i, Path: fmt.Sprint(who, "/", i/50), Track: fmt.Sprint(who, "/", i)})
			}
		}
		c := r.connect(0, false)
		c.subscribe("video", lite.Terms{}).expectEnd("", 0)
		c.subscribe("audio", lite.Terms{}).expectEnd("", 0)
	})
}
