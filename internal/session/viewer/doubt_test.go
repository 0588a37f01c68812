package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// A library checks the age again when its application takes the group, and has only the notice to go by.
func TestANoticesAgeIncludesTheDoubt(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		c.watchWithNotices(lite.Terms{})
		g := open(sink, 0, frames)
		g.Doubt = 450 * ms
		sink.Deliver(g)
		sleep(period)
		for _, n := range c.notices() {
			if n.Kind == lite.NoticeGroup && n.Age == period+g.Doubt {
				return
			}
		}
		r.Errorf("got %+v", c.notices())
	})
}

// The line needs 1.8 s for a group that is 2 s old when it is whole, and 450 ms more by the source that has gone.
func TestASlipIsHeldBackFromAGroupThatStartsOutOnTime(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, slow := r.sink("video"), r.connect(1.25, false)
		slow.subscribe("video", lite.Terms{})
		g := open(sink, 0, frames)
		g.Doubt, g.Slip = 450*ms, 450*ms
		sink.Deliver(g)
		sleep(period)
		slow.expect("")
	})
}

// The doubt leaves a mover less time, so it must not cost it a round trip as well.
func TestDoubtDoesNotHoldUpAMoversFirstGroup(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		g := open(sink, 0, frames)
		g.Doubt = 500 * ms
		sink.Deliver(g)
		sleep(600 * ms)
		mover := r.connect(0, false)
		mover.rtt = 80 * ms
		mover.Subscribe(&stream{client: mover}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		mover.subscribe("video", lite.Terms{Start: lite.At(0)})
		sleep(time.Second)
		mover.expect("0:fin@2.6s")
	})
}
