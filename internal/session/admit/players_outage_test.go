package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/session/viewer"
)

// A fix may have to tell the gate of waiting players in another way than by their playlists' bytes.
func TestHLSPlayersKeepTheirRoomThroughAnOutage(t *testing.T) {
	knownbug.Always(t, `players are waiting, and [\d.]+ of the room is free`)
	const playlist = 700 // bytes
	opts := viewer.Options{Egress: hubtest.EgressFor(20 * hubtest.Bitrate), CPU: func() time.Duration { return 0 }}
	hubtest.Run(t, opts, func(r *hubtest.Rig) {
		in := playersAsk(r, 1)
		for range 15 {
			hubtest.Sleep(time.Second)
			r.Hub.SentToPlayer(in * playlist)
		}
		if free := r.Hub.Room(); free > 0.15 {
			r.Errorf("%d players are waiting, and %.2f of the room is free", in, free)
		}
	})
}
