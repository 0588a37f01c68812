package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAStockViewerThatIsHeldHasTheCutGroupsResetBeforeTheEnd(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		control := c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		c.Stopped.Store(true)
		hubtest.Play(sink, 1, 1)
		sink.Signal(contract.Ended, "")
		hubtest.Sleep(3 * time.Second)
		control.ExpectEnd("", 0)
		c.Stopped.Store(false)
		hubtest.Sleep(time.Second)
		control.ExpectEnd("fin", 7300*ms)
	})
}

func TestAStockViewerThatNeverWakesIsNotToldOfACleanEnd(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		control := c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		c.Stopped.Store(true)
		sink.Signal(contract.Ended, "")
		hubtest.Sleep(2 * time.Minute)
		control.ExpectEnd("timeout", 62*time.Second)
	})
}

func TestAStockViewerWhoAsksForLessThanAGroupPlaysThroughAFailover(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		control := c.Watch("video", lite.Terms{MaxLatency: 100 * ms})
		hubtest.Play(sink, 0, 1)
		hubtest.FailOver(sink, 2, hubtest.Frames-1, 900*ms)
		c.Expect("0:fin@2s 1:fin@4s 2:fin@6.7s 3:fin@8s 4:fin@10s")
		control.ExpectEnd("", 0)
	})
}

func TestAStockViewersShortWaitIsAddedToGroupsLongerThanTheDefault(t *testing.T) {
	for asked, want := range map[time.Duration]time.Duration{time.Second: 8 * time.Second, 3 * time.Second: 9 * time.Second} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink := r.SinkWith("video", 6*time.Second)
			control := r.Connect(0, false).Watch("video", lite.Terms{MaxLatency: asked})
			sink.Signal(contract.TooLong, "groups last 6s")
			hubtest.Sleep(time.Second)
			control.ExpectEnd("", 0)
			r.Mu.Lock()
			defer r.Mu.Unlock()
			if got := r.Budgets[1]; got != want {
				r.Errorf("the core was told of a budget of %v", got)
			}
		})
	}
}

func TestInAStormAStockViewerIsSentNoGroupThatALostPacketWouldMakeTooOld(t *testing.T) {
	for storm, want := range map[bool]string{false: "0:fin@2s 1:fin@5.8s", true: "0:fin@2s"} {
		hubtest.Run(t, viewer.Options{Egress: 1e9}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(0, false)
			c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 0)
			g := hubtest.Open(sink, 1, hubtest.Frames)
			hubtest.Sleep(1800 * ms)
			for i := 0; storm && i < 5000; i++ {
				r.Hub.Retry(true)
			}
			sink.Deliver(g)
			hubtest.Sleep(time.Second)
			c.Expect(want)
		})
	}
}

func TestPingsFollowAStockViewersEndThatHasNoTimeToBeLost(t *testing.T) {
	for late, want := range map[time.Duration]int{0: 0, 1800 * ms: 4} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(0, false)
			c.RoundTrip = 40 * ms
			c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 0)
			g := hubtest.Open(sink, 1, hubtest.Frames)
			hubtest.Sleep(late)
			sink.Deliver(g)
			if hubtest.Sleep(time.Second); c.Marks != want || len(c.Finished(0)) != 2 {
				r.Errorf("%d pings followed a group that was %v late", c.Marks, late)
			}
		})
	}
}

func TestAGroupsEndOnTCPExpiresWithItsBudget(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, stock, library := r.Sink("video"), r.Connect(0, false), r.ConnectAs(0, holding)
		library.WatchWithNotices(lite.Terms{})
		stock.Watch("video", lite.Terms{})
		const stale = hubtest.Period + 4*time.Second
		if hubtest.Play(sink, 0, 1); stock.Expiry != stale-25*time.Millisecond || library.Expiry != stale+150*time.Millisecond {
			r.Errorf("they expire at %v and %v", stock.Expiry, library.Expiry)
		}
	})
}
