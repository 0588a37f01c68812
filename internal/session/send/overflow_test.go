package send_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestARelayWhoseMachineDropsPacketsIsSlowToBlameTheViewersLine(t *testing.T) {
	for _, drops := range []uint64{0, 1} {
		var dropped uint64
		hubtest.Run(t, viewer.Options{
			Egress: hubtest.EgressFor(4000 * hubtest.Bitrate), Forwarded: func() uint64 { return 0 },
			Transmitted: func() (_, _, _ uint64) { dropped += drops; return 0, dropped, 0 },
		}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			hubtest.Play(sink, 0, 0)
			for range 200 {
				r.WatchAhead(0, lite.Terms{})
			}
			c := r.Connect(0, false)
			control := c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 1, 3)
			hubtest.Sleep(500 * time.Millisecond)
			c.Stopped.Store(true)
			hubtest.Play(sink, 4, 6)
			if told := control.Ending() != ""; told != (drops == 0) {
				r.Errorf("with %d drops a glance, the subscription has %q after two lost groups", drops, control.Ending())
			}
			if hubtest.Play(sink, 7, 7); control.Ending() != "unavailable" {
				r.Errorf("with %d drops a glance, the subscription has %q after three", drops, control.Ending())
			}
		})
	}
}

func TestTheBrakeComesOffWhenMostOfACrowdHasLeft(t *testing.T) {
	var drops, dropped atomic.Uint64
	hubtest.Run(t, viewer.Options{
		Egress: hubtest.EgressFor(1000 * hubtest.Bitrate), Forwarded: func() uint64 { return 0 },
		Transmitted: func() (_, _, _ uint64) { return 0, dropped.Add(drops.Load()), 0 },
	}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 0)
		var crowd []*hubtest.Client
		for i := range 250 {
			crowd = append(crowd, r.Connect(0, false))
			crowd[i].Watch("video", lite.Terms{})
		}
		hubtest.Play(sink, 1, 2)
		time.AfterFunc(time.Second, func() { drops.Store(1) })
		time.AfterFunc(1300*time.Millisecond, func() {
			for _, c := range crowd[100:] {
				c.Close(0, "")
			}
		})
		time.AfterFunc(1500*time.Millisecond, func() { drops.Store(0) })
		hubtest.Play(sink, 3, 3)
		hubtest.Sleep(500 * time.Millisecond) // the port needs 0.2 s
		for i, c := range crowd[:100] {
			if len(c.Finished(3)) == 0 {
				r.Errorf("viewer %d still waits for its group", i)
				break
			}
		}
	})
}
