package viewer_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// hindrance is a CPU clock whose reading holds up the hub's heartbeat, as a paused or
// a busy process would.
type hindrance struct {
	pauses atomic.Int64 // that are still to come
	length time.Duration
	busy   bool // the time is spent, not withheld
	spent  atomic.Int64
}

func (h *hindrance) cpu() time.Duration {
	if h.pauses.Add(-1) >= 0 {
		time.Sleep(h.length)
		if h.busy {
			h.spent.Add(int64(h.length))
		}
	}
	return time.Duration(h.spent.Load())
}

// advice returns the moves and stays that the viewer was sent.
func (c *client) advice() []lite.Notice {
	return slices.DeleteFunc(c.notices(), func(n lite.Notice) bool { return n.Kind != lite.NoticeMove && n.Kind != lite.NoticeStay })
}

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
			h := &hindrance{length: c.length, busy: c.busy}
			// One group that takes 1.5 s of the network stands for slow sends.
			inRig(t, viewer.Options{Egress: 100 * 8 * frameSize, CPU: h.cpu}, func(r *rig) {
				sink, first, last := r.sink("video"), r.connect(0, false), r.connect(0, false)
				first.watchWithNotices(lite.Terms{})
				last.watchWithNotices(lite.Terms{})
				play(sink, 0, 2)
				const due = 4 * period
				time.AfterFunc(period-c.lead, func() { h.pauses.Store(c.pauses) })
				sleep(period)
				large := slices.Repeat([]media.Frame{frame}, 150)
				sink.Deliver(&media.Group{Seq: 3, Born: time.Now().Add(-period), Frames: large, Size: len(large) * len(frame)})
				sleep(period - 100*ms)

				if got := first.advice(); len(got) > 0 {
					r.Errorf("a viewer that was served on time got %+v", got)
				}
				got := last.advice()
				if moved := len(got) > 0 && got[0].Kind == lite.NoticeMove && got[0].Now < due+time.Second; moved != c.moves || !moved && len(got) > 0 {
					r.Errorf("a viewer that waited for its slot from %v got %+v", due, got)
				}
			})
		})
	}
}

func TestARelayThatIsNoLongerStarvedTakesItsAdviceBack(t *testing.T) {
	h := &hindrance{length: 180 * time.Millisecond}
	inRig(t, viewer.Options{CPU: h.cpu}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		c.watchWithNotices(lite.Terms{})
		play(sink, 0, 2)
		h.pauses.Store(12)
		sleep(6 * time.Second)
		if got := c.advice(); len(got) != 2 || got[0].Kind != lite.NoticeMove || got[1].Kind != lite.NoticeStay {
			r.Errorf("got %+v", got)
		}
	})
}

func TestSignsOfLifeNoticeAStarvationThatHoldsUpTheHeartbeat(t *testing.T) {
	inRig(t, viewer.Options{CPU: new(hindrance).cpu}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		c.watchWithNotices(lite.Terms{})
		play(sink, 0, 2)
		r.hub.StopHeartbeat()
		sleep(period + 600*time.Millisecond)
		if got := c.advice(); len(got) == 0 || got[0].Kind != lite.NoticeMove {
			r.Errorf("got %+v", got)
		}
	})
}

func TestAStarvedRelaySendsAwayAViewerWhoseGroupOnlyTrickles(t *testing.T) {
	h := &hindrance{length: 180 * time.Millisecond}
	inRig(t, viewer.Options{CPU: h.cpu}, func(r *rig) {
		sink, quick, slow := r.sink("video"), r.connect(0, false), r.connect(2, false)
		quick.watchWithNotices(lite.Terms{})
		slow.watchWithNotices(lite.Terms{})
		play(sink, 0, 2)
		sleep(period / 2)
		if got := slow.advice(); len(got) > 0 {
			r.Errorf("before the relay was starved: %+v", got)
		}
		h.pauses.Store(12)
		sleep(period / 2)
		sink.Deliver(&media.Group{Seq: 3, Born: time.Now().Add(-period), Frames: slices.Repeat([]media.Frame{frame}, 4), Size: 4 * len(frame)})
		sleep(400 * time.Millisecond)
		if got := slow.advice(); len(got) != 1 || got[0].Kind != lite.NoticeMove || len(quick.advice()) > 0 {
			r.Errorf("got %+v, and on a quick line %+v", got, quick.advice())
		}
	})
}

// A starved relay reads answers late, which looks like a slow line.
func TestOnlyAStarvedRelayThatIsBehindTakesAQuickLineOnTrust(t *testing.T) {
	for _, c := range []struct {
		name      string
		line      float64
		pauses    int64
		behind    time.Duration
		confirmed bool
	}{
		{"starved and behind", 0, 70, 400 * ms, false},
		{"starved and on time", 0, 70, 0, true},
		{"only behind", 0, 0, 400 * ms, true},
		{"a slow line", 4, 70, 400 * ms, true},
	} {
		h := &hindrance{length: 180 * ms}
		inRig(t, viewer.Options{CPU: h.cpu}, func(r *rig) {
			sink, stock := r.sink("video"), r.connect(c.line, false)
			stock.subscribe("video", lite.Terms{})
			play(sink, 0, 2)
			h.pauses.Store(c.pauses)
			g := open(sink, 3, frames)
			stock.sluggish = 700 * ms
			sleep(c.behind)
			sink.Deliver(g)
			sleep(period)
			if late := stock.lateness(3); len(late) != 1 || late[0] >= c.behind+stock.sluggish != c.confirmed {
				r.Errorf("%s: the group was late by %v", c.name, late)
			}
		})
	}
}

func TestAStarvedRelayDoesNotTimeAQuickLineAfterALostGroup(t *testing.T) {
	h := &hindrance{length: 180 * ms}
	inRig(t, viewer.Options{CPU: h.cpu}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		control := c.subscribe("video", lite.Terms{})
		play(sink, 0, 2)
		h.pauses.Store(70)
		c.setLine(0.9) // as the relay sees it, for one group
		play(sink, 3, 3)
		c.setLine(0)
		c.sluggish = 1200 * ms
		play(sink, 4, 6)
		sleep(period)
		if got := c.finished(3); control.end != "" || !slices.Equal(got, []media.Seq{4, 5, 6}) {
			r.Errorf("it got %v, and its subscription's end is %q", got, control.end)
		}
	})
}

func TestAStarvedRelayPutsOffItsSignalForAsLongAsItMay(t *testing.T) {
	for pauses, want := range map[int64]time.Duration{0: 12 * time.Second, 70: 14 * time.Second} {
		h := &hindrance{length: 180 * ms}
		inRig(t, viewer.Options{CPU: h.cpu}, func(r *rig) {
			sink, c := r.sink("video"), r.connect(0, false)
			control := c.subscribe("video", lite.Terms{})
			play(sink, 0, 2)
			h.pauses.Store(pauses)
			for seq := media.Seq(3); seq < 8; seq++ {
				sleep(period)
				sink.Deliver(&media.Group{Seq: seq, Born: time.Now().Add(-media.DefaultBudget), Frames: []media.Frame{frame}, Size: len(frame)})
			}
			control.expectEnd("unavailable", want)
		})
	}
}
