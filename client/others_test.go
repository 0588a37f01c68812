package client_test

import (
	"math"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/room"
)

func TestARelayLearnsWhereItsViewerWouldGo(t *testing.T) {
	// One handshake is a 500th of a core's time for them.
	for name, c := range map[string]struct {
		listed     int
		listedOnly bool
		want       float64
	}{"nowhere": {1, true, 0}, "the public one": {1, false, 1.0 / 500}, "its twin": {2, true, 1.0 / 500}, "either": {2, false, 0.5 / 500}} {
		inWorld(t, 3, func(w *world) {
			hub := w.relays[0].hub
			hub.SetNeighbours([]room.Neighbour{{Address: "b:1", Cores: 1}, {Address: "c:1", Cores: 1, Public: true}})
			cfg := client.WatcherConfig{ListedOnly: c.listedOnly, NoSpare: true}
			for _, r := range w.relays[:c.listed] {
				cfg.Relays = append(cfg.Relays, r.url())
			}
			w.view(cfg, "video", client.SubscribeOptions{})
			w.until(6 * time.Second)
			if use := hub.Stats().MoveUse; math.Abs(use-c.want) > 1e-9 {
				t.Errorf("%s: the use is %v, not %v", name, use, c.want)
			}
		})
	}
}
