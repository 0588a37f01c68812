package client_test

import (
	"math"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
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

// useBesideADeadTwin returns a relay's room to move that one viewer takes, who tries relay first first.
func useBesideADeadTwin(t *testing.T, first int) (use float64) {
	inWorld(t, 2, func(w *world) {
		w.relays[1].crash()
		mesh := client.Mesh{Relays: []string{w.relays[first].url(), w.relays[1-first].url()}, InOrder: true}
		v := w.view(client.WatcherConfig{Mesh: mesh, NoSpare: true}, "video", client.SubscribeOptions{})
		v.expect(6*time.Second, "100@a, 101@a, 102@a")
		use = w.relays[0].hub.Stats().MoveUse
	})
	return use
}

func TestAViewerAsksForNoRoomAtARelayThatItFoundDead(t *testing.T) {
	if use := useBesideADeadTwin(t, 1); use > 0 {
		t.Errorf("the use is %v", use)
	}
}

// A relay knows of a death only if it has heard that neighbour, in its site and under the address that viewers list.
func TestARelayKeepsNoRoomToMoveAtADeadTwinThatNobodyHasTried(t *testing.T) {
	knownbug.Always(t, "keeps room at a dead relay")
	if use := useBesideADeadTwin(t, 0); use > 0 {
		t.Errorf("it keeps room at a dead relay, and will refuse newcomers from %.0f viewers on", 1/use)
	}
}
