package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestARaisedBudgetHasRoomForAStandbyThatTrails(t *testing.T) {
	const period, skew = 4 * time.Second, 250 * time.Millisecond
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.SinkWith("video", period), r.Connect(0, false)
		control := c.Watch("video", lite.Terms{MaxLatency: 100 * time.Millisecond})
		frame := media.Frame(media.AppendFrame(nil, period.Milliseconds()/hubtest.Frames, []byte("picture")))
		for seq := range media.Seq(8) {
			g := &media.Group{Seq: seq, Born: r.Start.Add(time.Duration(seq) * period)}
			if seq == 3 {
				hubtest.Sleep(skew) // the standby takes over
			}
			sink.Open(seq, g.Born)
			for range hubtest.Frames {
				hubtest.Sleep(period / hubtest.Frames)
				g.Frames, g.Size = append(g.Frames, frame), g.Size+len(frame)
				sink.Append(frame)
			}
			sink.Deliver(g)
		}
		if hubtest.Sleep(time.Second); len(c.Finished(0)) == 0 {
			r.Fatal("it got none of the main source's groups")
		}
		if got := c.Finished(3); len(got) < 5 {
			r.Errorf("it got %v of the standby's groups 3 to 7, and then %q", got, control.Ending())
		}
	})
}
