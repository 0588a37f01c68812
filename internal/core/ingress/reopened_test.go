package ingress_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// stalledOpening has a source whose timestamps tell no time open with its last group, stay silent, and send its backlog,
// which a busy relay reads in fits and in any order. It returns the ages at which the live groups after that end.
func stalledOpening(t *testing.T, seed uint64, unstamped bool, heldUp time.Duration) (ages []time.Duration) {
	const backlog = 5
	b, d := newBench(t), dice{rand.New(rand.NewPCG(seed, 1))}
	b.source.Info("video", media.Info{Timescale: 1e6, Unstamped: unstamped})
	start, sent := b.now, map[media.Seq]int{}
	last := map[media.Seq]int64{}
	frame := func(seq media.Seq) {
		if sent[seq] == 0 {
			b.source.Begin(b.now, "video", seq)
		}
		var stamp int64
		if unstamped {
			stamp = b.now.Sub(start).Microseconds()
		} else if b.mediaTime {
			stamp = (time.Duration(seq)*period + time.Duration(sent[seq])*interval).Microseconds()
		}
		b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, stamp-last[seq], []byte("frame")))
		if last[seq], sent[seq] = stamp, sent[seq]+1; sent[seq] == frames {
			b.source.End(b.now, "video", seq)
		}
	}
	until := func(at time.Time) {
		for b.now.Before(at) {
			b.wait(min(at.Sub(b.now), 10*time.Millisecond))
		}
	}
	fits, switches := d.between(0, heldUp), 2+d.IntN(2*frames)
	read := func(seq media.Seq) {
		if frame(seq); d.oneIn(frames) {
			until(b.now.Add(d.between(0, fits+1)))
		}
		b.wait(20 * time.Microsecond)
	}
	for range frames {
		read(10)
	}
	resumes := b.now.Add(5500 * time.Millisecond)
	until(resumes)
	live, begun := media.Seq(11+backlog), 1+d.IntN(6)
	due := func(seq media.Seq, i int) time.Time {
		return resumes.Add(time.Duration(seq-live)*period + time.Duration(i+1-begun)*interval)
	}
	for seq, left := media.Seq(11), backlog*frames; left > 0; {
		switch {
		case d.oneIn(switches) || sent[seq] == frames:
			seq = 11 + media.Seq(d.IntN(backlog+1))
		case seq < live:
			read(seq)
			left--
		case !due(seq, sent[seq]).After(b.now):
			read(seq)
		}
	}
	for seq := live; seq < live+8; seq++ {
		for sent[seq] < frames {
			until(due(seq, sent[seq]).Add(d.between(0, 2*time.Millisecond)))
			frame(seq)
		}
		b.wait(0)
		if g := b.hold.Copy(seq); g != nil && g.Whole {
			ages = append(ages, b.now.Sub(g.Born).Round(time.Millisecond))
		} else {
			ages = append(ages, time.Hour)
		}
	}
	return ages
}

func wantOnTimeAfterAStalledOpening(t *testing.T, unstamped bool, heldUp time.Duration) {
	for seed := *firstSeed; seed < *firstSeed+runs(*seeds); seed++ {
		if ages := stalledOpening(t, seed, unstamped, heldUp); slices.Max(ages) > period+100*time.Millisecond {
			t.Errorf("seed %d: groups end at the ages of %v", seed, ages)
		}
	}
}

func TestLiveGroupsAreOnTimeAfterTheBacklogOfAStalledOpening(t *testing.T) {
	for _, unstamped := range []bool{false, true} {
		t.Run(fmt.Sprint("unstamped=", unstamped), func(t *testing.T) { wantOnTimeAfterAStalledOpening(t, unstamped, 30*time.Millisecond) })
	}
	t.Run("at a relay that is held up for longer", func(t *testing.T) {
		knownbug.Sometimes(t, `groups end at the ages of`)
		for _, unstamped := range []bool{false, true} {
			wantOnTimeAfterAStalledOpening(t, unstamped, 60*time.Millisecond)
		}
	})
}

// The source makes a whole group every 2 s, without timestamps, and has sent only one when it stalls.
func TestABacklogOfWholeGroupsIsNotFreshThoughNoPaceIsKnown(t *testing.T) {
	for _, apart := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond} {
		b := newBench(t)
		b.source.Info("video", media.Info{Timescale: 1000, Unstamped: true})
		start := b.now
		send := func(seq media.Seq, rest time.Duration) {
			b.source.Begin(b.now, "video", seq)
			for i := range frames {
				b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, b.now.Sub(start).Milliseconds()*int64(1-min(i, 1)), []byte("frame")))
			}
			for b.source.End(b.now, "video", seq); rest > 0; rest -= 10 * time.Millisecond {
				b.wait(10 * time.Millisecond)
			}
		}
		send(10, 8*time.Second)
		for seq := range media.Seq(3) {
			send(11+seq, apart)
		}
		send(14, period)
		for seq := media.Seq(11); seq < 13; seq++ {
			if g := b.hold.Copy(seq); g != nil && g.Whole && g.Born.Sub(start) > 6*time.Second {
				t.Errorf("with %v between groups, group %d is dated at %v", apart, seq, g.Born.Sub(start))
			}
		}
		if send(15, period); b.hold.Copy(15) == nil || !b.hold.Copy(15).Whole {
			t.Errorf("with %v between groups, the next live one is lost", apart)
		}
	}
}
