package feed_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// transit is relay "t", with ingress "i" behind "u" and "v", and edges "e" and "f".
type transit struct {
	t      *testing.T
	now    time.Time
	table  *feed.Table
	sent   []string
	refuse bool
}

func newTransit(t *testing.T) *transit {
	r := &transit{t: t, now: time.Unix(1000, 0)}
	r.table = feed.NewTable(feed.Config{Name: "t", Send: r.send})
	for _, peer := range []string{"u", "v", "e", "f"} {
		r.table.LinkUp(peer)
	}
	return r
}

func describe(w wire.Want) string {
	if !w.Carry {
		return "watch"
	}
	return fmt.Sprintf("carry %d+%d", w.From, w.Skip)
}

func (r *transit) send(peer string, m wire.Message) bool {
	var text string
	switch m := m.(type) {
	case wire.Subscribe:
		text = "subscribe " + describe(m.Want)
	case wire.Update:
		text = "update " + describe(m.Want)
	case wire.Begin:
		text = fmt.Sprintf("begin %d+%d", m.Seq, m.Skip)
	case wire.Progress:
		text = fmt.Sprintf("state %d", m.State)
	case wire.Frame:
		if r.refuse && peer == "e" {
			return false
		}
		text = "frame"
	default:
		text = strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", m), "wire."))
	}
	r.sent = append(r.sent, peer+": "+text)
	return true
}

func (r *transit) from(peer string, messages ...wire.Message) {
	r.t.Helper()
	for _, m := range messages {
		if err := r.table.Receive(r.now, peer, m); err != nil {
			r.t.Fatal(err)
		}
	}
	r.table.Flush(r.now)
}

func (r *transit) expect(want string) {
	r.t.Helper()
	if got := strings.Join(r.sent, ", "); got != want {
		r.t.Fatalf("sent\n  %s\nwant\n  %s", got, want)
	}
	r.sent = nil
}

func carry(from media.Seq) wire.Want {
	return wire.Want{Carry: true, From: from, Keep: media.DefaultBudget}
}

func subscribe(id wire.FeedID, via string, want wire.Want) wire.Subscribe {
	return wire.Subscribe{ID: id, Channel: "news", Source: "main", Track: "video", Hops: []string{"t", via, "i"}, Want: want}
}

func (r *transit) begin(seq media.Seq, skip int) wire.Begin {
	return wire.Begin{ID: 1, Seq: seq, Life: 9, Born: r.now, Skip: skip}
}

func frame(tag wire.Tag) wire.Frame {
	return wire.Frame{ID: 1, Tag: tag, Data: media.AppendFrame(nil, 0, []byte("x"))}
}

func TestRequestsMergeAndAnEarlierOneIsFetched(t *testing.T) {
	r := newTransit(t)
	r.from("e", subscribe(1, "u", carry(7)))
	r.expect("u: subscribe carry 7+0")
	r.from("u", r.begin(7, 0), frame(7))
	r.expect("e: begin 7+0, e: frame")

	r.from("f", subscribe(1, "u", carry(6)))
	r.expect("f: begin 7+0, f: frame, u: update carry 6+0")
	r.from("u", r.begin(6, 0), frame(6), wire.End{ID: 1, Tag: 6, Frames: 1, Born: r.now})
	r.expect("f: begin 6+0, f: frame, f: end")

	r.now = r.now.Add(time.Second)
	r.from("e", wire.Unsubscribe{ID: 1})
	r.from("f", wire.Update{ID: 1, Want: wire.Want{Keep: media.DefaultBudget}})
	r.expect("u: update watch")
	r.from("f", wire.Unsubscribe{ID: 1})
	r.expect("u: unsubscribe")
	if left := r.table.Feeds(); len(left) != 0 {
		t.Fatalf("feeds left: %v", left)
	}
}

func TestEdgesThatAskAndWithdrawInTurnMakeOneRequest(t *testing.T) {
	r, watch := newTransit(t), wire.Want{Keep: media.DefaultBudget}
	r.from("e", subscribe(1, "u", watch))
	r.from("f", subscribe(1, "u", watch))
	for _, edge := range []string{"e", "f"} {
		r.from(edge, wire.Update{ID: 1, Want: carry(7)})
		r.from(edge, wire.Update{ID: 1, Want: watch})
	}
	r.expect("u: subscribe watch, u: update carry 7+0")

	r.now = r.now.Add(time.Second)
	r.table.Tick(r.now)
	r.table.Flush(r.now)
	r.expect("u: update watch")
}

func TestAnotherPathResumesAtTheNextFrame(t *testing.T) {
	r := newTransit(t)
	r.from("e", subscribe(1, "u", carry(7)))
	r.from("u", r.begin(7, 0), frame(7), frame(7))
	r.sent = nil
	r.table.LinkDown("u")
	r.expect(fmt.Sprint("e: state ", wire.Broken))

	want := carry(7)
	want.Skip, want.Life = 2, 9
	r.from("e", subscribe(2, "v", want))
	r.expect("e: begin 7+2, v: subscribe carry 7+2")
	r.from("v", r.begin(7, 2), frame(7), wire.End{ID: 1, Tag: 7, Frames: 3, Born: r.now})
	r.expect("e: frame, e: end")
}

func TestGroupWithAFrameMissingIsAborted(t *testing.T) {
	r := newTransit(t)
	r.from("e", subscribe(1, "u", carry(7)))
	r.from("u", r.begin(7, 0), frame(7), wire.End{ID: 1, Tag: 7, Frames: 2, Born: r.now})
	r.expect("u: subscribe carry 7+0, e: begin 7+0, e: frame, e: abort")
}

func TestFullLinkLosesTheWholeGroupAndNobodyElseDoes(t *testing.T) {
	r := newTransit(t)
	r.from("e", subscribe(1, "u", carry(7)))
	r.from("f", subscribe(1, "u", carry(7)))
	r.sent, r.refuse = nil, true
	r.from("u", r.begin(7, 0), frame(7))
	r.refuse = false
	r.from("u", frame(7), wire.End{ID: 1, Tag: 7, Frames: 2, Born: r.now})
	r.expect("e: begin 7+0, f: begin 7+0, e: abort, f: frame, f: frame, f: end")
}

func TestStaleGroupsAreNotReplayed(t *testing.T) {
	r := newTransit(t)
	r.from("e", subscribe(1, "u", carry(7)))
	r.from("u", r.begin(7, 0), frame(7), wire.End{ID: 1, Tag: 7, Frames: 1, Born: r.now})
	r.sent, r.now = nil, r.now.Add(media.DefaultBudget+time.Millisecond)
	r.from("f", subscribe(1, "u", carry(7)))
	r.expect("")
}

func TestEmptyGroupsTakeNoRoomAfterALongOne(t *testing.T) {
	r := newTransit(t)
	r.from("e", subscribe(1, "u", wire.Want{Keep: media.DefaultBudget}))
	r.from("u", r.begin(200, 0))
	for range media.MaxGroupFrames {
		r.from("u", frame(200))
	}
	for seq := range media.Seq(200) {
		r.from("u", r.begin(seq, 0))
	}
	room := 0
	for _, c := range r.table.Feeds()[0].Copies() {
		room += cap(c.Frames)
	}
	if room > 2*media.MaxGroupFrames {
		t.Errorf("it holds room for %d frames, which no limit counts", room)
	}
}

func TestMessagesForUnknownFeedsAreIgnored(t *testing.T) {
	r := newTransit(t)
	r.from("e", wire.Unsubscribe{ID: 5}, wire.Update{ID: 5, Want: carry(1)}, frame(1), wire.Abort{ID: 5})
	r.expect("")
}

func TestHopListsThatCouldLoopAreRefused(t *testing.T) {
	for _, hops := range [][]string{{}, {"u", "i"}, {"t", "u", "t", "i"}, {"t", "u", "e", "i"}} {
		r := newTransit(t)
		if err := r.table.Receive(r.now, "e", wire.Subscribe{ID: 1, Hops: hops}); err == nil {
			t.Errorf("%q was accepted", hops)
		}
	}
}

func TestCopiesOfAnEarlierCountAreNotResumedPast(t *testing.T) {
	restarted := wire.Progress{ID: 1, Report: wire.Report{State: wire.Live, Life: 10}}
	for _, toldFirst := range []bool{true, false} {
		r := newTransit(t)
		r.from("e", subscribe(1, "u", carry(0)))
		for seq := range media.Seq(3) {
			r.from("u", r.begin(seq, 0), frame(wire.Tag(seq)), wire.End{ID: 1, Tag: wire.Tag(seq), Frames: 1, Born: r.now})
		}
		r.from("f", subscribe(1, "v", wire.Want{Keep: media.DefaultBudget}))
		if toldFirst {
			r.from("v", restarted)
		}
		r.from("f", wire.Update{ID: 1, Want: carry(0)})
		r.from("v", restarted)
		if last := r.sent[len(r.sent)-1]; last != "v: update carry 0+0" {
			t.Errorf("told first %v: the last message is %q", toldFirst, last)
		}
	}
}
