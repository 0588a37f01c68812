package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// A library checks the age again when its application takes the group, and has only the notice to go by.
func TestANoticesAgeIncludesTheDoubt(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{})
		g := hubtest.Open(sink, 0, hubtest.Frames)
		g.Doubt = 450 * ms
		sink.Deliver(g)
		hubtest.Sleep(hubtest.Period)
		for _, n := range c.Notices() {
			if n.Kind == lite.NoticeGroup && n.Age == hubtest.Period+g.Doubt {
				return
			}
		}
		r.Errorf("got %+v", c.Notices())
	})
}

// The line needs 1.8 s for a group that is 2 s old when it is whole, and 450 ms more by the source that has gone.
func TestASlipIsHeldBackFromAGroupThatStartsOutOnTime(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, slow := r.Sink("video"), r.Connect(1.25, false)
		slow.Watch("video", lite.Terms{})
		g := hubtest.Open(sink, 0, hubtest.Frames)
		g.Doubt, g.Slip = 450*ms, 450*ms
		sink.Deliver(g)
		hubtest.Sleep(hubtest.Period)
		slow.Expect("")
	})
}

// The doubt leaves a mover less time, so it must not cost it a round trip as well.
func TestDoubtDoesNotHoldUpAMoversFirstGroup(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		g := hubtest.Open(sink, 0, hubtest.Frames)
		g.Doubt = 500 * ms
		sink.Deliver(g)
		hubtest.Sleep(600 * ms)
		mover := r.Connect(0, false)
		mover.RoundTrip = 80 * ms
		mover.Subscribe(&hubtest.Stream{Client: mover}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		mover.Watch("video", lite.Terms{Start: lite.At(0)})
		hubtest.Sleep(time.Second)
		mover.Expect("0:fin@2.6s")
	})
}
