package admit_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAdmissionCountsMemory(t *testing.T) {
	const limit = 10 << 20
	var held, collections atomic.Uint64
	opts := viewer.Options{Memory: limit, Held: func() (uint64, uint64) { return held.Load(), collections.Load() }}
	opts.Collect = func() { collections.Add(1) }
	hubtest.Run(t, opts, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		collect := func(share float64) {
			held.Store(uint64(share * limit))
			collections.Add(1)
			hubtest.Sleep(100 * ms)
		}
		gets := func(cfg viewer.Config) string {
			c := r.ConnectAs(0, cfg)
			defer c.Close(0, "")
			return c.Watch("video", lite.Terms{}).Ending()
		}
		first := r.Connect(0, false)
		first.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)

		collect(0.6)
		if newcomer, mover := gets(viewer.Config{}), gets(viewer.Config{Mover: true}); newcomer != "overloaded" || mover != "" || !r.Hub.Busy(false) || r.Hub.Busy(true) {
			r.Errorf("at 60%% a newcomer got %q and a mover %q", newcomer, mover)
		}
		collect(0.8)
		if mover, zap := gets(viewer.Config{Mover: true}), first.Watch("video", lite.Terms{}).Ending(); mover != "overloaded" || zap != "" || r.Hub.Stats().Headroom != 0 {
			r.Errorf("at 80%% a mover got %q, and a change of channel %q: %+v", mover, zap, r.Hub.Stats())
		}
		if more := first.Ask(100, 20, lite.Terms{}); more[10].Ending() != "" || more[19].Ending() != "overloaded" {
			r.Errorf("at 80%% a session's further requests got %q and %q", more[10].Ending(), more[19].Ending())
		}

		collect(0.1) // and no collection follows
		var crowd []*hubtest.Client
		for len(crowd) < 200 && !r.Hub.Busy(false) {
			crowd = append(crowd, r.Connect(0, false))
		}
		if len(crowd) < 50 || len(crowd) > 100 {
			r.Errorf("%d sessions came before the relay was full", len(crowd))
		}
		for _, c := range crowd {
			c.Close(0, "")
		}
		if hubtest.Sleep(0); r.Hub.Busy(false) {
			r.Error("it is still full after they have left")
		}

		collect(0.8)
		r.Hub.Busy(false)
		held.Store(limit / 10) // as the next collection will find
		for range 6 {
			hubtest.Sleep(time.Second)
			r.Hub.Busy(false)
		}
		if hubtest.Sleep(time.Second); r.Hub.Busy(false) {
			r.Error("garbage keeps viewers out of a quiet relay")
		}
		first.Close(0, "")
		collect(0)
	})
}
