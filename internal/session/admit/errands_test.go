package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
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
		hubtest.Sleep(500 * ms)
		again := last.Watch("video", lite.Terms{})
		hubtest.Sleep(4 * time.Second)
		again.ExpectEnd("overloaded", 5*time.Second)
	})
}

func TestASwampedRelayRefusesASpareWithoutFetchingItsTrack(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 2.085 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		hubtest.Play(r.Sink("video"), 0, 0)
		for range 2 {
			r.ConnectAs(0, viewer.Config{Mover: true}).Watch("video", lite.Terms{})
		}
		for range 100_000 {
			r.Hub.Retry(true)
		}
		control := r.ConnectAs(0, viewer.Config{Mover: true, Spare: true}).Watch("other", lite.Terms{})
		if control.ExpectEnd("overloaded", 2*time.Second); r.Hub.Stats().Tracks != 1 {
			r.Errorf("%+v", r.Hub.Stats())
		}
	})
}
