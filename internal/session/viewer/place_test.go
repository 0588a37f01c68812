package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAMoverKeepsItsPlaceInTheBurst(t *testing.T) {
	// The network carries ten groups in a second.
	inRig(t, viewer.Options{Egress: egressFor(80 * frameSize)}, func(r *rig) {
		sink := r.sinkWith("video", period)
		join := func(cfg viewer.Config) *client {
			c := r.connectAs(0, cfg)
			c.subscribe("video", lite.Terms{})
			c.subscribe(lite.NoticeTrack, lite.Terms{})
			return c
		}
		seq := media.Seq(0)
		burst := func() {
			sink.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{frame}, Size: len(frame)})
			seq++
			sleep(period)
		}
		place := func(c *client) (place uint64) {
			for _, n := range c.notices() {
				place = max(place, n.Place)
			}
			return place
		}
		served := func(c *client) time.Duration { return c.records(1)[len(c.records(1))-1].at }
		burst()
		var residents []*client
		for range 5 {
			residents = append(residents, join(viewer.Config{}))
		}
		burst()
		early, last := residents[1], residents[4]
		mover, stranger := join(viewer.Config{Mover: true, Place: place(early)}), join(viewer.Config{Mover: true})
		burst()
		burst()
		if place(mover) != place(early) || place(stranger) <= place(early) {
			t.Errorf("places: %d for the mover, who asked for %d, and %d for one who did not ask", place(mover), place(early), place(stranger))
		}
		if served(mover) < served(early) || served(mover) >= served(last) || served(stranger) < served(last) {
			t.Errorf("served at %v and %v, the mover at %v, and the other at %v", served(early), served(last), served(mover), served(stranger))
		}
	})
}
