package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestALibraryInACrowdIsToldLessWithNoPictureThanWithOne(t *testing.T) {
	hubtest.Run(t, viewer.Options{Egress: 1e12}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		play := func(seq media.Seq) { sink.Deliver(hubtest.OpenSmall(sink, seq, time.Now(), 20_000, hubtest.Frames)) }
		play(0)
		var all []*hubtest.Client
		for range 250 {
			all = append(all, r.Connect(0, false))
			all[len(all)-1].WatchWithNotices(lite.Terms{})
		}
		play(1)
		r.Hub.WasLate() // the site's tick, at which it notes its crowd
		hubtest.Sleep(6 * time.Second)
		sink.Signal(contract.Unavailable, "no source")
		hubtest.Sleep(time.Second)
		c := all[0]
		c.ExpectSignal(lite.CodeUnavailable, "no source")
		for _, c := range all {
			c.Watch("video", lite.Terms{})
		}
		const outage = 20 * time.Second
		before := len(c.Notices())
		hubtest.Sleep(outage)
		told := c.Notices()[before:]
		if len(told) == 0 || len(told) > int(outage/hubtest.Period) || told[len(told)-1].Kind != lite.NoticeAlive {
			t.Errorf("it was told %d times: %v", len(told), told)
		}
		sink.Signal(contract.Flowing, "")
		sent := r.Hub.Stats().Groups
		play(15)
		if hubtest.Sleep(time.Second); r.Hub.Stats().Groups != sent+250 {
			t.Error("the request that was held brought no group")
		}
	})
}

func TestAViewerWhoCameEarlyIsToldOfTheCrowdOnce(t *testing.T) {
	hubtest.Run(t, viewer.Options{Egress: 1e12}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		play := func(seq media.Seq) { sink.Deliver(hubtest.OpenSmall(sink, seq, time.Now(), 20_000, hubtest.Frames)) }
		play(0)
		early := r.Connect(0, false)
		early.WatchWithNotices(lite.Terms{})
		play(1)
		for range 600 {
			r.Connect(0, false).WatchWithNotices(lite.Terms{})
		}
		play(2)
		play(3)
		var told []uint64
		for _, n := range early.Notices() {
			if n.Kind == lite.NoticeCrowd {
				told = append(told, n.Frames)
			}
		}
		if len(told) != 1 || told[0] < 500 {
			t.Errorf("it was told of %v", told)
		}
	})
}
