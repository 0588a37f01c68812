package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestHLSPlayersAndViewersWhoComeTogetherShareTheRoom(t *testing.T) {
	opts := viewer.Options{Egress: hubtest.EgressFor(20 * hubtest.Bitrate), CPU: func() time.Duration { return 0 }}
	hubtest.Run(t, opts, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 1)
		players, viewers := 0, 0
		for players < 30 && admitted(r, hubtest.Bitrate) {
			players++
		}
		r.Hub.SentToPlayer(balancer(), players*2*int(hubtest.Bitrate)/8, 0, false) // a segment each
		var crowd []*hubtest.Client
		for range 30 {
			crowd = append(crowd, r.WatchAhead(0, lite.Terms{}))
		}
		hubtest.Play(sink, 2, 4)
		for _, c := range crowd {
			if len(c.Finished(0)) > 0 {
				viewers++
			}
		}
		if players+viewers > 20 {
			r.Errorf("%d players and %d viewers got in, where the port carries 20", players, viewers)
		}
	})
}
