package client_test

import (
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/viewer"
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

// It is the spare's dial that finds a twin dead.
func TestViewersWithoutSparesAskForNoRoomAtADeadTwinThatNobodyHasTried(t *testing.T) {
	knownbug.Always(t, "keeps room at a dead relay")
	if use := useBesideADeadTwin(t, 0); use > 0 {
		t.Errorf("it keeps room at a dead relay, and will refuse newcomers from %.0f viewers on", 1/use)
	}
}

// pastOneCore is more viewers than a twin of one core could shake hands with in time.
const pastOneCore = 550

// inCrowdedWorld is inWorld for tests of so many, whose handshakes are slow under the race detector.
func inCrowdedWorld(t *testing.T, n int, test func(*world)) {
	t.Helper()
	if testing.Short() {
		t.Skip("it makes a thousand handshakes")
	}
	inWorld(t, n, test)
}

// offerToOneCore brings them to the first relay, with twin as their other one, and expects it to keep them all.
func (w *world) offerToOneCore(twin string) {
	w.t.Helper()
	cores := runtime.GOMAXPROCS(1)
	w.relays[0].serve(viewer.Options{Crowded: 10 * pastOneCore})
	runtime.GOMAXPROCS(cores)
	w.until(2 * time.Second)
	for range pastOneCore {
		w.view(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{w.relays[0].url(), twin}}}, "video", client.SubscribeOptions{})
		time.Sleep(15 * time.Millisecond)
	}
	time.Sleep(time.Second)
	if s := w.relays[0].hub.Stats(); s.Viewers != pastOneCore || s.Refused > 0 || s.MoveUse >= 1 {
		w.t.Errorf("the relay has %+v", s)
	}
}

func TestARelayKeepsNoRoomToMoveAtADeadTwinThatNobodyHasTried(t *testing.T) {
	for _, mute := range []bool{false, true} {
		inCrowdedWorld(t, 2, func(w *world) {
			w.relays[1].crash()
			w.relays[1].mute = mute
			w.offerToOneCore(w.relays[1].url())
		})
	}
}

func TestARelayAdmitsMoreViewersThanCouldShakeHandsInTimeByAskingForSpares(t *testing.T) {
	inCrowdedWorld(t, 2, func(w *world) {
		w.offerToOneCore(w.relays[1].url())
		if spares := w.relays[1].hub.Stats().Spares; spares < pastOneCore-500 || spares == pastOneCore {
			t.Errorf("the twin holds %d spares", spares)
		}
	})
}

func TestASecondNameForARelayKeepsNoNewcomerOutOfIt(t *testing.T) {
	inCrowdedWorld(t, 1, func(w *world) { w.offerToOneCore("tls://also-a:1") })
}

func TestARelayCountsAHandshakeAgainWhenItsViewersSpareIsPutOut(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[0].serve(viewer.Options{Crowded: 1})
		hub := w.relays[0].hub
		hub.SetNeighbours([]room.Neighbour{{Address: "b:1", Cores: 1}})
		w.watch()
		w.until(6 * time.Second)
		with := hub.Stats().MoveUse
		w.relays[1].hub.EvictSpares(true)
		w.until(7 * time.Second)
		if without := hub.Stats().MoveUse; with != 0.25/500 || without != 1.0/500 {
			t.Errorf("the use is %v with a spare, and %v without", with, without)
		}
	})
}

func TestAViewerThatFoundItsTwinDeadCountsAgainOnceThatIsHeard(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[1].crash()
		w.view(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{w.relays[1].url(), w.relays[0].url()}}}, "video", client.SubscribeOptions{})
		w.until(6 * time.Second)
		hub := w.relays[0].hub
		hub.SetNeighbours([]room.Neighbour{{Address: "b:1", Cores: 1}})
		if use := hub.Stats().MoveUse; use != 1.0/500 {
			t.Errorf("the use is %v", use)
		}
	})
}

// Nobody dials the twin until a newcomer is refused, since they keep no spares.
func TestANewcomerWithNowhereToMoveIsLetInWithoutRoomToMove(t *testing.T) {
	for name, c := range map[string]struct {
		listed     int
		dead, mute bool
		within     time.Duration
		want       int
	}{
		"dead twin":      {2, true, false, 4 * time.Second, 1},
		"silent twin":    {2, true, true, 12 * time.Second, 1}, // its fifth dial comes after 3.3 to 8.6 s
		"no twin listed": {1, false, false, time.Second, 1},
		"full twin":      {2, false, false, 20 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inCrowdedWorld(t, 2, func(w *world) {
				home, twin := w.relays[0], w.relays[1]
				cores := runtime.GOMAXPROCS(1)
				home.serve(viewer.Options{})
				runtime.GOMAXPROCS(cores)
				home.guard = home.server.Guard(w.tls)
				if twin.full, twin.mute = true, c.mute; c.dead {
					twin.crash()
				}
				join := func(listed int) {
					mesh := client.Mesh{Relays: []string{home.url(), twin.url()}[:listed], InOrder: true}
					w.view(client.WatcherConfig{Mesh: mesh, NoSpare: true}, "video", client.SubscribeOptions{})
					time.Sleep(15 * time.Millisecond)
				}
				w.until(2 * time.Second)
				for range 500 { // a core's room to move
					join(2)
				}
				time.Sleep(groupLength)
				before := home.hub.Stats()
				join(c.listed)
				time.Sleep(c.within)
				if after := home.hub.Stats(); before.MoveUse < 1 || after.Viewers-before.Viewers != c.want {
					t.Errorf("from %+v to %+v", before, after)
				}
			})
		})
	}
}
