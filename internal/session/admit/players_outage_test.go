package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestHLSPlayersKeepTheirRoomThroughAnOutage(t *testing.T) {
	const playlist = 700 // bytes
	opts := viewer.Options{Egress: hubtest.EgressFor(20 * hubtest.Bitrate), CPU: func() time.Duration { return 0 }}
	hubtest.Run(t, opts, func(r *hubtest.Rig) {
		in := playersAsk(r, 1)
		for range 15 {
			hubtest.Sleep(time.Second)
			r.Hub.SentToPlayer(balancer(), in*playlist, in*int(hubtest.Bitrate)/8, false)
		}
		if free := r.Hub.Room(); free > 0.15 {
			r.Errorf("%d players are waiting, and %.2f of the room is free", in, free)
		}
	})
}
