package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// joinInABurst has newcomers ask as a burst begins, which a second track prolongs to 720 ms. It returns how many have a group after 650 ms.
func joinInABurst(t *testing.T, newcomers int) (served int) {
	t.Helper()
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(8 * smallSize * 1000)}, func(r *hubtest.Rig) {
		first, second := r.SinkWith("video", hubtest.Period), r.SinkWith("video2", hubtest.Period)
		small := media.Frame(media.AppendFrame(nil, 0, make([]byte, smallSize)))
		join := func(n int, track string) (joined []*hubtest.Client) {
			for range n {
				c := r.Connect(0, false)
				c.Watch(track, lite.Terms{})
				joined = append(joined, c)
			}
			return joined
		}
		join(450, "video")
		join(270, "video2")
		var joined []*hubtest.Client
		for seq := range media.Seq(4) {
			hubtest.Sleep(hubtest.Period - 350*time.Millisecond)
			first.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{small}, Size: len(small)})
			if hubtest.Sleep(0); seq == 3 {
				joined = join(newcomers, "video")
			}
			hubtest.Sleep(350 * time.Millisecond)
			second.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{small}, Size: len(small)})
		}
		hubtest.Sleep(300 * time.Millisecond)
		for _, c := range joined {
			served += min(len(c.Finished(0)), 1)
		}
	})
	return served
}

func TestAFewNewcomersNeedNotWaitOutABurst(t *testing.T) {
	if served := joinInABurst(t, 10); served != 10 {
		t.Errorf("%d of 10 were served", served)
	}
}

func TestARushOfNewcomersHardlyProlongsABurst(t *testing.T) {
	if served := joinInABurst(t, 150); served > 450/20 {
		t.Errorf("%d went before viewers who were watching", served)
	}
}
