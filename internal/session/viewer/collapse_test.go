package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// shareAPort has 30 viewers ask at once, and plays groups 1 to 14. For each, those who are in share a port that carries so many.
// It returns how many are left, and how many of those had the last three groups.
func shareAPort(t *testing.T, carries func(seq media.Seq) float64) (in, playing int) {
	t.Helper()
	inRig(t, viewer.Options{CPU: func() time.Duration { return 0 }}, func(r *rig) {
		sink := r.sink("video")
		play(sink, 0, 0)
		controls := map[*client]*stream{}
		for range 30 {
			c := r.connect(carries(0)/30, false)
			c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			controls[c] = c.ask(1, 1, lite.Terms{})[0]
		}
		for seq := media.Seq(1); seq <= 14; seq++ {
			g := open(sink, seq, frames)
			for c, control := range controls {
				if control.ending() == "overloaded" {
					delete(controls, c)
				} else if control.ending() != "" { // as a player does after a signal
					controls[c] = c.ask(1, 1, lite.Terms{})[0]
				}
			}
			for c := range controls {
				c.setLine(carries(seq) / float64(len(controls)))
			}
			sink.Deliver(g)
		}
		sleep(period)
		for c := range controls {
			if in++; len(c.finished(12)) == 3 {
				playing++
			}
		}
	})
	return in, playing
}

func TestAPortThatACrowdHasOverwhelmedServesSomeOfItAgain(t *testing.T) {
	if in, playing := shareAPort(t, func(media.Seq) float64 { return 12 }); playing < 3 || playing < in {
		t.Errorf("%d are in, of whom %d play", in, playing)
	}
}

func TestNobodyIsTurnedOutForLosingOneGroupOrAfterTheLoadHasBeenCarried(t *testing.T) {
	for name, bad := range map[string][2]media.Seq{"the first group": {0, 0}, "four later groups": {4, 7}} {
		in, playing := shareAPort(t, func(seq media.Seq) float64 {
			if seq >= bad[0] && seq <= bad[1] {
				return 20
			}
			return 300
		})
		if in != 30 || playing != 30 {
			t.Errorf("after a slow line for %s, %d are in, of whom %d play", name, in, playing)
		}
	}
}
