package admit_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/viewer"
)

var lastPort atomic.Uint32

// balancer is a player on a new connection from a listed one.
func balancer() admit.Player {
	return admit.Player{From: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(lastPort.Add(1))), Listed: true}
}

func admitted(r *hubtest.Rig, rate float64) bool {
	return r.Hub.TakesPlayers(balancer().From.Addr(), false) && r.Hub.AdmitPlayer(balancer(), rate)
}

// playersAsk has so many HLS players ask each second, for a minute, at a relay whose limit is 20 of them. It returns how many got in.
func playersAsk(r *hubtest.Rig, each int) (in int) {
	for range 60 {
		for range each {
			if admitted(r, hubtest.Bitrate) {
				in++
			}
		}
		hubtest.Sleep(time.Second)
		r.Hub.SentToPlayer(balancer(), in*int(hubtest.Bitrate)/8, 0, false)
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
				r.Hub.SentToPlayer(balancer(), 200, 0, false)
			}
			hubtest.Sleep(time.Second)
		}
		if admitted(r, 50e3) {
			r.Errorf("a full port has %.2f of its room", r.Hub.Room())
		}
	})
}
