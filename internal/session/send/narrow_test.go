package send_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// modest is the share of the usual bitrate at which a group fits in one batch.
const modest = 0.125

// playModest plays ten such groups. The seventh is cut after so many frames, if any, and comes again at once.
func playModest(sink contract.Sink, cutAfter int) {
	frame := media.Frame(media.AppendFrame(nil, 0, make([]byte, modest*hubtest.FrameSize)))
	for seq := range media.Seq(10) {
		g := &media.Group{Seq: seq, Born: time.Now(), Source: "main"}
		sink.Open(seq, g.Born)
		for len(g.Frames) < hubtest.Frames {
			hubtest.Sleep(hubtest.Period / hubtest.Frames)
			if seq == 6 && cutAfter > 0 && len(g.Frames) == cutAfter {
				sink.Cut()
				sink.Open(seq, g.Born)
				for _, f := range g.Frames {
					sink.Append(f)
				}
			}
			g.Frames, g.Size = append(g.Frames, frame), g.Size+len(frame)
			sink.Append(frame)
		}
		sink.Deliver(g)
	}
	hubtest.Sleep(hubtest.Period)
}

func TestOnlyANarrowLineIsSentModestGroupsInBatches(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		narrow, far := r.WatchAhead(3*modest, lite.Terms{}), r.WatchAhead(20*modest, lite.Terms{})
		far.RoundTrip = 200 * ms
		playModest(sink, 0)
		if late := narrow.Lateness(4); len(late) != 6 || slices.Max(late) > 760*ms {
			r.Errorf("on a line that takes 667 ms for a group, they were late by %v", late)
		}
		for _, g := range narrow.Records(1)[4:] {
			if g.Writes < 2 || g.Writes > 4 {
				r.Errorf("group %d took %d writes on the narrow line", g.Seq, g.Writes)
			}
		}
		for _, g := range far.Records(1)[3:] {
			if g.Writes != 1 {
				r.Errorf("group %d took %d writes on the wide line", g.Seq, g.Writes)
			}
		}
	})
}

func TestANarrowLineLosesNoGroupThatIsCutBetweenItsBatches(t *testing.T) {
	for _, line := range []float64{1.5, 3} {
		for cutAfter := 1; cutAfter < hubtest.Frames; cutAfter++ {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				sink, c := r.Sink("video"), r.WatchAhead(line*modest, lite.Terms{})
				playModest(sink, cutAfter)
				if late := c.Lateness(4); len(late) != 6 || slices.Max(late)-slices.Min(late) > time.Second {
					r.Errorf("line %v, cut after %d frames: the groups were late by %v", line, cutAfter, late)
				}
			})
		}
	}
}
