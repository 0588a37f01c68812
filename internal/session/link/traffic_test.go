package link

import (
	"cmp"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

func frame(id wire.FeedID, size int) wire.Frame {
	return wire.Frame{ID: id, Data: media.AppendFrame(nil, 0, make([]byte, size))}
}

// group returns the messages of a group of 60 frames.
func group(id wire.FeedID, frameSize int) []wire.Message {
	messages, f := []wire.Message{wire.Begin{ID: id}}, frame(id, frameSize)
	for range 60 {
		messages = append(messages, f)
	}
	return append(messages, wire.End{ID: id, Frames: 60})
}

func TestTimesArriveOnTheReceiversClock(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		b := n.start("b", "b:1")
		time.Sleep(time.Hour) // so that their clocks differ
		a, born := n.start("a", "a:1"), time.Now().Add(-time.Second)
		for _, r := range []*relay{a, b} {
			r.locked(func() { r.onUp = func(peer string) { r.post(peer, wire.Begin{Born: born}) } })
		}
		a.SetPeers([]Peer{{Addr: "b:1"}})
		time.Sleep(time.Second)
		for _, r := range []*relay{a, b} {
			if got, _ := r.received(); len(got) != 1 || got[0].(wire.Begin).Born.Sub(born).Abs() > time.Millisecond {
				t.Errorf("%s got %v, want a group born at %v", r.cfg.Name, got, born)
			}
		}
	})
}

func TestLiveFeedsPassBurstsOnASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		const live, bursts = 99, 10
		a, b := n.pair()
		n.locked(func() { n.perByte = 400 * time.Nanosecond }) // 20 Mbit/s
		var want []wire.Message
		for id := range wire.FeedID(bursts) {
			want = append(want, group(id, 5000+2000*int(id))...)
		}
		a.post("b", want...)
		var sent []time.Time
		for range 150 {
			sent = append(sent, time.Now())
			a.post("b", frame(live, 100))
			time.Sleep(33 * time.Millisecond)
		}
		time.Sleep(time.Second)

		var fetched []wire.Message
		var ends []wire.FeedID
		began := sent[0]
		got, at := b.received()
		for i, m := range got {
			if id, _ := wire.FeedOf(m); id != live {
				fetched = append(fetched, m)
				if _, ok := m.(wire.End); ok {
					ends = append(ends, id)
					// Bursts that all shared the line would end in this order too, but late.
					// Only one for each wide lane may be under way.
					var turn time.Duration
					for ahead := range min(int(id)+defaultLanes-1, bursts) {
						turn += time.Duration(60*(5000+2000*ahead)) * 400 * time.Nanosecond
					}
					if late := at[i].Sub(began) - oneWay - turn; late > turn/20+60*time.Millisecond {
						t.Errorf("burst %d ended %v after its turn", id, late)
					}
				}
				continue
			}
			if wait := at[i].Sub(sent[0]) - oneWay; wait > 60*time.Millisecond {
				t.Fatalf("a live frame waited %v", wait)
			}
			sent = sent[1:]
		}
		slices.SortStableFunc(fetched, func(a, b wire.Message) int {
			x, _ := wire.FeedOf(a)
			y, _ := wire.FeedOf(b)
			return cmp.Compare(x, y)
		})
		if len(sent) > 0 || !reflect.DeepEqual(fetched, want) || !slices.IsSorted(ends) {
			t.Errorf("%d live frames are missing, or the bursts didn't come whole and in turn: %v", len(sent), ends)
		}
		a.expect()
		b.expect()
	})
}

func TestUnsubscribeDropsWhatWaits(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		n.locked(func() { n.perByte = time.Microsecond })
		a.post("b", group(1, 100_000)...)
		a.post("b", group(2, 100)...)
		b.post("a", wire.Unsubscribe{ID: 1})
		time.Sleep(400 * time.Millisecond)
		got, _ := b.received()
		all := len(got)
		got = slices.DeleteFunc(got, func(m wire.Message) bool { id, _ := wire.FeedOf(m); return id == 1 })
		if !reflect.DeepEqual(got, group(2, 100)) {
			t.Errorf("got %d messages of the other feed, want its whole group", len(got))
		}
		if queued := a.Links()[0].Queued; queued != 0 {
			t.Errorf("%d bytes still wait", queued)
		}
		time.Sleep(10 * time.Second) // enough for the whole group
		late, _ := b.received()
		if n := all - len(got) + len(late); n > 12 {
			t.Errorf("%d messages of the dropped feed came", n)
		}
		a.expect()
		b.expect()
	})
}

func TestFeedKeepsItsOrderWhenItMovesToAWideLane(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		want := []wire.Message{wire.Begin{ID: 1}, frame(1, 10), frame(1, 20), frame(1, wideFrame), frame(1, 30)}
		// Hold back each connection in turn, so that whichever is the thin lane is overtaken.
		for i := range 2 * (1 + defaultLanes) {
			n.locked(func() { n.open()[i].stuck = true })
			a.post("b", want[:2]...)
			time.Sleep(20 * time.Millisecond)
			a.post("b", want[2:]...)
			time.Sleep(2 * oneWay)
			n.locked(func() { n.open()[i].stuck = false })
			time.Sleep(2 * oneWay)
			if got, _ := b.received(); !reflect.DeepEqual(got, want) {
				t.Fatalf("with pipe %d held, %d messages came, or in another order", i, len(got))
			}
			b.post("a", wire.Unsubscribe{ID: 1})
			time.Sleep(2 * oneWay)
		}
	})
}

func TestOnlySmallNewsLingers(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		for _, c := range []struct {
			m    wire.Message
			wait time.Duration
		}{
			{frame(1, 60), linger},
			{frame(1, worthWriting), 0},
			{wire.End{ID: 1}, 0},
			{wire.Progress{ID: 1, Report: wire.Report{State: wire.Away}}, 0},
			{wire.Update{ID: 1}, 0},
		} {
			sent := time.Now()
			a.post("b", c.m)
			time.Sleep(4 * tickInterval)
			if _, at := b.received(); len(at) != 1 || at[0].Sub(sent) > oneWay+c.wait {
				t.Errorf("a %T sent at %v came at %v", c.m, sent, at)
			}
		}
	})
}

func TestBusyThinFeedsShareWrites(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		const groups = 1000
		a, b := n.pair()
		began := time.Now()
		for id := range wire.FeedID(groups) {
			a.post("b", frame(id, 80), wire.End{ID: id})
			time.Sleep(time.Millisecond)
		}
		a.post("b", wire.Abort{ID: 1})
		time.Sleep(time.Second)
		_, at := b.received()
		for i := range groups {
			if wait := at[2*i+1].Sub(began) - time.Duration(i)*time.Millisecond - oneWay; wait > thinSpacing {
				t.Fatalf("the end of group %d waited %v", i, wait)
			}
		}
		if wait := at[2*groups].Sub(began) - groups*time.Millisecond - oneWay; wait > 0 {
			t.Errorf("a fault waited %v", wait)
		}
		if writes := len(slices.Compact(at)); writes > groups/4 {
			t.Errorf("%d groups took %d writes", groups, writes)
		}
	})
}

func TestALongerPathIsNoQueue(t *testing.T) {
	const ms = time.Millisecond
	var c clock
	beat := func(at, takes time.Duration) { c.exchange(at, 10*ms, at+takes) }
	beat(0, 10*ms)
	if beat(100*ms, 300*ms); (c.delay() - 10*ms).Abs() > ms {
		t.Errorf("after one slow heartbeat, the delay is %v", c.delay())
	}
	beat(200*ms, 300*ms)
	if beat(300*ms, 300*ms); (c.delay() - 300*ms).Abs() > ms {
		t.Errorf("after three, it is %v", c.delay())
	}
}
