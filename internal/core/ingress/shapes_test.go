package ingress_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// A stamper gives the timestamp of frame i of group seq, which was made at one time and sent at another.
type stamper func(seq, i int, made, sent time.Duration) time.Duration

var stampers = map[string]stamper{
	"true":     func(_, _ int, made, _ time.Duration) time.Duration { return made },
	"as sent":  func(_, _ int, _, sent time.Duration) time.Duration { return sent },
	"none":     func(_, _ int, _, sent time.Duration) time.Duration { return sent },
	"all zero": func(int, int, time.Duration, time.Duration) time.Duration { return 0 },
	"from 0":   func(seq, _ int, made, _ time.Duration) time.Duration { return made - time.Duration(seq)*period },
	"a count": func(seq, i int, _, _ time.Duration) time.Duration {
		return time.Duration(seq*frames+i) * time.Millisecond
	},
	"far too fast": func(_, _ int, made, _ time.Duration) time.Duration { return made * 1000 },
	"jumping": func(_, _ int, made, _ time.Duration) time.Duration {
		return made + time.Duration(int64((made-period/20)/(9*period)))*5*time.Second
	},
	"wrong scale": func(_, _ int, made, _ time.Duration) time.Duration { return made / 1000 },
}

// shape is a source that keeps time, but for one stall after which it sends its backlog.
type shape struct {
	stamps       string
	busy         func(seq int) time.Duration // the part of the period that a group's frames take
	jitter       time.Duration
	joined       time.Duration // into the first group
	stall, until time.Duration
}

// play returns by how much each group's date was too early.
func (s shape) play(t *testing.T, random *rand.Rand, groups int) (errs []time.Duration) {
	b := newBench(t)
	b.source.Info("video", media.Info{Timescale: 1e6, Unstamped: s.stamps == "none"})
	start, sent := b.now.Add(-s.joined), s.joined
	for seq := range groups {
		number, born := media.Seq(100+seq), time.Duration(seq)*period
		var stamp time.Duration
		for i := range frames {
			made := born + s.busy(seq)*time.Duration(i)/frames
			sent = max(sent+20*time.Microsecond, made+time.Duration(random.Int64N(int64(s.jitter)+1)))
			if sent > s.stall && sent < s.until {
				sent = s.until
			}
			for b.now.Before(start.Add(sent)) {
				b.wait(min(start.Add(sent).Sub(b.now), 10*time.Millisecond))
			}
			if i == 0 {
				b.source.Begin(b.now, "video", number)
			}
			next := stampers[s.stamps](seq, i, made, sent)
			b.source.Frame(b.now, "video", number, media.AppendFrame(nil, next.Microseconds()-stamp.Microseconds(), []byte("frame")))
			stamp = next
		}
		b.source.End(b.now, "video", number)
		errs = append(errs, 0)
		if g := b.hold.Copy(number); g != nil && g.Whole {
			errs[seq] = start.Add(born).Sub(g.Born)
		}
	}
	return errs
}

// sendsAhead reports whether such a source arrives just as one that holds each group back until it is over.
func sendsAhead(stamps, fill string) bool {
	switch stamps {
	case "none", "all zero", "a count", "wrong scale":
		return fill == "none" || strings.HasSuffix(fill, "little")
	case "from 0", "far too fast":
		return fill == "none"
	}
	return false
}

func TestSourcesAreDatedRightWhateverTheirFramesAndTimestamps(t *testing.T) {
	share := func(percent int) func(int) time.Duration {
		return func(int) time.Duration { return period * time.Duration(percent) / 100 }
	}
	fills := map[string]func(int) time.Duration{
		"all": share(100), "most": share(80), "half": share(50), "little": share(15), "none": share(0),
		"all, then little": func(seq int) time.Duration { return share(100 - 85*min(seq/8, 1))(seq) },
		"any":              func(seq int) time.Duration { return share(10 + seq*37%90)(seq) },
	}
	for stamps := range stampers {
		if hasMediaTime(t) && (stamps == "as sent" || stamps == "none") {
			continue // that would be false
		}
		for fill, busy := range fills {
			t.Run(fmt.Sprintf("timestamps %s, frames fill %s", stamps, fill), func(t *testing.T) {
				ahead := sendsAhead(stamps, fill)
				if ahead {
					knownbug.Always(t, `groups of the backlog are dated up to a period early`)
				}
				random, charged := rand.New(rand.NewPCG(1, 2)), 0
				for run := range 20 {
					s := shape{stamps: stamps, busy: busy, jitter: time.Duration(run%4) * 5 * time.Millisecond, joined: period * time.Duration(run) / 20}
					s.stall = 40*time.Second + time.Duration(random.Int64N(int64(period)))
					s.until = s.stall + 9*time.Second
					errs := s.play(t, random, 40)
					for seq, err := range errs {
						born := time.Duration(seq) * period
						switch {
						case seq == 0 || err >= -100*time.Millisecond && err <= 300*time.Millisecond:
						case ahead && born > s.stall-s.jitter && born < s.until && err > 0 && err <= period+300*time.Millisecond:
							charged++
						default:
							t.Fatalf("run %d: group %d is dated %v early", run, seq, err)
						}
					}
				}
				if charged > 0 {
					t.Errorf("%d groups of the backlog are dated up to a period early", charged)
				}
			})
		}
	}
}

func TestHalfSpeedIsToldFromHalfTheFrameRateByEvenTimestamps(t *testing.T) {
	for _, asSent := range []bool{false, true} {
		b := newBench(t)
		b.source.Info("video", media.Info{Timescale: 1e6})
		start, random := b.now, rand.New(rand.NewPCG(1, 2))
		// Groups 8 to 11 take twice as long. The slow source then catches up.
		for seq := range 20 {
			number, born, step := media.Seq(100+seq), b.now, interval
			if seq >= 8 && (seq < 12 || !asSent) {
				step *= 2
			}
			if asSent {
				born = start.Add(time.Duration(seq) * period)
			}
			b.source.Begin(b.now, "video", number)
			var last time.Duration
			for i := range frames {
				stamp := b.now.Sub(start)
				if asSent {
					stamp += time.Duration(random.Int64N(int64(time.Millisecond / 2)))
				}
				b.source.Frame(b.now, "video", number, media.AppendFrame(nil, stamp.Microseconds()-last.Microseconds(), []byte("frame")))
				if last = stamp; seq < 12 || !asSent || !b.now.After(born.Add(time.Duration(i)*interval)) {
					b.wait(step)
				}
			}
			b.source.End(b.now, "video", number)
			b.wait(0)
			b.wantAge(b.now.Sub(b.hold.Copy(number).Born), b.now.Sub(born))
		}
	}
}

func TestARestingSourceIsOnTimeAfterABacklogThatCameBeforeItsPeriodWasKnown(t *testing.T) {
	for until := 6 * time.Second; until < 8*time.Second; until += 100 * time.Millisecond {
		s := shape{stamps: "none", busy: func(int) time.Duration { return period / 4 }, stall: 400 * time.Millisecond, until: until}
		rest := int((until - period/4 + period - 1) / period) // the first group that a whole rest follows
		for seq, err := range s.play(t, rand.New(rand.NewPCG(1, 2)), 8) {
			if seq > rest && err.Abs() > 300*time.Millisecond {
				t.Errorf("after a stall until %v, group %d is dated %v early", until, seq, err)
			}
		}
	}
}
