package ingress_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Each group has a stream and a reader of its own, so those that a source sends again
// when it reconnects may reach the ingress in any order.
func TestOpeningGroupsThatOvertakeEachOtherAreOnTime(t *testing.T) {
	for _, begun := range []int{1, 2, 10} {
		for ahead := 1; ahead <= begun; ahead++ {
			b := newBench(t)
			rest := func(n int, step time.Duration) {
				for range n {
					b.wait(step)
					b.source.Frame(b.now, "video", 11, media.AppendFrame(nil, interval.Milliseconds(), []byte("frame")))
				}
			}
			b.send(11, 11*period, ahead, 0)
			b.send(10, 10*period, frames, 0)
			b.source.End(b.now, "video", 10)
			rest(begun-ahead, 0)
			rest(frames-begun, interval)
			b.source.End(b.now, "video", 11)
			b.wait(interval)
			if age := b.play(12, 15); (age - period).Abs() > 2*interval {
				t.Errorf("with %d of %d frames ahead, later groups end at an age of %v", ahead, begun, age)
			}
		}
	}
}

func TestOpeningBurstMayBeReadInAnyOrder(t *testing.T) {
	for seed := range uint64(300) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 1))
		groups, layers := 1+random.IntN(8), 1+random.IntN(2) // layers share a timestamp
		sent := make([]int, groups)
		for range groups * frames * layers {
			i := random.IntN(groups)
			for sent[i] == frames*layers {
				i = (i + 1) % groups
			}
			seq, delta := media.Seq(20-groups+i), time.Duration(0)
			if sent[i] == 0 {
				b.source.Begin(b.now, "video", seq)
				delta = time.Duration(seq) * period
			} else if sent[i]%layers == 0 {
				delta = interval
			}
			b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, delta.Milliseconds(), []byte("frame")))
			if sent[i]++; sent[i] == frames*layers {
				b.source.End(b.now, "video", seq)
			}
		}
		b.wait(interval)
		for i := range groups {
			b.wantAge(b.now.Sub(b.hold.Copy(media.Seq(19-i)).Born), time.Duration(i+1)*period)
		}
		b.wantAge(b.play(20, 24), period)
	}
}

func TestRestingSourceWhoseFirstGroupsOvertakeEachOtherIsOnTime(t *testing.T) {
	const sent, backlog = 12, 6
	for seed := range uint64(100) {
		b := newBench(t)
		for _, i := range rand.New(rand.NewPCG(seed, 1)).Perm(backlog) {
			b.send(media.Seq(10+i), time.Duration(10+i)*period, sent, 0)
			b.source.End(b.now, "video", media.Seq(10+i))
		}
		for seq := media.Seq(10 + backlog); seq < 24; seq++ {
			for range frames - sent {
				b.wait(interval)
			}
			b.send(seq, time.Duration(seq)*period, sent, interval)
			b.source.End(b.now, "video", seq)
			if age := b.now.Sub(b.hold.Copy(seq).Born); (age - sent*interval).Abs() > 2*interval {
				t.Fatalf("seed %d: group %d ends at an age of %v", seed, seq, age)
			}
		}
	}
}
