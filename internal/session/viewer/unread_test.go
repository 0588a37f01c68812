package viewer_test

import (
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// ask subscribes to video n times without waiting, with ids from first on.
func (c *client) ask(first uint64, n int, terms lite.Terms) (controls []*stream) {
	for i := range uint64(n) {
		controls = append(controls, &stream{client: c})
		c.Subscribe(controls[i], lite.Subscribe{ID: first + i, Path: "news", Track: "video", Terms: terms})
	}
	return controls
}

func (s *stream) ending() string {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	return s.end
}

func TestASessionThatReadsNothingKeepsNobodyOut(t *testing.T) {
	for name, terms := range map[string]lite.Terms{"live": {}, "far ahead": {Start: lite.At(14)}} {
		inRig(t, viewer.Options{Capacity: 200 * bitrate}, func(r *rig) {
			sink, idle := r.sink("video"), r.connectAs(0, viewer.Config{Mover: true, Ahead: true})
			idle.stopped.Store(true)
			play(sink, 0, 1)
			idle.ask(1, 250, terms)
			play(sink, 2, 2)
			if room := r.hub.Room(); room < 0.7 {
				r.Errorf("%s: it leaves %.2f of the room", name, room)
			}
			other := r.connect(0, false)
			control := other.subscribe("video", lite.Terms{})
			if play(sink, 3, 4); control.ending() != "" || len(other.finished(0)) != 3 {
				r.Errorf("%s: a newcomer had %v, and then %q", name, other.finished(0), control.ending())
			}
		})
	}
}

// takeEverySeat has so many sessions ask for seats that they fill the relay, and read nothing.
func (r *rig) takeEverySeat() {
	for range 30 {
		idle := r.connectAs(0, viewer.Config{Mover: true, Ahead: true})
		idle.stopped.Store(true)
		idle.ask(1, 8, lite.Terms{})
	}
}

func TestManySessionsThatReadNothingKeepNobodyOut(t *testing.T) {
	inRig(t, viewer.Options{Capacity: 200 * bitrate}, func(r *rig) {
		sink := r.sink("video")
		play(sink, 0, 1)
		r.takeEverySeat()
		play(sink, 2, 3)
		other := r.connect(0, false)
		control := other.subscribe("video", lite.Terms{})
		if play(sink, 4, 5); control.ending() != "" {
			r.Errorf("a newcomer had %v, and then %q", other.finished(0), control.ending())
		}
	})
}

func TestSessionsThatKeepComingAndReadNothingKeepNobodyOut(t *testing.T) {
	knownbug.Always(t, `a newcomer had \[\], and then "overloaded"`)
	inRig(t, viewer.Options{Capacity: 200 * bitrate}, func(r *rig) {
		sink := r.sink("video")
		for seq := range media.Seq(4) {
			play(sink, seq, seq)
			sleep(10 * ms)
			r.takeEverySeat()
		}
		sleep(10 * ms)
		other := r.connect(0, false)
		control := other.subscribe("video", lite.Terms{})
		if play(sink, 4, 5); control.ending() != "" {
			r.Errorf("a newcomer had %v, and then %q", other.finished(0), control.ending())
		}
	})
}

func TestAFullRelayKeepsAViewerWhoseLineStalls(t *testing.T) {
	inRig(t, viewer.Options{Capacity: 50 * bitrate}, func(r *rig) {
		sink, c := r.sink("video"), r.connectAs(0, viewer.Config{Ahead: true})
		c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 1000, Path: lite.NoticePath, Track: lite.NoticeTrack})
		control := c.subscribe("video", lite.Terms{})
		play(sink, 0, 1)
		for range 45 {
			r.connectAs(0, viewer.Config{Mover: true}).subscribe("video", lite.Terms{})
		}
		c.stopped.Store(true)
		play(sink, 2, 4)
		if sleep(100 * ms); r.hub.Room() > 0 || control.ending() != "" {
			r.Errorf("with %.2f of the room left it got %q", r.hub.Room(), control.ending())
		}
	})
}

func TestASessionThatStopsReadingLosesItsSeats(t *testing.T) {
	inRig(t, viewer.Options{Capacity: 100 * bitrate}, func(r *rig) {
		sink, c := r.sink("video"), r.connectAs(0, viewer.Config{Mover: true})
		c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 1000, Path: lite.NoticePath, Track: lite.NoticeTrack})
		play(sink, 0, 1)
		c.ask(1, 90, lite.Terms{})
		if play(sink, 2, 3); r.hub.Room() > 0 {
			r.Fatalf("while it reads, it leaves %.2f of the room", r.hub.Room())
		}
		c.stopped.Store(true)
		if play(sink, 4, 11); r.hub.Room() < 0.7 {
			r.Errorf("16 s later it leaves %.2f of the room", r.hub.Room())
		}
	})
}

func TestAWallOfScreensGetsIntoARelayThatIsHalfFull(t *testing.T) {
	for _, cfg := range []viewer.Config{{}, {Mover: true}} {
		inRig(t, viewer.Options{Capacity: 200 * bitrate}, func(r *rig) {
			sink, wall := r.sink("video"), r.connectAs(200, cfg)
			wall.rtt = 40 * ms
			for range 80 {
				r.connect(0, false).subscribe("video", lite.Terms{})
			}
			play(sink, 0, 4)
			var asked sync.WaitGroup
			var controls []*stream
			asked.Go(func() { controls = wall.ask(1, 48, lite.Terms{}) })
			play(sink, 5, 6)
			asked.Wait()
			sleep(time.Second)
			for i, control := range controls {
				if got := wall.records(uint64(i + 1)); control.ending() != "" || len(got) != 3 || got[0].at > 11500*ms {
					r.Errorf("screen %d had %d groups, and then %q", i, len(got), control.ending())
				}
			}
		})
	}
}

// inWall runs f on a relay that is half full, where "video" has played to group 4 and "still" has stopped at group 2.
func inWall(t *testing.T, f func(r *rig, wall *client, video, still port.Sink)) {
	t.Helper()
	inRig(t, viewer.Options{Capacity: 200 * bitrate}, func(r *rig) {
		video, still := r.sink("video"), r.sink("still")
		for range 80 {
			r.connect(0, false).subscribe("video", lite.Terms{})
		}
		for seq := range media.Seq(5) {
			if play(video, seq, seq); seq <= 2 {
				still.Deliver(madeNow(seq))
			}
		}
		f(r, r.connectAs(200, viewer.Config{Mover: true}), video, still)
	})
}

func TestScreensThatWaitForTheirNextGroupHoldUpNoOthers(t *testing.T) {
	inWall(t, func(r *rig, wall *client, video, _ port.Sink) {
		sleep(600 * ms)
		wall.ask(1, 12, lite.Terms{Start: lite.At(5)})
		sleep(ms)
		wall.ask(13, 4, lite.Terms{Start: lite.At(4)})
		sleep(1400 * ms)
		video.Deliver(madeNow(5))
		sleep(time.Second)
		for id := range uint64(16) {
			got := wall.records(id + 1)
			if len(got) != 1+int(id/12) || got[len(got)-1].at > 12600*ms || id >= 12 && got[0].at > 11*time.Second {
				r.Errorf("screen %d had %d groups, the first at %v", id+1, len(got), got[0].at)
			}
		}
	})
}

func TestDarkScreensAreToldSoAndKeepNoOthersOut(t *testing.T) {
	inWall(t, func(r *rig, wall *client, video, still port.Sink) {
		still.Signal(port.Unavailable, "")
		var dark []*stream
		for id := range uint64(40) {
			dark = append(dark, &stream{client: wall})
			wall.Subscribe(dark[id], lite.Subscribe{ID: 100 + id, Path: "news", Track: "still"})
		}
		sleep(ms)
		wall.ask(1, 1, lite.Terms{})
		play(video, 5, 8)
		if sleep(time.Second); len(wall.finished(0)) != 5 || wall.records(1)[0].at > 10500*ms {
			r.Errorf("the live screen had %v", wall.finished(0))
		}
		for _, control := range dark {
			control.expectEnd("unavailable", 13*time.Second)
		}
	})
}
