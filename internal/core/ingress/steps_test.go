package ingress_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

var steppers = map[string]func(made time.Duration) time.Duration{
	"run on":     func(made time.Duration) time.Duration { return made },
	"wrap":       func(made time.Duration) time.Duration { return made % (15 * time.Second) },
	"start over": func(made time.Duration) time.Duration { return made % period },
	"jump": func(made time.Duration) time.Duration {
		return made + time.Duration(int64(made/(13*time.Second)))*5*time.Second
	},
}

// playSteps sends each group's frames when sentAt says, and returns by how much each group was dated early.
// Groups that are sent at one instant are read in a random order, if random is not nil.
func playSteps(t *testing.T, groups int, stamp, sentAt func(time.Duration) time.Duration, random *rand.Rand) (early []time.Duration) {
	b := newBench(t)
	b.source.Info("video", media.Info{Timescale: 1e6})
	// A stream's reader takes some frames at each turn.
	start, rank := b.now, make([]int, groups*frames)
	for i := 0; random != nil && i < len(rank); i++ {
		if rank[i] = random.IntN(100); i%frames > 0 {
			rank[i] = rank[i-1] + rank[i]*(random.IntN(20)/19)
		}
	}
	var all []time.Duration
	for i := range groups * frames {
		all = append(all, time.Duration(i)*interval)
	}
	slices.SortStableFunc(all, func(x, y time.Duration) int {
		if d := sentAt(x) - sentAt(y); d != 0 {
			return int(d)
		}
		return rank[x/interval] - rank[y/interval]
	})
	early = make([]time.Duration, groups)
	for _, made := range all {
		for at := start.Add(sentAt(made)); b.now.Before(at); {
			b.wait(min(at.Sub(b.now), 10*time.Millisecond))
		}
		seq, delta := media.Seq(100+made/period), stamp(made)
		if made%period == 0 {
			b.source.Begin(b.now, "video", seq)
		} else {
			delta -= stamp(made - interval)
		}
		b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, delta.Microseconds(), []byte("frame")))
		if (made+interval)%period == 0 {
			b.source.End(b.now, "video", seq)
			if g := b.hold.Copy(seq); g != nil && g.Whole {
				early[made/period] = start.Add(made - made%period).Sub(g.Born)
			}
		}
	}
	return early
}

func TestAStepInTimestampsWithinABacklogLeavesLaterGroupsOnTime(t *testing.T) {
	for name, stamp := range steppers {
		for _, overtaking := range []bool{false, true} {
			failed := 0
			for run := range runs(200) {
				random := rand.New(rand.NewPCG(run, 2))
				stall := 10*time.Second + time.Duration(random.Int64N(int64(20*time.Second)))
				until := stall + 7*time.Second
				if !overtaking {
					random = nil
				}
				early := playSteps(t, 24, stamp, func(made time.Duration) time.Duration {
					if made > stall && made < until {
						return until
					}
					return made
				}, random)
				if slices.Min(early) < -100*time.Millisecond || slices.Max(early[until/period+1:]) > 300*time.Millisecond {
					if failed++; failed == 1 {
						t.Errorf("timestamps %s, overtaking %v, stall at %v: groups are dated early by %v", name, overtaking, stall, early)
					}
				}
			}
			t.Logf("%s, overtaking %v: %d of 200", name, overtaking, failed)
		}
	}
}

func TestALateSourceWhoseTimestampsStepIsLiveAgainAfterKeepingPace(t *testing.T) {
	for name, stamp := range steppers {
		early := playSteps(t, 20, stamp, func(made time.Duration) time.Duration {
			if made > 9*time.Second {
				return made + 5*time.Second
			}
			return made
		}, nil)
		if early[12].Abs() > 300*time.Millisecond || slices.Max(early[16:]) > -4700*time.Millisecond {
			t.Errorf("timestamps %s: groups are dated early by %v", name, early)
		}
	}
}

func TestHalfTheFramesInTheSameTimeIsNoShortGroup(t *testing.T) {
	b := newBench(t)
	b.source.Info("video", media.Info{Timescale: 1e6})
	for seq := range media.Seq(14) {
		n := frames >> (seq / 8)
		step, delta := period/time.Duration(n), time.Duration(seq)*period
		b.source.Begin(b.now, "video", seq)
		for range n {
			b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, delta.Microseconds(), []byte("frame")))
			delta = step
			b.wait(step)
		}
		b.source.End(b.now, "video", seq)
		if b.wait(0); b.hold.Copy(seq).Short {
			t.Errorf("group %d is short", seq)
		}
	}
}

func TestALateSourceThatRestsIsLiveAgainAfterKeepingPace(t *testing.T) {
	b := newBench(t)
	b.source.Info("video", media.Info{Timescale: 1e6, Unstamped: true})
	start := b.now
	for seq := range media.Seq(18) {
		if seq == 5 {
			b.wait(5 * time.Second)
		}
		b.source.Begin(b.now, "video", seq)
		for delta, n := b.now.Sub(start), 0; n < 12; delta, n = interval, n+1 {
			b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, delta.Microseconds(), []byte("frame")))
			b.wait(interval)
		}
		b.source.End(b.now, "video", seq)
		if b.wait(period - 12*interval); seq > 15 {
			b.wantAge(b.now.Sub(b.hold.Copy(seq).Born), period)
		}
	}
}

func TestAFirstBacklogReadInAnyOrderLeavesLaterGroupsOnTime(t *testing.T) {
	for name, stamp := range steppers {
		for run := range runs(50) {
			random := rand.New(rand.NewPCG(run, 2))
			until := 5*time.Second + time.Duration(random.Int64N(int64(7*time.Second)))
			ran := time.Duration(run%2) * 10 * time.Second // before the subscription, so that the backlog holds a step
			early := playSteps(t, 12, func(made time.Duration) time.Duration { return stamp(ran + made) }, func(made time.Duration) time.Duration { return max(made, until) }, random)
			if slices.Max(early[until/period+1:]) > 300*time.Millisecond {
				t.Fatalf("timestamps %s, backlog at %v: groups are dated early by %v", name, until, early)
			}
		}
	}
}

// An edge tells a source's ingress of its lag only once the source is steady.
func TestTimestampsThatStartOverAreSteadyAsSoonAsAny(t *testing.T) {
	b := newBench(t)
	b.group(10, 0, interval)
	b.group(11, 0, interval)
	if b.wait(100 * time.Millisecond); !b.hold.Report().Steady {
		t.Fatalf("report %+v", b.hold.Report())
	}
}
