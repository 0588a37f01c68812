package ingress_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestADeclarationThatComesAfterTheFirstGroupsIsTakenUp(t *testing.T) {
	b := newBench(t)
	for seq := range media.Seq(4) {
		b.send(seq, time.Duration(seq)*2*time.Second, 20, 100*time.Millisecond)
		if seq == 1 {
			b.source.Declare("video", media.Declaration{Period: 2 * time.Second, Whole: true})
		}
		b.source.End(b.now, "video", seq)
	}
	if r := b.hold.Report(); r.Basis != media.Declared || b.now.Sub(r.Born) > 2200*time.Millisecond {
		t.Errorf("at %v the report is %+v", b.now, r)
	}
}

func declaring(t *testing.T, d media.Declaration) *bench {
	b := newBench(t)
	b.source.Declare("video", d)
	b.source.Info("video", media.Info{Timescale: 1000})
	return b
}

func TestAFirstGroupIsAsOldAsItsSourceSays(t *testing.T) {
	b := declaring(t, media.Declaration{Period: period, Whole: true})
	b.source.Begin(b.now, "video", 10)
	b.source.Born("video", 10, b.now.Add(-9*time.Second))
	b.source.Frame(b.now, "video", 10, media.AppendFrame(nil, 0, nil))
	b.source.End(b.now, "video", 10)
	if g := b.hold.Copy(10); !g.Whole || g.Short || b.now.Sub(g.Born) != 9*time.Second {
		t.Errorf("at %v the group is %+v", b.now, g)
	}
}

func TestAFirstGroupThatLacksOneDeclaredFrameIsAborted(t *testing.T) {
	b := declaring(t, media.Declaration{Period: period, Frames: frames})
	b.send(10, 0, frames-1, interval)
	b.source.End(b.now, "video", 10)
	if !b.hold.Copy(10).Dead || b.hold.Report().Basis != media.Declared {
		t.Errorf("the group is %+v, and the report %+v", b.hold.Copy(10), b.hold.Report())
	}
}

func TestAWrongDeclarationIsReportedAndIgnored(t *testing.T) {
	for _, d := range []media.Declaration{
		{Period: period / 4}, {Period: period / 2}, {Period: period * 9 / 10}, {Period: 2 * period}, {Period: period, Frames: 60}, {Period: period, Frames: 25},
	} {
		b := declaring(t, d)
		for seq := media.Seq(10); seq < 30; seq++ {
			if age := b.play(seq, seq+1); seq > 12 || d.Period < period && seq > 10 {
				b.wantAge(age, period)
			}
		}
		guessed, contradiction := b.table.Timing("news", "main", "video")
		if r := b.hold.Report(); !guessed || contradiction == "" || r.Basis != media.Contradicted || r.Period != period || b.hold.Copy(29).Short {
			t.Errorf("%+v: %q, and the report is %+v", d, contradiction, r)
		}
	}
}

func TestAStallContradictsNothingThoughFramesAreStampedAsTheyAreSent(t *testing.T) {
	b := declaring(t, media.Declaration{Period: period, Frames: frames})
	b.play(10, 14)
	b.wait(10 * time.Second)
	b.wantAge(b.group(14, 19*period, 0), 10*time.Second)
	if r := b.hold.Report(); r.Basis != media.Declared {
		t.Errorf("the report is %+v", r)
	}
}

// A new publisher takes its own first frame for on time. Only the ingress has seen the old one keep better time.
func TestARestartedPublisherIsLateByItsNumbers(t *testing.T) {
	d := media.Declaration{Period: period, Whole: true}
	b := declaring(t, d)
	play := func(from, to media.Seq, step time.Duration) time.Duration {
		start := b.now
		for seq := from; seq < to; seq++ {
			b.source.Begin(b.now, "video", seq)
			b.source.Born("video", seq, start.Add(time.Duration(seq-from)*step*frames))
			for i := range frames {
				delta := interval
				if i == 0 {
					delta = time.Duration(seq) * period
				}
				b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, delta.Milliseconds(), nil))
				b.wait(step)
			}
			b.source.End(b.now, "video", seq)
		}
		return b.now.Sub(b.hold.Copy(to - 1).Born)
	}
	restart := func(away time.Duration) {
		b.source.Leave(b.now, false)
		b.wait(away)
		b.connect()
		b.source.Declare("video", d)
		b.source.Info("video", media.Info{Timescale: 1000})
	}
	play(10, 14, interval)
	restart(6 * time.Second)
	b.wantAge(play(14, 23, interval), period+6*time.Second)
	b.wantAge(play(23, 27, interval), period) // it has kept pace for 20 s
	restart(4 * time.Second)
	b.wantAge(play(32, 34, interval), period) // and now it is on time again
}

// With a group for each frame, a publisher has made several by the time that it has connected.
func TestACountThatRestartsIsLiveThoughItsFirstGroupsAreNotSeen(t *testing.T) {
	d := media.Declaration{Period: interval, Whole: true}
	b := declaring(t, d)
	play := func(from, to media.Seq) time.Duration {
		for seq := from; seq < to; seq++ {
			b.source.Begin(b.now, "video", seq)
			b.source.Born("video", seq, b.now)
			b.source.Frame(b.now, "video", seq, media.AppendFrame(nil, (time.Duration(seq)*interval).Milliseconds(), nil))
			b.source.End(b.now, "video", seq)
			b.wait(interval)
		}
		return b.now.Sub(b.hold.Report().Born)
	}
	play(0, 300)
	b.source.Leave(b.now, false)
	b.wait(time.Second)
	b.connect()
	b.source.Declare("video", d)
	b.source.Info("video", media.Info{Timescale: 1000})
	if age := play(6, 50); age > 200*time.Millisecond {
		t.Errorf("the new count's latest group is %v old", age)
	}
}

func TestACaptionThatWasKeptForTheRelayIsAsOldAsItsSourceSays(t *testing.T) {
	b := newBench(t)
	b.source.Info("video", media.Info{Timescale: 1000})
	born := b.now.Add(-1400 * time.Millisecond)
	b.source.Begin(b.now, "video", 10)
	b.source.Born("video", 10, born)
	b.source.Frame(b.now, "video", 10, media.AppendFrame(nil, 0, nil))
	b.source.End(b.now, "video", 10)
	b.wait(time.Second)
	if g := b.hold.Copy(10); !g.Whole || !g.Born.Equal(born) {
		t.Errorf("it was born at %v, and the group is %+v", born, g)
	}
}
