package ingress_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	period   = 2 * time.Second
	frames   = 50
	interval = period / frames
)

// bench is one ingress with one wanted track, in virtual time.
type bench struct {
	t         *testing.T
	now       time.Time
	table     *ingress.Table
	feeds     *feed.Table
	hold      feed.Hold
	source    *ingress.Source
	pulls     int
	replaced  int
	mediaTime bool // see TestWithMediaTime
}

func (b *bench) Pull(string)                     { b.pulls++ }
func (b *bench) Release(string)                  {}
func (b *bench) Replaced()                       { b.replaced++ }
func (b *bench) Content(string) contract.Content { return contract.Content{MediaTime: b.mediaTime} }
func (b *bench) Unclocked(string, lineup.Timing) {}
func (b *bench) Changed()                        {}
func (b *bench) Heard(time.Time)                 {}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, now: time.Unix(1000, 0), mediaTime: hasMediaTime(t)}
	b.table = ingress.NewTable(ingress.Config{
		Finish: func(time.Time, string, string) {}, Lost: func(string) bool { return false },
		Name:     "a",
		Publish:  func(time.Time, string, string, uint32, uint64) {},
		Withdraw: func(time.Time, string, string) {},
	})
	b.feeds = feed.NewTable(feed.Config{Name: "a", Open: b.table.Open, Close: b.table.Close})
	b.hold = b.carry("video")
	b.connect()
	return b
}

func (b *bench) carry(track string) feed.Hold {
	hold := b.feeds.Hold(feed.Track{Channel: "news", Source: "main", Name: track}, []string{"a"}, b)
	hold.Want(b.now, wire.Want{Carry: true, Keep: media.MaxBudget}, 1)
	b.feeds.Flush(b.now)
	return hold
}

func (b *bench) connect() {
	var err error
	if b.source, err = b.table.Attach(b.now, "news", "main", 0, b); err != nil {
		b.t.Fatal(err)
	}
	if hasPeriod(b.t) {
		b.source.Declare("video", media.Declaration{Period: period})
	}
	b.source.Info("video", media.Info{Timescale: 1000})
}

func (b *bench) wait(d time.Duration) {
	b.now = b.now.Add(d)
	b.table.Tick(b.now)
}

// send sends n frames of a group, whose first is stamped at, one every step.
func (b *bench) send(seq media.Seq, at time.Duration, n int, step time.Duration) {
	b.source.Begin(b.now, "video", seq)
	delta := at
	for range n {
		b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, delta.Milliseconds(), []byte("frame")))
		delta = interval
		b.wait(step)
	}
}

// group sends a whole group, and returns its age when it ends.
func (b *bench) group(seq media.Seq, at, step time.Duration) time.Duration {
	b.send(seq, at, frames, step)
	b.source.End(b.now, "video", seq)
	b.wait(0)
	return b.now.Sub(b.hold.Copy(seq).Born)
}

// play sends groups from..to-1 in real time, stamped by their numbers.
func (b *bench) play(from, to media.Seq) (age time.Duration) {
	for seq := from; seq < to; seq++ {
		age = b.group(seq, time.Duration(seq)*period, interval)
	}
	return age
}

func (b *bench) wantAge(got, want time.Duration) {
	b.t.Helper()
	if (got - want).Abs() > 300*time.Millisecond {
		b.t.Fatalf("age %v, want about %v", got, want)
	}
}

func TestBacklogIsOldHoweverFastItArrives(t *testing.T) {
	b := newBench(t)
	b.wantAge(b.play(10, 14), period)
	b.wait(10 * time.Second)
	b.wantAge(b.group(14, 14*period, 0), 10*time.Second)
}

func TestNumbersExposeABacklogStampedAsItIsSent(t *testing.T) {
	b := newBench(t)
	b.play(10, 14)
	b.wait(10 * time.Second)
	b.wantAge(b.group(14, 19*period, 0), 10*time.Second)
}

func TestAgeOutlivesAReconnect(t *testing.T) {
	b := newBench(t)
	b.play(10, 14)
	b.source.Leave(b.now, false)
	b.wait(8 * time.Second)
	b.connect()
	b.wantAge(b.group(14, 0, interval), 10*time.Second)
}

func TestLateSourceIsLiveAgainAfterKeepingPace(t *testing.T) {
	b := newBench(t)
	b.play(10, 14)
	b.wait(10 * time.Second)
	b.wantAge(b.play(14, 23), 12*time.Second)
	b.wantAge(b.play(23, 26), period)
}

func TestHalfSpeedSourceNeverBecomesLive(t *testing.T) {
	b := newBench(t)
	b.play(10, 14)
	var age time.Duration
	for seq := media.Seq(14); seq < 26; seq++ {
		age = b.group(seq, time.Duration(seq)*period, 2*interval)
	}
	b.wantAge(age, 26*time.Second)
}

func TestTimestampsThatLoopCostNothing(t *testing.T) {
	b := newBench(t)
	b.play(100, 104)
	b.wantAge(b.group(104, 0, interval), period)
	b.wantAge(b.group(105, period, interval), period)
}

func TestOpeningBurstIsDatedByItsNewestGroup(t *testing.T) {
	b := newBench(t)
	for seq := media.Seq(10); seq < 14; seq++ {
		b.send(seq, time.Duration(seq)*period, frames, 0)
		b.source.End(b.now, "video", seq)
	}
	if b.hold.Copy(10).Whole {
		t.Fatal("the oldest group was finished before its age was known")
	}
	b.wait(50 * time.Millisecond)
	b.wantAge(b.now.Sub(b.hold.Copy(10).Born), 4*period)
}

// sendStamped sends n frames, each stamped with the time at which it is sent.
func (b *bench) sendStamped(seq media.Seq, last *int64, n int, step time.Duration) {
	for range n {
		stamp := b.now.UnixMilli()
		b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, stamp-*last, []byte("frame")))
		*last = stamp
		b.wait(step)
	}
}

func TestFirstGroupStampedAsSentIsDatedByItsLaterFrames(t *testing.T) {
	b := newBench(t)
	b.source.Begin(b.now, "video", 10)
	var last int64
	b.sendStamped(10, &last, 30, 0)
	b.sendStamped(10, &last, 20, interval)
	b.source.End(b.now, "video", 10)
	b.wantAge(b.now.Sub(b.hold.Copy(10).Born), period)
}

func TestABacklogStampedAsSentTeachesNoPeriod(t *testing.T) {
	b := newBench(t)
	for seq := media.Seq(9); seq < 14; seq++ {
		step := time.Millisecond
		if seq == 9 {
			step = interval
		}
		b.source.Begin(b.now, "video", seq)
		b.sendStamped(seq, new(int64), frames, step)
		b.source.End(b.now, "video", seq)
	}
	if b.wait(time.Second); b.hold.Report().Period != period {
		t.Fatalf("groups last %v", b.hold.Report().Period)
	}
}

func TestUnevenSourceIsOnTimeAgainAfterItsBacklog(t *testing.T) {
	b := newBench(t)
	seq := media.Seq(10)
	play := func(groups int, step time.Duration) (age time.Duration) {
		for range groups {
			b.source.Begin(b.now, "video", seq)
			b.sendStamped(seq, new(int64), frames, step+step/100*time.Duration(int(seq%3)-1)*2)
			b.source.End(b.now, "video", seq)
			age, seq = b.now.Sub(b.hold.Copy(seq).Born), seq+1
		}
		return age
	}
	play(9, interval)
	b.wait(12*period + period/2)
	play(12, 0)
	// The backlog ends halfway through a group.
	var last int64
	b.source.Begin(b.now, "video", seq)
	b.sendStamped(seq, &last, frames/2, 0)
	b.sendStamped(seq, &last, frames/2, interval)
	b.source.End(b.now, "video", seq)
	b.wantAge(b.now.Sub(b.hold.Copy(seq).Born), period)
	seq++
	b.wantAge(play(3, interval), period)
}

func TestSoundTellsABacklogFromAMute(t *testing.T) {
	const step = 20 * time.Millisecond
	for pace, want := range map[time.Duration]time.Duration{0: 9 * time.Second, step: 0} {
		b := newBench(t)
		play := func(from, to media.Seq, pace time.Duration) {
			for seq := from; seq < to; seq++ {
				b.source.Begin(b.now, "video", seq)
				b.sendStamped(seq, new(int64), 1, pace)
				b.source.End(b.now, "video", seq)
			}
		}
		play(0, 100, step)
		b.wait(10 * time.Second)
		play(100, 150, pace)
		b.wantAge(b.now.Sub(b.hold.Copy(149).Born), want)
	}
}

func TestSoundThatIsOvertakenByAWholeBacklogKeepsItsAge(t *testing.T) {
	const step = 20 * time.Millisecond
	b := newBench(t)
	play := func(seq media.Seq, pace time.Duration) {
		b.source.Begin(b.now, "video", seq)
		b.sendStamped(seq, new(int64), 1, pace)
		b.source.End(b.now, "video", seq)
	}
	for seq := range media.Seq(100) {
		play(seq, step)
	}
	b.wait(10 * time.Second)
	b.source.Begin(b.now, "video", 100)
	play(590, 0)
	play(100, 0)
	b.wantAge(b.now.Sub(b.hold.Copy(100).Born), 10*time.Second)
}

func TestReplacedSourceCannotFinishItsGroup(t *testing.T) {
	b := newBench(t)
	b.play(10, 12)
	b.send(12, 12*period, 20, interval)
	old, half := b.source, b.hold.Copy(12)
	b.connect()
	old.End(b.now, "video", 12)
	if !half.Dead || b.replaced != 1 {
		t.Fatalf("dead %v, replaced %d times", half.Dead, b.replaced)
	}
	b.group(12, 12*period, interval)
	if g := b.hold.Copy(12); !g.Whole || len(g.Frames) != frames || g.Life == half.Life {
		t.Fatalf("the new life's copy is whole %v, with %d frames", g.Whole, len(g.Frames))
	}
}

type yielding struct{ *bench }

func (yielding) Yields() bool { return true }

func TestASourceThatYieldsReplacesOnlyOneThatHasStopped(t *testing.T) {
	b := newBench(t)
	b.play(10, 14)
	if _, err := b.table.Attach(b.now, "news", "main", 0, yielding{b}); !errors.Is(err, contract.ErrNameInUse) || b.replaced != 0 {
		t.Fatalf("beside one that is sending it gets %v, and replaces %d", err, b.replaced)
	}
	b.wait(2 * time.Second)
	if _, err := b.table.Attach(b.now, "news", "main", 0, yielding{b}); err != nil || b.replaced != 1 {
		t.Fatalf("beside one that has stopped it gets %v, and replaces %d", err, b.replaced)
	}
}

func TestGroupFinishedEarlyIsMarkedShort(t *testing.T) {
	b := newBench(t)
	b.play(10, 14)
	b.send(14, 14*period, frames-1, interval)
	b.source.End(b.now, "video", 14)
	b.wait(2 * interval) // for a next group that does not come
	if b.hold.Copy(13).Short || !b.hold.Copy(14).Short {
		t.Fatal("only the last group is short")
	}
}

func TestRestartedNumbersAreANewLife(t *testing.T) {
	b := newBench(t)
	b.play(500, 504)
	before := b.hold.Report().Life
	b.send(0, 0, frames, interval)
	b.wantAge(b.play(1, 3), period)
	if r := b.hold.Report(); r.Life == before || r.Head != 2 {
		t.Fatalf("report %+v after life %d", r, before)
	}
}

func TestRefusedTrackIsAskedForAgain(t *testing.T) {
	b := newBench(t)
	b.source.TrackOver(b.now, "video", false)
	b.wait(1100 * time.Millisecond)
	if state := b.hold.Report().State; b.pulls != 2 || state != wire.Away {
		t.Fatalf("%d pulls, state %d", b.pulls, state)
	}
	b.play(10, 11)
	if state := b.hold.Report().State; state != wire.Live {
		t.Fatalf("state %d", state)
	}
}

func TestSourcesOfOneChannelAreLimited(t *testing.T) {
	b := newBench(t)
	var err error
	for i := 0; err == nil && i <= ingress.MaxSourcesPerChannel; i++ {
		_, err = b.table.Attach(b.now, "news", fmt.Sprint("spare", i), 0, b)
	}
	if !errors.Is(err, ingress.ErrTooMany) || b.table.Len() != ingress.MaxSourcesPerChannel {
		t.Fatalf("%d sources, error %v", b.table.Len(), err)
	}
	b.connect() // a reconnect is not a newcomer
}

func TestAFrameFewerIsShortOnlyIfOneIsMissing(t *testing.T) {
	next := func(at time.Duration) func(*bench) { return func(b *bench) { b.send(15, at, 1, 0) } }
	for name, c := range map[string]struct {
		before, after func(*bench) // the group's end
		short         bool
	}{
		"the next follows on":       {after: next(15*period - interval)},
		"the next overtakes":        {before: next(15*period - interval)},
		"the next leaves a hole":    {after: next(15 * period), short: true},
		"the source stalls":         {after: func(b *bench) { b.wait(interval); b.wait(interval) }, short: true},
		"the source leaves cleanly": {after: func(b *bench) { b.source.Leave(b.now, true) }, short: true},
	} {
		b := newBench(t)
		b.play(10, 14)
		b.send(14, 14*period, frames-1, interval)
		if c.before != nil {
			c.before(b)
		}
		b.source.End(b.now, "video", 14)
		if c.after != nil {
			c.after(b)
		}
		if g := b.hold.Copy(14); !g.Whole || g.Short != c.short {
			t.Errorf("%s: whole %v, short %v", name, g.Whole, g.Short)
		}
	}
}

func TestBacklogsStampedAsTheyAreSentLeaveTheCadenceAlone(t *testing.T) {
	for begins := 60 * time.Millisecond; begins < period; begins += 60 * time.Millisecond {
		b := newBench(t)
		start := b.now
		for seq := range media.Seq(24) {
			var stamp time.Duration
			for i := range frames {
				at := begins + time.Duration(seq)*period + time.Duration(i)*interval
				for _, stall := range [][2]time.Duration{{12 * time.Second, 15 * time.Second}, {24 * time.Second, 37 * time.Second}} {
					if at > stall[0] && at < stall[1] {
						at = stall[1]
					}
				}
				b.wait(start.Add(at).Sub(b.now))
				if i == 0 {
					b.source.Begin(b.now, "video", seq)
				}
				b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, (at-stamp).Milliseconds(), []byte("frame")))
				stamp = at
			}
			b.source.End(b.now, "video", seq)
			b.wait(0)
			if seq < 4 {
				continue
			}
			if got := b.hold.Report().Period; (got - period).Abs() > 2*interval {
				t.Fatalf("first group at %v: period %v after group %d, want %v", begins, got, seq, period)
			}
			b.wantAge(b.now.Sub(b.hold.Copy(seq).Born), b.now.Sub(start)-begins-time.Duration(seq)*period)
		}
	}
}
