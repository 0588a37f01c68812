package admit_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/viewer"
)

// playersAsk has so many HLS players ask each second, for a minute, at a relay whose limit is 20 of them. It returns how many got in.
func playersAsk(r *hubtest.Rig, each int) (in int) {
	for range 60 {
		for range each {
			if r.Hub.AdmitPlayer(hubtest.Bitrate) {
				in++
			}
		}
		hubtest.Sleep(time.Second)
		r.Hub.SentToPlayer(in * int(hubtest.Bitrate) / 8)
	}
	return in
}

func TestACrowdOfHLSPlayersIsLimitedAtAnyPace(t *testing.T) {
	for _, opts := range []viewer.Options{{Egress: hubtest.EgressFor(20 * hubtest.Bitrate)}, {Capacity: 20 * hubtest.Bitrate}} {
		opts.CPU = func() time.Duration { return 0 }
		for _, each := range []int{1, 100} {
			hubtest.Run(t, opts, func(r *hubtest.Rig) {
				for range 2 { // the room is free again once they have gone
					if in := playersAsk(r, each); in < 14 || in > 16 || r.Hub.Room() > 0.15 {
						r.Errorf("at %d a second, %d got in, and leave %.2f of the room", each, in, r.Hub.Room())
					}
					hubtest.Sleep(15 * time.Second)
				}
			})
		}
	}
}

func TestSegmentsGetTheTimeThatOtherViewersLeave(t *testing.T) {
	const rate, ms = 95e6, time.Millisecond
	hubtest.Run(t, viewer.Options{Egress: 100e6}, func(r *hubtest.Rig) {
		r.Hub.Meter.Locked(func(r *room.Room, now time.Time) { r.Book(rate*0.3, now) })
		var sent atomic.Int64
		for range 100 {
			go func() {
				r.Hub.PacePlayer(context.Background(), rate/8/100, 2*time.Second)
				sent.Add(1)
			}()
		}
		for _, want := range []int64{0, 21, 47, 100} { // the last have waited long enough
			if hubtest.Sleep(255 * ms); sent.Load() < want || sent.Load() > want+1 {
				r.Errorf("%d segments have gone, not %d", sent.Load(), want)
			}
			r.Hub.Meter.Locked(func(room *room.Room, now time.Time) {
				if want > 0 && room.Wait(now) > 0 {
					r.Errorf("a group would wait for them")
				}
			})
		}
	})
}

func TestANewPlayerWaitsUntilTheSiteHasBeenHeard(t *testing.T) {
	var heardAt time.Time
	hubtest.Run(t, viewer.Options{Egress: 100e6, AwaitsSite: func() bool { return time.Now().Before(heardAt) }}, func(r *hubtest.Rig) {
		heardAt = time.Now().Add(2 * time.Second)
		time.AfterFunc(time.Second, func() { r.Hub.Reserve(95e6) })
		if r.Hub.AdmitPlayer(hubtest.Bitrate) {
			r.Errorf("it was let into the reserve")
		}
	})
}
