package link

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// narrowPair returns two relays whose connections share a line with room for 1.33 copies of a feed that plays.
// The first has sent enough to know that, and the second has asked for feed 2 as a spare.
func (n *network) narrowPair(size int) (a, b *relay) {
	a, b = n.pair()
	n.locked(func() { n.perByte = narrowByte })
	time.Sleep(5 * time.Second)
	playFrames(a, size, 4*time.Second)
	b.post("a", wire.Update{ID: 2, Want: wire.Want{Carry: true, Spare: true}})
	time.Sleep(2 * oneWay)
	b.received()
	return a, b
}

// playFrames is play with frames of any size, and returns when each was sent.
func playFrames(from *relay, size int, d time.Duration) (sent []time.Time) {
	gap := frameGap * time.Duration(size) / frameSize
	for range d / gap {
		sent = append(sent, time.Now())
		from.post("b", frame(1, size))
		time.Sleep(gap)
	}
	return sent
}

// arrivals returns when each feed's frames came.
func (r *relay) arrivals() map[wire.FeedID][]time.Time {
	times := map[wire.FeedID][]time.Time{}
	got, at := r.received()
	for i, m := range got {
		if f, ok := m.(wire.Frame); ok {
			times[f.ID] = append(times[f.ID], at[i])
		}
	}
	return times
}

func TestASpareFeedTakesOnlyTheRoomThatIsLeft(t *testing.T) {
	for name, size := range map[string]struct{ primary, spare int }{
		"on one lane": {frameSize, frameSize}, "on two": {2 * frameSize, 2 * frameSize}, "large frames": {frameSize, 20 * frameSize},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				const spareBytes = 60 * frameSize // the link has room for 83 such frames in 10 s
				a, b := n.narrowPair(size.primary)
				for range spareBytes / size.spare {
					a.post("b", frame(2, size.spare))
				}
				sent := playFrames(a, size.primary, 10*time.Second)
				time.Sleep(100 * time.Millisecond)
				got := b.arrivals()
				if len(got[1]) != len(sent) || len(got[2]) != spareBytes/size.spare {
					t.Fatalf("%d of %d primary frames came, and %d spare ones", len(got[1]), len(sent), len(got[2]))
				}
				for i, at := range got[1] {
					if wait := at.Sub(sent[i]) - oneWay - time.Duration(size.primary)*narrowByte; wait > 350*time.Millisecond {
						t.Fatalf("primary frame %d waited %v", i, wait)
					}
				}
			})
		})
	}
}

func TestASpareFeedHasAnIdleLinkToItself(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.narrowPair(frameSize)
		due := time.Now().Add(oneWay + 60*frameSize*narrowByte*110/100)
		for range 60 {
			a.post("b", frame(2, frameSize))
		}
		time.Sleep(5 * time.Second)
		if got := b.arrivals()[2]; len(got) != 60 || got[59].After(due) {
			t.Errorf("%d frames came, the last %v later than the line allows", len(got), got[len(got)-1].Sub(due))
		}
	})
}

func TestTwoFeedsChangePlacesWithAllThatTheyHaveWaiting(t *testing.T) {
	for _, size := range []int{frameSize, 2 * frameSize, 20 * frameSize} {
		simulate(t, func(t *testing.T, n *network) {
			a, b := n.narrowPair(frameSize)
			frames := 100 * frameSize / size
			for range frames {
				a.post("b", frame(1, size), frame(2, size))
			}
			time.Sleep(200 * time.Millisecond)
			b.post("a", wire.Update{ID: 1, Want: wire.Want{Carry: true, Spare: true}}, wire.Update{ID: 2, Want: wire.Want{Carry: true}})
			due := time.Now().Add(time.Duration(100*frameSize+2*size)*narrowByte + 500*time.Millisecond)
			time.Sleep(10 * time.Second)
			got := b.arrivals()
			if len(got[1]) != frames || len(got[2]) != frames || got[2][frames-1].After(due) {
				t.Errorf("of %d frames of %d bytes, %d and %d came, the new primary's last %v late", frames, size, len(got[1]), len(got[2]), got[2][len(got[2])-1].Sub(due))
			}
			b.expect()
		})
	}
}

func TestASpareFeedThatGetsNoRoomKeepsItsFreshFramesAndItsReports(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.narrowPair(frameSize)
		send := a.outbox.Outlet("b")
		a.post("b", slices.Repeat([]wire.Message{frame(1, frameSize)}, 300)...) // for 9 s
		const frames, budget = 40, 2 * time.Second
		for i := range frames {
			a.post("b", wire.Progress{ID: 2, Report: wire.Report{Head: media.Seq(i)}})
			a.sending.Lock()
			if !send(frame(2, frameSize), time.Now().Add(budget)) {
				t.Fatalf("frame %d was refused", i)
			}
			a.outbox.Post(nil).Flush()
			a.sending.Unlock()
			time.Sleep(200 * time.Millisecond)
		}
		early, _ := b.received()
		if !slices.ContainsFunc(early, func(m wire.Message) bool { _, ok := m.(wire.Progress); return ok }) {
			t.Error("no report came while the link was full")
		}
		time.Sleep(3 * time.Second)
		if got := len(b.arrivals()[2]); got == 0 || got > 10 {
			t.Errorf("%d spare frames came", got)
		}
	})
}
