package send_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// Its only timing says that not even a batch would be through before its group is due.
func TestALineThatSeemedTooSlowForAnyBatchIsTriedAgain(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.ConnectAs(0, holding)
		c.WatchWithNotices(lite.Terms{Start: lite.At(0)})
		hubtest.Play(sink, 0, 0)
		c.Sluggish = 2500 * ms
		hubtest.Play(sink, 1, 1)
		c.Sluggish = 0
		hubtest.Play(sink, 2, 7)
		if hubtest.Sleep(hubtest.Period); len(c.Finished(5)) != 3 {
			r.Errorf("it has had only %v", c.Finished(0))
		}
	})
}

// A mover's first batch is timed amid the crowd that it came with.
func TestOneSlowBatchCostsAQuickLineNoGroup(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.ConnectAs(0, holding)
		c.WatchWithNotices(lite.Terms{Start: lite.At(0)})
		hubtest.Play(sink, 0, 0)
		c.Sluggish = 900 * ms
		g := hubtest.Open(sink, 1, hubtest.Frames/2)
		c.Sluggish = 0
		hubtest.Extend(sink, g, hubtest.Frames/2, hubtest.Period/hubtest.Frames)
		sink.Deliver(g)
		hubtest.Play(sink, 2, 4)
		if hubtest.Sleep(hubtest.Period); len(c.Finished(0)) != 5 {
			r.Errorf("it has had only %v", c.Finished(0))
		}
	})
}
