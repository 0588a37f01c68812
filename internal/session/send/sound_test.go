package send_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// playSound plays 128 kbit/s until it is stopped.
func playSound(r *hubtest.Rig, each time.Duration) (stop func()) {
	sink, done := r.SinkWith("audio", each), make(chan struct{})
	sound := media.Frame(media.AppendFrame(nil, 0, make([]byte, int(16_000*each.Seconds()))))
	var played sync.WaitGroup
	played.Go(func() {
		for seq := media.Seq(0); ; seq++ {
			g := &media.Group{Seq: seq, Born: time.Now(), Source: "main", Frames: []media.Frame{sound}, Size: len(sound)}
			select {
			case <-done:
				return
			case <-time.After(each):
			}
			sink.Open(seq, g.Born)
			sink.Append(sound)
			sink.Deliver(g)
		}
	})
	return func() { close(done); played.Wait() }
}

// watchBoth adds a library viewer of video (subscription 1) and audio (3), which asks in the order given.
func watchBoth(r *hubtest.Rig, gap time.Duration, order ...string) (c *hubtest.Client, video *hubtest.Stream) {
	c = r.ConnectAs(0, viewer.Config{Ahead: true, Holds: true})
	c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
	for _, track := range order {
		control := &hubtest.Stream{Client: c}
		c.Subscribe(control, lite.Subscribe{ID: map[string]uint64{"video": 1, "audio": 3}[track], Path: "news", Track: track})
		if time.Sleep(gap); track == "video" {
			video = control
		}
	}
	return c, video
}

// The same relay and fault as in TestAFailoverCostsNobodyItsMargin, but the viewers have sound too.
func TestViewersWithSoundKeepTheirMargin(t *testing.T) {
	for _, order := range [][]string{{"video"}, {"video", "audio"}, {"audio", "video"}} {
		hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(100 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
			r.Uplink.Rate, r.Movers = 101*hubtest.Bitrate, true
			defer playSound(r, hubtest.Period)()
			sink := r.Sink("video")
			var viewers []*hubtest.Client
			var joined sync.WaitGroup
			joined.Go(func() {
				time.Sleep(hubtest.Period + 100*ms)
				for range 70 {
					c, _ := watchBoth(r, 40*ms, order...)
					viewers = append(viewers, c)
				}
			})
			hubtest.Play(sink, 0, 7)
			joined.Wait()
			hubtest.FailOver(sink, 8, hubtest.Frames-1, 250*ms)
			froze, worst := 0, time.Duration(0)
			for _, v := range viewers {
				late := v.Handed(6)
				hit := slices.Max(late) - slices.Min(late)
				if worst = max(worst, hit); hit > time.Second || len(late) != 5 {
					froze++
				}
			}
			if froze > 0 {
				r.Errorf("asking for %v: %d of 70 froze or skipped, worst %v", order, froze, worst)
			}
		})
	}
}

// 200 viewers ask for a channel that nobody watched, whose sound has shorter groups than its picture.
// The relay is not told that its port carries 100.
func TestACrowdWithSoundDoesNotOverfillThePort(t *testing.T) {
	for _, order := range [][]string{{"video"}, {"video", "audio"}} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			r.Uplink.Rate = 101 * hubtest.Bitrate
			defer playSound(r, 500*ms)()
			sink := r.Sink("video")
			var controls []*hubtest.Stream
			for range 200 {
				_, control := watchBoth(r, 0, order...)
				controls = append(controls, control)
			}
			hubtest.Play(sink, 0, 9)
			in := 0
			for _, control := range controls {
				if control.Ending() == "" {
					in++
				}
			}
			if in < 30 || in > 100 {
				r.Errorf("asking for %v: %d have video", order, in)
			}
		})
	}
}
