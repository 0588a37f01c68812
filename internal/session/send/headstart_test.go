package send_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// takeOver plays the first n frames of a standby's copy of a group, which lags by skew.
func takeOver(sink contract.Sink, seq media.Seq, born time.Time, skew time.Duration, n int) *media.Group {
	g := &media.Group{Seq: seq, Born: born, Source: "standby"}
	sink.Open(seq, born)
	for i := range n {
		hubtest.Extend(sink, g, 1, time.Until(born.Add(skew+time.Duration(i+1)*hubtest.Period/hubtest.Frames)))
	}
	return g
}

// Viewers of whole groups. One who takes notices shows nothing of a group until it has finished.
const stockViewer, withNotices = false, true

// inFailover has a viewer of whole groups watch until the source dies, so many frames into group 2. It passes on when that began.
func inFailover(t *testing.T, notices bool, line float64, had int, f func(r *hubtest.Rig, c *hubtest.Client, sink contract.Sink, born time.Time)) {
	t.Helper()
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(line, false)
		if c.Watch("video", lite.Terms{}); notices {
			c.Watch(lite.NoticeTrack, lite.Terms{})
		}
		hubtest.Play(sink, 0, 1)
		born := time.Now()
		if had > 0 {
			hubtest.Open(sink, 2, had)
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
			for had := range hubtest.Frames {
				inFailover(t, notices, line, had, func(r *hubtest.Rig, c *hubtest.Client, sink contract.Sink, born time.Time) {
					fault := time.Since(born)
					sink.Deliver(takeOver(sink, 2, born, skew, hubtest.Frames))
					hubtest.Sleep(hubtest.Period)
					late := c.Lateness(1)
					if len(late) != 2 || hubtest.Period+late[1]-fault > 3*time.Second || late[0]-late[1] >= time.Second {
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
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				const slowness = 2.7 // as below
				sink, c := r.Sink("video"), r.ConnectAs(slowness*float64(size)/(hubtest.Frames*hubtest.FrameSize), viewer.Config{Ahead: true})
				c.WatchWithNotices(lite.Terms{})
				part := media.AppendFrame(nil, 0, make([]byte, size/50))
				play := func(seq media.Seq, born time.Time, lag time.Duration) {
					g := &media.Group{Seq: seq, Born: born}
					sink.Open(seq, born)
					for i := range 50 {
						hubtest.Sleep(time.Until(born.Add(lag + time.Duration(i+1)*hubtest.Period/50)))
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
				hubtest.Sleep(hubtest.Period)
				last := c.Records(1)[len(c.Records(1))-1]
				if took := last.At - fault.Sub(r.Start); last.Seq != 4 || last.End != "fin" || len(last.Frames) != 50 || took > 2900*ms {
					r.Errorf("%d bytes, skew %v: group %d ended with %q and %d frames, %v after the fault", size, skew, last.Seq, last.End, len(last.Frames), took)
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
	inFailover(t, notices, 2.7, 0, func(r *hubtest.Rig, c *hubtest.Client, sink contract.Sink, born time.Time) {
		c.SetLine(1.45)
		sink.Deliver(takeOver(sink, 2, born, 0, hubtest.Frames))
		hubtest.Sleep(hubtest.Period)
		if late := c.Lateness(2); len(late) != 1 || late[0] > time.Second {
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
		inFailover(t, withNotices, c.line, c.had, func(r *hubtest.Rig, v *hubtest.Client, sink contract.Sink, born time.Time) {
			g := takeOver(sink, 2, born, c.skew, hubtest.Frames)
			if early := len(v.Records(1)) > 2; early != c.early {
				r.Errorf("%s: sent early: %v", c.name, early)
			}
			sink.Deliver(g)
			takeOver(sink, 3, born.Add(hubtest.Period), c.skew, hubtest.Frames)
			if slices.ContainsFunc(v.Records(1), func(g hubtest.Record) bool { return g.Seq == 3 }) {
				r.Errorf("%s: the group after was sent early", c.name)
			}
		})
	}
}

func TestAHeadStartThatIsCutIsResetAndTheGroupSentAgainWhole(t *testing.T) {
	inFailover(t, withNotices, 2.7, 0, func(r *hubtest.Rig, c *hubtest.Client, sink contract.Sink, born time.Time) {
		takeOver(sink, 2, born, 0, hubtest.Frames-1)
		sink.Failover()
		sink.Cut()
		sink.Deliver(takeOver(sink, 2, born, 0, hubtest.Frames))
		hubtest.Sleep(hubtest.Period)
		if got := c.Records(1)[2:]; len(got) != 2 || got[0].End != "cut" || got[1].End != "fin" || len(got[1].Frames) != hubtest.Frames {
			r.Errorf("got %v", got)
		}
	})
}

func TestAStockViewerIsSentNothingOfAGroupWhoseStandbyFailsToo(t *testing.T) {
	inFailover(t, stockViewer, 2.7, 0, func(r *hubtest.Rig, c *hubtest.Client, sink contract.Sink, born time.Time) {
		takeOver(sink, 2, born, 0, hubtest.Frames-1)
		if got := c.Records(1)[2:]; len(got) > 0 {
			r.Errorf("it has %d frames of a group that is not whole", len(got[0].Frames))
		}
		sink.Failover()
		sink.Cut()
		sink.Deliver(takeOver(sink, 2, born, 0, hubtest.Frames))
		hubtest.Sleep(hubtest.Period)
		if got := c.Records(1)[2:]; len(got) != 1 || got[0].End != "fin" || len(got[0].Frames) != hubtest.Frames {
			r.Errorf("got %v", got)
		}
	})
}
