package send_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestOnlyAStarvedRelaySendsAwayViewersWhoWaitForTheirSlot(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const ms = time.Millisecond
	for _, c := range []struct {
		name         string
		lead, length time.Duration // from the first pause to the group, and of each pause
		pauses       int64
		busy, moves  bool
	}{
		{name: "starved", lead: time.Second, length: 180 * ms, pauses: 12, moves: true},
		{name: "starved after the sign of life", lead: -200 * ms, length: 180 * ms, pauses: 12, moves: true},
		{name: "busy", lead: time.Second, length: 180 * ms, pauses: 12, busy: true},
		{name: "paused once", lead: time.Second, length: time.Second, pauses: 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := &hubtest.Hindrance{Length: c.length, Busy: c.busy}
			// One group that takes 1.5 s of the network stands for slow sends.
			hubtest.Run(t, viewer.Options{Egress: 100 * 8 * hubtest.FrameSize, CPU: h.CPU}, func(r *hubtest.Rig) {
				sink, first, last := r.Sink("video"), r.Connect(0, false), r.Connect(0, false)
				first.WatchWithNotices(lite.Terms{})
				last.WatchWithNotices(lite.Terms{})
				hubtest.Play(sink, 0, 2)
				const due = 4 * hubtest.Period
				time.AfterFunc(hubtest.Period-c.lead, func() { h.Pauses.Store(c.pauses) })
				hubtest.Sleep(hubtest.Period)
				large := slices.Repeat([]media.Frame{hubtest.Frame}, 150)
				sink.Deliver(&media.Group{Seq: 3, Born: time.Now().Add(-hubtest.Period), Frames: large, Size: len(large) * len(hubtest.Frame)})
				hubtest.Sleep(hubtest.Period - 100*ms)

				if got := first.Advice(); len(got) > 0 {
					r.Errorf("a viewer that was served on time got %+v", got)
				}
				got := last.Advice()
				if moved := len(got) > 0 && got[0].Kind == lite.NoticeMove && got[0].Now < due+time.Second; moved != c.moves || !moved && len(got) > 0 {
					r.Errorf("a viewer that waited for its slot from %v got %+v", due, got)
				}
			})
		})
	}
}

func TestARelayThatIsNoLongerStarvedTakesItsAdviceBack(t *testing.T) {
	h := &hubtest.Hindrance{Length: 180 * time.Millisecond}
	hubtest.Run(t, viewer.Options{CPU: h.CPU}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{})
		hubtest.Play(sink, 0, 2)
		h.Pauses.Store(12)
		hubtest.Sleep(6 * time.Second)
		if got := c.Advice(); len(got) != 2 || got[0].Kind != lite.NoticeMove || got[1].Kind != lite.NoticeStay {
			r.Errorf("got %+v", got)
		}
	})
}

func TestAStarvedRelaySendsAwayAViewerWhoseGroupOnlyTrickles(t *testing.T) {
	h := &hubtest.Hindrance{Length: 180 * time.Millisecond}
	hubtest.Run(t, viewer.Options{CPU: h.CPU}, func(r *hubtest.Rig) {
		sink, quick, slow := r.Sink("video"), r.Connect(0, false), r.Connect(2, false)
		quick.WatchWithNotices(lite.Terms{})
		slow.WatchWithNotices(lite.Terms{})
		hubtest.Play(sink, 0, 2)
		hubtest.Sleep(hubtest.Period / 2)
		if got := slow.Advice(); len(got) > 0 {
			r.Errorf("before the relay was starved: %+v", got)
		}
		h.Pauses.Store(12)
		hubtest.Sleep(hubtest.Period / 2)
		sink.Deliver(&media.Group{Seq: 3, Born: time.Now().Add(-hubtest.Period), Frames: slices.Repeat([]media.Frame{hubtest.Frame}, 4), Size: 4 * len(hubtest.Frame)})
		hubtest.Sleep(400 * time.Millisecond)
		if got := slow.Advice(); len(got) != 1 || got[0].Kind != lite.NoticeMove || len(quick.Advice()) > 0 {
			r.Errorf("got %+v, and on a quick line %+v", got, quick.Advice())
		}
	})
}

// A viewer may begin to read slowly just then.
func TestAStarvedRelayStillConfirmsAStockViewersGroups(t *testing.T) {
	for _, c := range []struct {
		name   string
		line   float64
		pauses int64
		behind time.Duration
	}{
		{"starved and behind", 0, 70, 400 * ms},
		{"starved and on time", 0, 70, 0},
		{"only behind", 0, 0, 400 * ms},
		{"a slow line", 4, 70, 400 * ms},
	} {
		h := &hubtest.Hindrance{Length: 180 * ms}
		hubtest.Run(t, viewer.Options{CPU: h.CPU}, func(r *hubtest.Rig) {
			sink, stock := r.Sink("video"), r.Connect(c.line, false)
			stock.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 2)
			h.Pauses.Store(c.pauses)
			g := hubtest.Open(sink, 3, hubtest.Frames)
			stock.Sluggish = 700 * ms
			hubtest.Sleep(c.behind)
			sink.Deliver(g)
			hubtest.Sleep(hubtest.Period)
			if late := stock.Lateness(3); len(late) != 1 || late[0] < c.behind+stock.Sluggish {
				r.Errorf("%s: the group was late by %v", c.name, late)
			}
		})
	}
}

func TestAStarvedRelayDoesNotTimeAQuickLineAfterALostGroup(t *testing.T) {
	h := &hubtest.Hindrance{Length: 180 * ms}
	hubtest.Run(t, viewer.Options{CPU: h.CPU}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		control := c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 2)
		h.Pauses.Store(70)
		c.SetLine(0.9) // as the relay sees it, for one group
		hubtest.Play(sink, 3, 3)
		// There is time for two answers, to empty the line and to confirm the group, and none for a trial's.
		c.Sluggish = 700 * ms // SetLine takes the lock, which orders this before a reading
		c.SetLine(0)
		hubtest.Play(sink, 4, 6)
		hubtest.Sleep(hubtest.Period)
		if got := c.Finished(3); control.End != "" || !slices.Equal(got, []media.Seq{4, 5, 6}) {
			r.Errorf("it got %v, and its subscription's end is %q", got, control.End)
		}
	})
}

func TestAStarvedRelayPutsOffItsSignalForAsLongAsItMay(t *testing.T) {
	for pauses, want := range map[int64]time.Duration{0: 12 * time.Second, 70: 14 * time.Second} {
		h := &hubtest.Hindrance{Length: 180 * ms}
		hubtest.Run(t, viewer.Options{CPU: h.CPU}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(0, false)
			control := c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 2)
			h.Pauses.Store(pauses)
			for seq := media.Seq(3); seq < 8; seq++ {
				hubtest.Sleep(hubtest.Period)
				sink.Deliver(&media.Group{Seq: seq, Born: time.Now().Add(-media.DefaultBudget), Frames: []media.Frame{hubtest.Frame}, Size: len(hubtest.Frame)})
			}
			control.ExpectEnd("unavailable", want)
		})
	}
}
