package ingress_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
)

// playUnstamped sends a track without timestamps over a line, from some time on, and returns what the ingress made of its groups.
func playUnstamped(t *testing.T, d dice, track string, groups [][]sample, l line, from time.Duration) []dated {
	b := newBench(t)
	p := &performance{bench: b, start: b.now, holds: map[string]feed.Hold{"video": b.hold, "sound": b.carry("sound")}}
	b.source.Leave(b.now, false)
	p.waitUntil(from)
	p.connect()
	p.source.Info(track, media.Info{Timescale: 1e6, Unstamped: !b.mediaTime})
	last := map[media.Seq]time.Duration{}
	for _, a := range l.carry(d, track, 1000, groups, from, time.Hour) {
		if p.waitUntil(a.at); a.i == 0 {
			p.source.Begin(p.now, track, a.seq)
		}
		stamp := a.at
		if b.mediaTime {
			stamp = a.group[a.i].made
		}
		p.source.Frame(p.now, track, a.seq, media.AppendFrame(nil, stamp.Microseconds()-last[a.seq].Microseconds(), nil))
		if last[a.seq] = stamp; a.i == len(a.group)-1 {
			p.source.End(p.now, track, a.seq)
			p.waiting = append(p.waiting, dated{arrival: a})
		}
	}
	return p.done
}

// wantLiveAfterAStall draws a track and a line with one outage, and fails if any group is dated over 1 s early once the backlog is through.
func wantLiveAfterAStall(t *testing.T, seed uint64) {
	t.Helper()
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	length, step := groupLength(d), frameStep(d)
	stall := d.between(length, 14*time.Second)
	l := line{
		jitter: oneOf(d, 0, 5*time.Millisecond, 40*time.Millisecond), perFrame: oneOf(d, 20*time.Microsecond, d.between(0, step/8), d.between(0, step/2)),
		outages: []outage{{stall, stall + d.between(time.Second, 12*time.Second)}},
		pick:    oneOf(d, oldestFirst, d.IntN, func(waiting int) int { return waiting - 1 }),
	}
	groups := slices.Collect(slices.Chunk(captures(step, 70*time.Second), int((length+step/2)/step)))
	done, caughtUp := playUnstamped(t, d, "video", groups[:len(groups)-1], l, d.between(0, length/2)), l.outages[0].until
	for _, g := range done {
		if !g.live() {
			caughtUp = g.at
		}
	}
	for _, g := range done {
		if g.group[0].made > caughtUp && g.older > time.Second {
			t.Fatalf("seed %d: live group %d is dated %v early", seed, g.seq, g.older)
		}
	}
}

func oldestFirst(int) int { return 0 }

func TestASourceWithoutTimestampsIsLiveOnceItHasCaughtUp(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+runs(*seeds); seed++ {
		wantLiveAfterAStall(t, seed)
	}
	for _, seed := range []uint64{184, 511, 2574, 2607} { // the newest group comes first, or the first is hurried too
		wantLiveAfterAStall(t, seed)
	}
}

// Its line carries about twice its bitrate. The first group was under way when it was asked for, and the line stalls in the second.
func TestASourceWhoseFirstGroupsAreAllHurriedIsLive(t *testing.T) {
	if !hasMediaTime(t) {
		knownbug.Always(t, `live group \d+ is dated`)
	}
	wantLiveAfterAStall(t, 1782)
}

// A frame is stamped when its size is read, and the line may stall before its payload.
func TestAStallWithinAFrameLeavesASourceWithoutTimestampsLive(t *testing.T) {
	const stall, resume = 11 * time.Second, 19 * time.Second
	b := newBench(t)
	b.source.Info("video", media.Info{Timescale: 1000, Unstamped: true})
	start, last, ended := b.now, time.Duration(0), media.Seq(10)
	for made := time.Duration(0); made < 30*time.Second; made += interval {
		seq, at := media.Seq(10+made/period), made
		if made >= stall {
			at = max(made, resume+(made-stall)/40)
		}
		if b.wait(start.Add(at).Sub(b.now)); made%period == 0 {
			b.source.Begin(b.now, "video", seq)
			last = 0
		}
		if made == stall {
			at = stall
		}
		b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, (at-last).Milliseconds(), nil))
		// A backlog's groups are read side by side, so none ends before the others have begun.
		if last = at; (made+interval)%period == 0 && (made < stall || made > resume) {
			for ; ended <= seq; ended++ {
				b.source.End(b.now, "video", ended)
			}
			b.wantAge(b.now.Sub(b.hold.Copy(seq).Born), b.now.Sub(start)-made.Truncate(period))
		}
	}
}

// Each frame is a group, and what has been made is sent every so often.
func TestSoundWithoutTimestampsThatComesInBatchesIsDatedRightly(t *testing.T) {
	for _, every := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond, 610 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, stall := range []time.Duration{0, 8 * time.Second} {
			t.Run(fmt.Sprintf("every %v/stall of %v", every, stall), func(t *testing.T) {
				groups := slices.Collect(slices.Chunk(captures(40*time.Millisecond, time.Minute), 1))
				batch(groups, every)
				l := line{jitter: 10 * time.Millisecond, perFrame: 50 * time.Microsecond, pick: oldestFirst, outages: []outage{{20 * time.Second, 20*time.Second + stall}}}
				for _, g := range playUnstamped(t, dice{rand.New(rand.NewPCG(1, 2))}, "sound", groups, l, 0) {
					afterStall := g.at-l.outages[0].until > 2*every+time.Second
					if -g.older > every+time.Second/2 || g.older > every+time.Second/2 && (g.at < l.outages[0].from || afterStall) {
						t.Fatalf("group %d, whole at %v, is dated %v early", g.seq, g.at, g.older)
					}
				}
			})
		}
	}
}
