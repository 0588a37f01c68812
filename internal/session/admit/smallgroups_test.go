package admit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// takeTwinsViewers has each of a pair use two fifths of its port, and one die. Later the source dies too, anywhere in a group.
func takeTwinsViewers(t *testing.T, rates ...int) {
	t.Helper()
	const each = 40
	for _, rate := range rates {
		for had := range hubtest.Frames {
			hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(float64(100 * rate))}, func(r *hubtest.Rig) {
				r.Uplink.Rate = float64(101 * rate)
				sink := r.Sink("video")
				playSmall := func(first, last media.Seq) {
					for seq := first; seq <= last; seq++ {
						sink.Deliver(hubtest.OpenSmall(sink, seq, r.Start.Add(time.Duration(seq)*hubtest.Period), rate, hubtest.Frames))
					}
				}
				var viewers []*hubtest.Client
				for range each {
					viewers = append(viewers, r.WatchAhead(0, lite.Terms{}))
				}
				playSmall(0, 2)
				for range each {
					viewers = append(viewers, r.WatchAhead(0, lite.Terms{Start: lite.At(3)}))
				}
				playSmall(3, 5)
				hubtest.OpenSmall(sink, 6, time.Now(), rate, had)
				sink.Cut()
				playSmall(6, 8)
				hubtest.Sleep(hubtest.Period)
				for i, v := range viewers {
					late := v.Lateness(3)
					if len(late) != 6 {
						r.Errorf("%d bit/s, %d frames: viewer %d had only %v, and %d were refused", rate, had, i, late, r.Hub.Stats().Refused)
						return
					}
					if resumed := hubtest.Period - time.Duration(had)*hubtest.Period/hubtest.Frames + late[3]; resumed > 3*time.Second || slices.Max(late)-late[1] > time.Second {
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
		hubtest.Run(t, viewer.Options{Egress: egress}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.WatchAhead(0, lite.Terms{})
			for seq := range media.Seq(4) {
				g := hubtest.OpenSmall(sink, seq, time.Now(), 400_000, hubtest.Frames)
				if hubtest.Sleep(0); len(c.Records(1)) != int(seq) {
					r.Errorf("with egress %d, group %d was opened before it was whole", egress, seq)
				}
				sink.Deliver(g)
			}
		})
	}
}
