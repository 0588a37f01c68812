package admit_test

import (
	"context"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestASessionThatReadsNothingKeepsNobodyOut(t *testing.T) {
	for name, terms := range map[string]lite.Terms{"live": {}, "far ahead": {Start: lite.At(14)}} {
		hubtest.Run(t, viewer.Options{Capacity: 200 * hubtest.Bitrate}, func(r *hubtest.Rig) {
			sink, idle := r.Sink("video"), r.ConnectAs(0, viewer.Config{Mover: true, Ahead: true})
			idle.Stopped.Store(true)
			hubtest.Play(sink, 0, 1)
			idle.Ask(1, 250, terms)
			hubtest.Play(sink, 2, 2)
			if room := r.Hub.Room(); room < 0.7 {
				r.Errorf("%s: it leaves %.2f of the room", name, room)
			}
			other := r.Connect(0, false)
			control := other.Watch("video", lite.Terms{})
			if hubtest.Play(sink, 3, 4); control.Ending() != "" || len(other.Finished(0)) != 3 {
				r.Errorf("%s: a newcomer had %v, and then %q", name, other.Finished(0), control.Ending())
			}
		})
	}
}

func TestManySessionsThatReadNothingKeepNobodyOut(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 200 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 1)
		r.TakeEverySeat()
		hubtest.Play(sink, 2, 3)
		other := r.Connect(0, false)
		control := other.Watch("video", lite.Terms{})
		if hubtest.Play(sink, 4, 5); control.Ending() != "" {
			r.Errorf("a newcomer had %v, and then %q", other.Finished(0), control.Ending())
		}
	})
}

func TestSessionsThatKeepComingAndReadNothingKeepNobodyOut(t *testing.T) {
	joinBesideUnreadSessions(t, home(1))
}

func TestSessionsThatKeepComingAndReadNothingKeepNobodyAtTheirAddressOut(t *testing.T) {
	knownbug.Always(t, `a newcomer had \[\], and then "overloaded"`)
	joinBesideUnreadSessions(t, netip.MustParseAddr("127.0.0.1"))
}

func joinBesideUnreadSessions(t *testing.T, from netip.Addr) {
	hubtest.Run(t, viewer.Options{Capacity: 200 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		for seq := range media.Seq(4) {
			hubtest.Play(sink, seq, seq)
			hubtest.Sleep(10 * ms)
			r.TakeEverySeat()
		}
		hubtest.Sleep(10 * ms)
		r.From = from
		other := r.Connect(0, false)
		control := other.Watch("video", lite.Terms{})
		if hubtest.Play(sink, 4, 5); control.Ending() != "" {
			r.Errorf("a newcomer had %v, and then %q", other.Finished(0), control.Ending())
		}
	})
}

func TestAFullRelayKeepsAViewerWhoseLineStalls(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 50 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.ConnectAs(0, viewer.Config{Ahead: true})
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 1000, Path: lite.NoticePath, Track: lite.NoticeTrack})
		control := c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		for range 45 {
			r.ConnectAs(0, viewer.Config{Mover: true}).Watch("video", lite.Terms{})
		}
		c.Stopped.Store(true)
		hubtest.Play(sink, 2, 4)
		if hubtest.Sleep(100 * ms); r.Hub.Room() > 0 || control.Ending() != "" {
			r.Errorf("with %.2f of the room left it got %q", r.Hub.Room(), control.Ending())
		}
	})
}

func TestViewersThatHaveVanishedDoNotTakeTheirSeatsAgain(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 20 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 0)
		var all []*hubtest.Client
		for i := range 10 {
			all = append(all, r.ConnectAs(0, viewer.Config{Mover: true}))
			all[i].WatchWithNotices(lite.Terms{})
		}
		hubtest.Play(sink, 1, 2)
		for _, c := range all {
			c.Stopped.Store(true)
		}
		hubtest.Play(sink, 3, 10)
		for seq := media.Seq(11); seq < 14; seq++ {
			if hubtest.Play(sink, seq, seq); r.Hub.Room() < 0.9 {
				r.Errorf("at group %d, %.2f of the room is free", seq, r.Hub.Room())
			}
		}
	})
}

func TestASessionThatStopsReadingLosesItsSeats(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 100 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.ConnectAs(0, viewer.Config{Mover: true})
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 1000, Path: lite.NoticePath, Track: lite.NoticeTrack})
		hubtest.Play(sink, 0, 1)
		c.Ask(1, 90, lite.Terms{})
		if hubtest.Play(sink, 2, 3); r.Hub.Room() > 0 {
			r.Fatalf("while it reads, it leaves %.2f of the room", r.Hub.Room())
		}
		c.Stopped.Store(true)
		if hubtest.Play(sink, 4, 11); r.Hub.Room() < 0.7 {
			r.Errorf("16 s later it leaves %.2f of the room", r.Hub.Room())
		}
	})
}

func TestAWallOfScreensGetsIntoARelayThatIsHalfFull(t *testing.T) {
	for _, cfg := range []viewer.Config{{}, {Mover: true}} {
		hubtest.Run(t, viewer.Options{Capacity: 200 * hubtest.Bitrate}, func(r *hubtest.Rig) {
			sink, wall := r.Sink("video"), r.ConnectAs(200, cfg)
			wall.RoundTrip = 40 * ms
			for range 80 {
				r.Connect(0, false).Watch("video", lite.Terms{})
			}
			hubtest.Play(sink, 0, 4)
			var asked sync.WaitGroup
			var controls []*hubtest.Stream
			asked.Go(func() { controls = wall.Ask(1, 48, lite.Terms{}) })
			hubtest.Play(sink, 5, 6)
			asked.Wait()
			hubtest.Sleep(time.Second)
			for i, control := range controls {
				if got := wall.Records(uint64(i + 1)); control.Ending() != "" || len(got) != 3 || got[0].At > 11500*ms {
					r.Errorf("screen %d had %d groups, and then %q", i, len(got), control.Ending())
				}
			}
		})
	}
}

// inWall runs f on a relay that is half full, where "video" has played to group 4 and "still" has stopped at group 2.
func inWall(t *testing.T, f func(r *hubtest.Rig, wall *hubtest.Client, video, still contract.Sink)) {
	t.Helper()
	hubtest.Run(t, viewer.Options{Capacity: 200 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		video, still := r.Sink("video"), r.Sink("still")
		for range 80 {
			r.Connect(0, false).Watch("video", lite.Terms{})
		}
		for seq := range media.Seq(5) {
			if hubtest.Play(video, seq, seq); seq <= 2 {
				still.Deliver(hubtest.MadeNow(seq))
			}
		}
		f(r, r.ConnectAs(200, viewer.Config{Mover: true}), video, still)
	})
}

func TestScreensThatWaitForTheirNextGroupHoldUpNoOthers(t *testing.T) {
	inWall(t, func(r *hubtest.Rig, wall *hubtest.Client, video, _ contract.Sink) {
		hubtest.Sleep(600 * ms)
		wall.Ask(1, 12, lite.Terms{Start: lite.At(5)})
		hubtest.Sleep(ms)
		wall.Ask(13, 4, lite.Terms{Start: lite.At(4)})
		hubtest.Sleep(1400 * ms)
		video.Deliver(hubtest.MadeNow(5))
		hubtest.Sleep(time.Second)
		for id := range uint64(16) {
			got := wall.Records(id + 1)
			if len(got) != 1+int(id/12) || got[len(got)-1].At > 12600*ms || id >= 12 && got[0].At > 11*time.Second {
				r.Errorf("screen %d had %d groups, the first at %v", id+1, len(got), got[0].At)
			}
		}
	})
}

func TestDarkScreensAreToldSoAndKeepNoOthersOut(t *testing.T) {
	inWall(t, func(r *hubtest.Rig, wall *hubtest.Client, video, still contract.Sink) {
		still.Signal(contract.Unavailable, "")
		var dark []*hubtest.Stream
		for id := range uint64(40) {
			dark = append(dark, &hubtest.Stream{Client: wall})
			wall.Subscribe(dark[id], lite.Subscribe{ID: 100 + id, Path: "news", Track: "still"})
		}
		hubtest.Sleep(ms)
		wall.Ask(1, 1, lite.Terms{})
		hubtest.Play(video, 5, 8)
		if hubtest.Sleep(time.Second); len(wall.Finished(0)) != 5 || wall.Records(1)[0].At > 10500*ms {
			r.Errorf("the live screen had %v", wall.Finished(0))
		}
		for _, control := range dark {
			control.ExpectEnd("unavailable", 13*time.Second)
		}
	})
}

// jammed is a session on which even notices wait once the client has stopped reading.
type jammed struct{ *hubtest.Client }

func (j jammed) OpenUni(ctx context.Context) (transport.SendStream, error) {
	s, err := j.Client.OpenUni(ctx)
	return &jammedStream{SendStream: s, client: j.Client}, err
}

type jammedStream struct {
	transport.SendStream
	client   *hubtest.Client
	deadline time.Time
}

func (s *jammedStream) SetWriteDeadline(t time.Time) error {
	s.deadline = t
	return s.SendStream.SetWriteDeadline(t)
}

func (s *jammedStream) Write(p []byte) (int, error) {
	for ; s.client.Stopped.Load(); time.Sleep(10 * ms) {
		if time.Now().After(s.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
	}
	return s.SendStream.Write(p)
}

func TestViewersThatLeaveEvenTheirNoticesUnreadLoseTheirSeats(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 20 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 0)
		for range 10 {
			c := r.ConnectAs(0, viewer.Config{Mover: true})
			c.Viewer.Session = jammed{c}
			c.WatchWithNotices(lite.Terms{})
			time.AfterFunc(2*hubtest.Period-ms, func() { c.Stopped.Store(true) }) // so that a group's notice is the first to wait
			time.AfterFunc(11*hubtest.Period, func() { c.Stopped.Store(false) })
		}
		if hubtest.Play(sink, 1, 10); r.Hub.Room() < 0.9 {
			r.Errorf("16 s later, %.2f of the room is free", r.Hub.Room())
		}
		hubtest.Sleep(2 * hubtest.Period)
	})
}
