package viewer_test

import (
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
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
