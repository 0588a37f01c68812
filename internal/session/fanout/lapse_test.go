package fanout_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestOnlyThoseWhoAskedBeforeAnEndLapsedAreToldOfIt(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, slow := r.Sink("video"), r.Connect(2, false)
		slow.WatchWithNotices(lite.Terms{})
		hubtest.Play(sink, 0, 0)
		sink.Signal(contract.Ended, "")
		sink.Lapsed(true)
		hubtest.Sleep(5 * time.Second)
		slow.Expect("0:fin@3s")
		slow.ExpectSignal(lite.CodeEnded, "")

		library := r.Connect(0, false)
		library.WatchWithNotices(lite.Terms{})
		stock := r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Sleep(4 * time.Second)
		library.ExpectSignal(lite.CodeUnavailable, "no source")
		stock.ExpectEnd("unavailable", 10*time.Second)

		waiting := r.Connect(0, false)
		waiting.WatchWithNotices(lite.Terms{})
		hubtest.Sleep(time.Second)
		sink.Signal(contract.Flowing, "")
		hubtest.Play(sink, 6, 6)
		sink.Signal(contract.Ended, "")
		hubtest.Sleep(time.Second)
		waiting.Expect("6:fin@14s")
		waiting.ExpectSignal(lite.CodeEnded, "")
	})
}

func TestOnlyThoseWhoHaveBeenWatchingAreToldOfAnOldEnd(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		sink.Signal(contract.Unavailable, "no source")
		sink.(contract.Concluder).Over(time.Now().Add(-time.Minute))
		for terms, code := range map[lite.Terms]lite.Code{
			{}: lite.CodeUnavailable, {Start: lite.At(0)}: lite.CodeUnavailable, {Start: lite.At(7)}: lite.CodeEnded, {End: lite.ToTheEnd}: lite.CodeEnded,
			{End: lite.ToTheEndOf(2 * time.Minute)}: lite.CodeEnded, {Start: lite.At(7), End: lite.ToTheEndOf(50 * time.Second)}: lite.CodeUnavailable,
		} {
			c := r.Connect(0, false)
			c.WatchWithNotices(terms)
			hubtest.Sleep(4 * time.Second)
			c.ExpectSignal(code, "source")
		}
	})
}

func TestARequestWaitsOnAnUnavailableTrackThoughItsLastGroupIsFresh(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 0)
		hubtest.Sleep(6 * time.Second)
		sink.Signal(contract.Unavailable, "no source")
		stock := r.Connect(0, false).Watch("video", lite.Terms{MaxLatency: 20 * time.Second})
		hubtest.Sleep(4 * time.Second)
		stock.ExpectEnd("unavailable", 11*time.Second)
	})
}

func TestATrackOfEventsThatRestsIsNotSaidToHaveNoSource(t *testing.T) {
	for rests, want := range map[bool]string{false: lite.NoSource, true: ""} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			c := r.Connect(0, false)
			c.WatchWithNotices(lite.Terms{})
			if sink, ok := r.Sink("video").(contract.Rester); ok {
				sink.Rests(rests)
			}
			hubtest.Sleep(3 * time.Second)
			notices := c.Notices()
			if last := notices[len(notices)-1]; last.Kind != lite.NoticeAlive || last.Text != want {
				t.Errorf("while it rests (%v), the last notice is %+v", rests, last)
			}
		})
	}
}
