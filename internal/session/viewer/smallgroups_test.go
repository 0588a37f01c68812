package viewer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// openSmall makes the first n frames of a group of so many bit/s, each as soon as it is due.
func openSmall(sink port.Sink, seq media.Seq, born time.Time, rate, n int) *media.Group {
	g, f := &media.Group{Seq: seq, Born: born, Source: "main"}, media.Frame(media.AppendFrame(nil, 200, make([]byte, rate*2/8/frames)))
	sink.Open(seq, born)
	for i := range n {
		sleep(time.Until(born.Add(time.Duration(i+1) * period / frames)))
		g.Frames, g.Size = append(g.Frames, f), g.Size+len(f)
		sink.Append(f)
	}
	return g
}

// takeTwinsViewers has each of a pair use two fifths of its port, and one die. Later the source dies too, anywhere in a group.
func takeTwinsViewers(t *testing.T, rates ...int) {
	t.Helper()
	const each = 40
	for _, rate := range rates {
		for had := range frames {
			inRig(t, viewer.Options{Egress: egressFor(float64(100 * rate))}, func(r *rig) {
				r.uplink.rate = float64(101 * rate)
				sink := r.sink("video")
				playSmall := func(first, last media.Seq) {
					for seq := first; seq <= last; seq++ {
						sink.Deliver(openSmall(sink, seq, r.start.Add(time.Duration(seq)*period), rate, frames))
					}
				}
				var viewers []*client
				for range each {
					viewers = append(viewers, r.watchAhead(0, lite.Terms{}))
				}
				playSmall(0, 2)
				for range each {
					viewers = append(viewers, r.watchAhead(0, lite.Terms{Start: lite.At(3)}))
				}
				playSmall(3, 5)
				openSmall(sink, 6, time.Now(), rate, had)
				sink.Cut()
				playSmall(6, 8)
				sleep(period)
				for i, v := range viewers {
					late := v.lateness(3)
					if len(late) != 6 {
						r.Errorf("%d bit/s, %d frames: viewer %d had only %v, and %d were refused", rate, had, i, late, r.hub.Stats().Refused)
						return
					}
					if resumed := period - time.Duration(had)*period/frames + late[3]; resumed > 3*time.Second || slices.Max(late)-late[1] > time.Second {
						r.Errorf("%d bit/s, %d frames: viewer %d was late by %v", rate, had, i, late)
						return
					}
				}
			})
		}
	}
}

func TestARelayHasRoomForItsTwinsViewersOfSmallGroups(t *testing.T) {
	takeTwinsViewers(t, 64_000, 500_000, 900_000)
}

func TestARelayHasRoomForItsTwinsViewersOfGroupsOfAFewPackets(t *testing.T) {
	takeTwinsViewers(t, 32_000, 20_000, 16_000)
}

// Each write costs the cores as much as 30 KB, so they would be full before such a port was.
func TestSmallGroupsAreOneWriteWhereThePortIsNotTheLimit(t *testing.T) {
	for _, egress := range []uint64{0, 1e12} {
		inRig(t, viewer.Options{Egress: egress}, func(r *rig) {
			sink, c := r.sink("video"), r.watchAhead(0, lite.Terms{})
			for seq := range media.Seq(4) {
				g := openSmall(sink, seq, time.Now(), 400_000, frames)
				if sleep(0); len(c.records(1)) != int(seq) {
					r.Errorf("with egress %d, group %d was opened before it was whole", egress, seq)
				}
				sink.Deliver(g)
			}
		})
	}
}
