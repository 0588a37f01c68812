package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestARefusalSaysWhenToComeBack(t *testing.T) {
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(3 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		hubtest.Play(r.Sink("video"), 0, 0)
		r.TakeEverySeat()
		c := r.Connect(0, false)
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		c.Watch("video", lite.Terms{})
		hubtest.Sleep(8 * time.Second)
		c.ExpectSignal(lite.CodeOverloaded, "retry in 1000 ms")
	})
}

// Its own storm may be why they got nothing, and they would only add to it by asking again.
func TestViewersWhoGetNothingDuringAStormKeepTheirSeats(t *testing.T) {
	for _, storm := range []bool{true, false} {
		hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(20 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			hubtest.Play(sink, 0, 0)
			c := r.ConnectAs(0, viewer.Config{Mover: true, Ahead: true})
			c.Stopped.Store(true)
			control := c.Watch("video", lite.Terms{})
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			for range 20 {
				r.ConnectAs(0, viewer.Config{Mover: true, Ahead: true}).WatchWithNotices(lite.Terms{})
			}
			for seq := range media.Seq(4) {
				for i := 0; storm && i < 5000; i++ {
					r.Hub.Retry(true)
				}
				hubtest.Play(sink, seq+1, seq+1)
			}
			if turnedOut := control.Ending() == "overloaded"; turnedOut == storm {
				r.Errorf("with a storm %v, its subscription has %q", storm, control.Ending())
			}
		})
	}
}

func TestHandshakesThatEndInRefusalsHaveOnlySpareTime(t *testing.T) {
	hubtest.Run(t, viewer.Options{Cores: 1, Capacity: 3.5 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		hubtest.Play(r.Sink("video"), 0, 0)
		perSecond := func(p transport.Purpose) (n int) {
			for began := time.Now(); n < 2000 && time.Since(began) < time.Second; n++ {
				time.Sleep(r.Hub.BookHandshake(p))
			}
			return n
		}
		for range 3 {
			r.ConnectAs(0, viewer.Config{Mover: true}).Watch("video", lite.Terms{})
		}
		before := perSecond(transport.Unstated)
		for range 50 {
			r.Connect(0, false).Watch("video", lite.Terms{})
		}
		if stock, movers := perSecond(transport.Unstated), perSecond(transport.Move); before < 2000 || movers < 2000 || stock < 100 || stock > 350 {
			r.Errorf("handshakes a second: %d before the refusals, and then %d, or %d for movers", before, stock, movers)
		}
	})
}

func TestAStockViewerOfARefusedCrowdWaitsForItsNextRefusal(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 3.5 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		hubtest.Play(r.Sink("video"), 0, 0)
		for range 3 {
			r.ConnectAs(0, viewer.Config{Mover: true}).Watch("video", lite.Terms{})
		}
		var last *hubtest.Client
		for range 50 {
			last = r.Connect(0, false)
			last.Watch("video", lite.Terms{}).ExpectEnd("overloaded", 2*time.Second)
		}
		last.Watch("video", lite.Terms{}).ExpectEnd("overloaded", 5*time.Second)
	})
}
