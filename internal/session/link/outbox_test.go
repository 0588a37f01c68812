package link

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/hitless/hitless/internal/core/sendqueue"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Batches pass by the buffer, the inbox and the queue, as the line clogs and clears.
func TestEachFeedKeepsItsOrderWhicheverWayItIsQueued(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		random, outbox := rand.New(rand.NewPCG(1, 2)), NewOutbox(a.Manager)
		outlet, want, got := outbox.Outlet("b"), map[wire.FeedID][]wire.Message{}, map[wire.FeedID][]wire.Message{}
		for round := range 400 {
			n.locked(func() { n.perByte = time.Duration(round/100%2) * 3 * time.Microsecond })
			for range random.IntN(4) {
				id := wire.FeedID(random.IntN(12))
				for range []int{1, 1, 1, 12, bufferItems + 1}[random.IntN(5)] {
					f := frame(id, random.IntN(40))
					if id < 4 && random.IntN(200) == 0 {
						f = frame(id, wideFrame)
					}
					if want[id] = append(want[id], f); !outlet(f, time.Time{}) {
						t.Fatalf("round %d: a frame was refused", round)
					}
				}
				end := wire.End{ID: id, Frames: round}
				outbox.Send("b", end)
				want[id] = append(want[id], end)
			}
			outbox.Post(nil).Flush()
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		all, _ := b.received()
		for _, m := range all {
			id, _ := wire.FeedOf(m)
			got[id] = append(got[id], m)
		}
		for id := range want {
			if !reflect.DeepEqual(got[id], want[id]) {
				t.Errorf("feed %d: got %d messages of %d, or in another order", id, len(got[id]), len(want[id]))
			}
		}
	})
}

func TestRequestsOfAMassFailoverTravelInOneBatch(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		var requests []wire.Message
		for id := range wire.FeedID(400) {
			requests = append(requests, wire.Update{ID: id, Want: wire.Want{Carry: true, Keep: 4 * time.Second, From: 900_000_000}})
		}
		a.post("b", requests...)
		time.Sleep(oneWay)
		got, _ := b.received()
		b.locked(func() {
			if !reflect.DeepEqual(got, requests) || b.batches != 1 {
				t.Errorf("%d of %d requests came, in %d batches", len(got), len(requests), b.batches)
			}
		})
	})
}

func TestOutboxRefusesFramesThatALineHasLongNotTaken(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, _ := n.pair()
		n.locked(func() { n.perByte = 10 * time.Microsecond })
		outbox, began := NewOutbox(a.Manager), time.Now()
		outlet := outbox.Outlet("b")
		for ; outlet(frame(1, 1000), time.Time{}); time.Sleep(time.Millisecond) {
			if time.Since(began) > 2*sendqueue.MaxWait {
				t.Fatalf("still taking frames with %d bytes queued", a.Links()[0].Queued)
			}
			outbox.Post(nil).Flush()
		}
		if took := time.Since(began); took < sendqueue.MaxWait {
			t.Errorf("refused a frame after only %v", took)
		}
	})
}

func TestForwardingSmallFramesAllocatesNothing(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, _ := n.pair()
		outbox, f := NewOutbox(a.Manager), frame(1, 70)
		outlet := outbox.Outlet("b")
		if allocations := testing.AllocsPerRun(100, func() {
			for range 10 {
				outlet(f, time.Time{})
			}
			outbox.Post(make(Posted, 0, 4))
		}); allocations > 0 {
			t.Errorf("%v allocations for each batch", allocations)
		}
	})
}

// Three groups come at once, as after a pause. The line needs a second for each.
func TestBacklogThatIsTooOldIsNotSent(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		n.locked(func() { n.perByte = time.Microsecond })
		outlet, began := a.outbox.Outlet("b"), time.Now()
		const stale, fading, fresh, frames = 1, 2, 3, 50
		for tag, left := range []time.Duration{stale: -time.Second, fading: 300 * time.Millisecond, fresh: 2 * time.Second} {
			for i := 0; i < frames && left != 0; i++ {
				outlet(wire.Frame{ID: 1, Tag: wire.Tag(tag), Data: media.AppendFrame(nil, int64(i), make([]byte, 20_000))}, began.Add(left))
			}
		}
		a.outbox.Post(nil).Flush()
		time.Sleep(2 * time.Second)
		outlet(wire.Frame{ID: 1, Tag: fading, Data: frame(1, 10).Data}, began.Add(300*time.Millisecond)) // alone, it would skip the queue
		a.outbox.Post(nil).Flush()
		time.Sleep(time.Second)

		got, _ := b.received()
		count := map[wire.Tag]int{}
		for _, m := range got {
			f := m.(wire.Frame)
			if index, _, _ := f.Data.Split(); int(index) != count[f.Tag] {
				t.Fatalf("frame %d of group %d came after %d of its frames", index, f.Tag, count[f.Tag])
			}
			count[f.Tag]++
		}
		if count[stale] != 0 || count[fading] == 0 || count[fading] > frames/2 || count[fresh] != frames {
			t.Errorf("frames received, by group: %v", count)
		}
	})
}

func TestOutboxKeepsNoFrameOfALinkThatHasGone(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		n.mute(true, a, b)
		var last weak.Pointer[byte]
		for range 100 {
			f := frame(1, 100_000)
			last = weak.Make(&f.Data[0])
			a.post("b", f)
		}
		b.Close()
		time.Sleep(time.Minute)
		a.post("b") // an empty batch, as at any tick
		if runtime.GC(); last.Value() != nil {
			t.Error("what was queued for the peer is still held")
		}
	})
}
