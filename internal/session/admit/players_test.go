package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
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

func TestTheHeadersOfSmallAnswersTakeRoom(t *testing.T) {
	opts := viewer.Options{Egress: 10e6, CPU: func() time.Duration { return 0 }}
	hubtest.Run(t, opts, func(r *hubtest.Rig) {
		for range 15 {
			for range 2000 { // 3.2 Mbit/s of bodies, and over 10 on the wire
				r.Hub.SentToPlayer(200)
			}
			hubtest.Sleep(time.Second)
		}
		if r.Hub.AdmitPlayer(50e3) {
			r.Errorf("a full port has %.2f of its room", r.Hub.Room())
		}
	})
}
