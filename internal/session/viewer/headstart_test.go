package viewer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// takeOver plays the first n frames of a standby's copy of a group, which lags by skew.
func takeOver(sink port.Sink, seq media.Seq, born time.Time, skew time.Duration, n int) *media.Group {
	g := &media.Group{Seq: seq, Born: born, Source: "standby"}
	sink.Open(seq, born)
	for i := range n {
		extend(sink, g, 1, time.Until(born.Add(skew+time.Duration(i+1)*period/frames)))
	}
	return g
}

// Viewers of whole groups. One who takes notices shows nothing of a group until it has finished.
const stockViewer, withNotices = false, true

// inFailover has a viewer of whole groups watch until the source dies, so many frames into group 2. It passes on when that began.
func inFailover(t *testing.T, notices bool, line float64, had int, f func(r *rig, c *client, sink port.Sink, born time.Time)) {
	t.Helper()
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(line, false)
		if c.subscribe("video", lite.Terms{}); notices {
			c.subscribe(lite.NoticeTrack, lite.Terms{})
		}
		play(sink, 0, 1)
		born := time.Now()
		if had > 0 {
			open(sink, 2, had)
		}
		sink.Failover()
		sink.Cut()
		f(r, c, sink, born)
	})
}

func TestAStockViewerOnASlowLineResumesWithinThreeSecondsAndDoesNotFreeze(t *testing.T) {
	knownbug.Always(t, `line 1.4, skew 0s, 0 frames: groups 1 and 2 were late by`)
	resumesWithinThreeSecondsAndDoesNotFreeze(t, stockViewer)
}

func TestAViewerWithNoticesOnASlowLineResumesWithinThreeSecondsAndDoesNotFreeze(t *testing.T) {
	resumesWithinThreeSecondsAndDoesNotFreeze(t, withNotices)
}

func resumesWithinThreeSecondsAndDoesNotFreeze(t *testing.T, notices bool) {
	for _, line := range []float64{1.4, 2, 2.7, 4, 10} {
		for _, skew := range []time.Duration{0, 250 * ms, 500 * ms} {
			for had := range frames {
				inFailover(t, notices, line, had, func(r *rig, c *client, sink port.Sink, born time.Time) {
					fault := time.Since(born)
					sink.Deliver(takeOver(sink, 2, born, skew, frames))
					sleep(period)
					late := c.lateness(1)
					if len(late) != 2 || period+late[1]-fault > 3*time.Second || late[0]-late[1] >= time.Second {
						r.Errorf("line %v, skew %v, %d frames: groups 1 and 2 were late by %v", line, skew, had, late)
					}
				})
			}
		}
	}
}

// A group of up to a batch has nothing that goes ahead, and one of two batches only half.
func TestOurLibraryResumesWithinThreeSecondsWhateverTheGroupsSize(t *testing.T) {
	for _, size := range []int{20 << 10, 120 << 10, 240 << 10, 750 << 10} {
		for _, skew := range []time.Duration{0, 500 * ms} {
			inRig(t, viewer.Options{}, func(r *rig) {
				const slowness = 2.7 // as below
				sink, c := r.sink("video"), r.connectAs(slowness*float64(size)/(frames*frameSize), viewer.Config{Ahead: true})
				c.watchWithNotices(lite.Terms{})
				part := media.AppendFrame(nil, 0, make([]byte, size/50))
				play := func(seq media.Seq, born time.Time, lag time.Duration) {
					g := &media.Group{Seq: seq, Born: born}
					sink.Open(seq, born)
					for i := range 50 {
						sleep(time.Until(born.Add(lag + time.Duration(i+1)*period/50)))
						g.Frames, g.Size = append(g.Frames, part), g.Size+len(part)
						sink.Append(part)
					}
					sink.Deliver(g)
				}
				for seq := range media.Seq(4) {
					play(seq, time.Now(), 0)
				}
				fault := time.Now()
				sink.Open(4, fault)
				sink.Failover()
				sink.Cut()
				play(4, fault, skew)
				sleep(period)
				last := c.records(1)[len(c.records(1))-1]
				if took := last.at - fault.Sub(r.start); last.seq != 4 || last.end != "fin" || len(last.frames) != 50 || took > 2900*ms {
					r.Errorf("%d bytes, skew %v: group %d ended with %q and %d frames, %v after the fault", size, skew, last.seq, last.end, len(last.frames), took)
				}
			})
		}
	}
}

// The line takes 0.74 s, as one of four times the bitrate does at 80 ms and 1% loss.
func TestALossThatDoublesTheLinesTimeDoesNotBreakThePromiseToResume(t *testing.T) {
	t.Run("stock", func(t *testing.T) {
		knownbug.Always(t, `the group was late by \[1\.3`)
		resumesThoughALossDoublesTheLinesTime(t, stockViewer)
	})
	t.Run("with notices", func(t *testing.T) { resumesThoughALossDoublesTheLinesTime(t, withNotices) })
}

func resumesThoughALossDoublesTheLinesTime(t *testing.T, notices bool) {
	inFailover(t, notices, 2.7, 0, func(r *rig, c *client, sink port.Sink, born time.Time) {
		c.setLine(1.45)
		sink.Deliver(takeOver(sink, 2, born, 0, frames))
		sleep(period)
		if late := c.lateness(2); len(late) != 1 || late[0] > time.Second {
			r.Errorf("the group was late by %v", late)
		}
	})
}

func TestOnlyAViewerWhoNeedsAHeadStartIsSentAnUnfinishedGroup(t *testing.T) {
	for _, c := range []struct {
		name  string
		line  float64
		had   int
		skew  time.Duration
		early bool
	}{
		{"a slow line and an early fault", 2.7, 0, 0, true},
		{"a slow line and a later fault", 2.7, 3, 0, false},
		{"a quick line", 10, 0, 500 * ms, false},
		{"a standby that is too late for any line", 2.7, 0, 3 * time.Second, false},
	} {
		inFailover(t, withNotices, c.line, c.had, func(r *rig, v *client, sink port.Sink, born time.Time) {
			g := takeOver(sink, 2, born, c.skew, frames)
			if early := len(v.records(1)) > 2; early != c.early {
				r.Errorf("%s: sent early: %v", c.name, early)
			}
			sink.Deliver(g)
			takeOver(sink, 3, born.Add(period), c.skew, frames)
			if slices.ContainsFunc(v.records(1), func(g record) bool { return g.seq == 3 }) {
				r.Errorf("%s: the group after was sent early", c.name)
			}
		})
	}
}

func TestAHeadStartThatIsCutIsResetAndTheGroupSentAgainWhole(t *testing.T) {
	inFailover(t, withNotices, 2.7, 0, func(r *rig, c *client, sink port.Sink, born time.Time) {
		takeOver(sink, 2, born, 0, frames-1)
		sink.Failover()
		sink.Cut()
		sink.Deliver(takeOver(sink, 2, born, 0, frames))
		sleep(period)
		if got := c.records(1)[2:]; len(got) != 2 || got[0].end != "cut" || got[1].end != "fin" || len(got[1].frames) != frames {
			r.Errorf("got %v", got)
		}
	})
}

func TestAStockViewerIsSentNothingOfAGroupWhoseStandbyFailsToo(t *testing.T) {
	inFailover(t, stockViewer, 2.7, 0, func(r *rig, c *client, sink port.Sink, born time.Time) {
		takeOver(sink, 2, born, 0, frames-1)
		if got := c.records(1)[2:]; len(got) > 0 {
			r.Errorf("it has %d frames of a group that is not whole", len(got[0].frames))
		}
		sink.Failover()
		sink.Cut()
		sink.Deliver(takeOver(sink, 2, born, 0, frames))
		sleep(period)
		if got := c.records(1)[2:]; len(got) != 1 || got[0].end != "fin" || len(got[0].frames) != frames {
			r.Errorf("got %v", got)
		}
	})
}
