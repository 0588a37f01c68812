package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/room"
)

// filledOnce returns a relay that has found its port, and whose viewers have all left.
func filledOnce(port float64, seed uint64) *world {
	w := newWorld(machine{port: port, queue: 20 * ms, cores: 10e9}, seed)
	w.run(period)
	w.offer(w.carries(), viewer{}, 10*time.Second)
	w.run(time.Minute)
	for _, v := range w.viewers {
		w.room.Leave(&v.seat)
	}
	w.viewers, w.waiting, w.joiners, w.portFree, w.refused = nil, nil, 0, 0, 0
	clear(w.events)
	return w
}

func TestARateThatWasFoundTooLowRecovers(t *testing.T) {
	for _, slow := range []float64{22e6, 45e6, 100e6} {
		w := filledOnce(slow, 0)
		w.port = 1e9
		w.run(time.Minute)
		w.offer(140, viewer{whole: true}, 10*time.Minute)
		if w.run(10 * time.Minute); w.refused > 40 {
			t.Errorf("after a spell at %.3g the rate is %.3g, and %d of 140 were refused", slow, w.room.Figures(w.time()).Port, w.refused)
		}
	}
}

func TestASmallPortIsNotOverfilledAfterAQuietSpell(t *testing.T) {
	for _, port := range []float64{50e6, 100e6} {
		for _, whole := range []bool{false, true} {
			w := filledOnce(port, 0)
			w.run(2 * time.Minute)
			w.offer(60, viewer{whole: whole}, 2*time.Second)
			w.run(time.Minute)
			if froze, skipped := w.harm(); len(w.viewers) > w.carries() || froze+skipped > 0 {
				t.Errorf("port %.3g, whole %v: %d are in, %d froze and %d skipped", port, whole, len(w.viewers), froze, skipped)
			}
		}
	}
}

func TestASmallPortThatStaysFullIsNotOverrated(t *testing.T) {
	for _, port := range []float64{50e6, 100e6} {
		for _, whole := range []bool{false, true} {
			w := newWorld(machine{port: port, queue: 20 * ms, cores: 10e9}, 1)
			w.run(period)
			w.offer(w.carries(), viewer{whole: whole}, 10*time.Second)
			w.run(time.Minute)
			w.harm()
			w.offer(300, viewer{whole: whole}, 3*time.Minute)
			w.run(3 * time.Minute)
			if froze, skipped := w.harm(); froze+skipped > 0 || w.room.Figures(w.time()).Port > 1.1*port {
				t.Errorf("port %.3g, whole %v: %+v; %d froze and %d skipped", port, whole, w.room.Figures(w.time()), froze, skipped)
			}
		}
	}
}

// Two viewers fit, and their probes can't show a queue of a few milliseconds, which is a twentieth of one write.
func TestAPortOfFifteenMegabitsIsBelieved(t *testing.T) {
	w := newWorld(machine{port: 15e6, queue: 20 * ms, cores: 10e9}, 1)
	w.run(period)
	for range 10 {
		w.offer(1, viewer{}, ms)
		w.run(10 * time.Second)
	}
	if found := w.room.Figures(w.time()).Port; found == 0 || found > 1.05*w.port || len(w.viewers) < 2 || len(w.viewers) > 3 {
		t.Errorf("it is taken for %.3g, and has %d viewers", found, len(w.viewers))
	}
}

func TestAHandfulOfViewersCannotDisproveEgressButACrowdCan(t *testing.T) {
	w := newWorld(machine{port: 50e6, queue: 20 * ms, cores: 10e9}, 1)
	w.room = room.New(room.Config{Cores: 1, Egress: 1e9}, w.time())
	w.run(period)
	for _, narrow := range []bool{false, true} {
		w.offer(5, viewer{}, 5*time.Second)
		if w.run(30 * time.Second); w.room.Figures(w.time()).Narrow != narrow {
			t.Errorf("with %d viewers: %+v", len(w.viewers), w.room.Figures(w.time()))
		}
	}
}

func TestASuddenCrowdDoesNotOverfillASmallPort(t *testing.T) {
	knownbug.Always(t, `are in, where 16 would fill the port`)
	w := newWorld(machine{port: 50e6, queue: 20 * ms, cores: 10e9}, 1)
	w.run(period)
	w.offer(60, viewer{}, time.Second)
	if w.run(time.Minute); len(w.viewers) > w.carries() {
		t.Errorf("%d are in, where %d would fill the port", len(w.viewers), w.carries())
	}
}

func TestASteadyCrowdDoesNotOverfillASmallPortThatLetsBurstsThrough(t *testing.T) {
	knownbug.Always(t, `with a burst of 1e\+06 bits, \d+ are in`)
	for _, burst := range []float64{0, 1e6} {
		w := newWorld(machine{port: 30e6, queue: 20 * ms, burst: burst, cores: 10e9}, 1)
		w.run(period)
		w.offer(13, viewer{}, 13*time.Second)
		if w.run(23 * time.Second); len(w.viewers) > w.carries() {
			t.Errorf("with a burst of %v bits, %d are in, where %d would fill the port", burst, len(w.viewers), w.carries())
		}
	}
}

// Each of a pair uses two fifths of a port that it had to find, for aligned channels of 32 kbit/s.
func TestARelayWithoutEgressHasRoomForItsTwinsViewersOfGroupsOfAFewPackets(t *testing.T) {
	knownbug.Always(t, `movers are refused`)
	const port, rate = 100e6, 32_000
	w := filledOnce(port, 0)
	price := room.Price{Period: period, Size: 2 * rate, AtEnd: min(2*rate, w.room.Cut(rate, period, 0).Last), Weight: 1}
	var class room.Class
	for _, mover := range []bool{false, true} {
		for in := 0; in*rate < port*2/5; in++ {
			if _, ok := w.room.Admit(&class, price, mover, w.time()); !ok && mover {
				t.Fatalf("movers are refused after %d", in)
			}
		}
		w.run(2 * room.ReadEvery)
	}
}

// A token bucket of 15 Mbit/s is first taken for 21.
func TestASmallPortThatIsOverratedByHalfIsNotOverfilled(t *testing.T) {
	w := filledOnce(22e6, 0)
	w.port = w.room.Figures(w.time()).Port / 1.5
	w.offer(20, viewer{}, time.Second)
	if w.run(5 * time.Second); len(w.viewers) == 0 || w.use() > 0.79 {
		t.Errorf("it is %.2f full", w.use())
	}
}

func TestALineThatAnAudienceSharedKeepsNoLaterCrowdOut(t *testing.T) {
	w := filledOnce(22e6, 0)
	w.room.ForgetPort(w.time()) // as a Gate does for a viewer from another network
	wantRoomOnAFastPort(t, w)
}

func TestALineThatAnAudienceSharedKeepsNoLaterCrowdOfItsNetworkOut(t *testing.T) {
	knownbug.Always(t, `\d+ of 30 were refused`)
	wantRoomOnAFastPort(t, filledOnce(22e6, 0))
}

func wantRoomOnAFastPort(t *testing.T, w *world) {
	w.port = 1e9
	w.offer(30, viewer{}, 5*time.Second)
	if w.run(20 * time.Second); w.refused > 0 {
		t.Errorf("%d of 30 were refused", w.refused)
	}
}
