package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

var video = room.Price{Period: period, Size: group, AtEnd: group / batches, Weight: 1}

// edge is a relay with a port of 1 Gbit/s, and viewers of 3 Mbit/s.
type edge struct {
	*room.Room
	class room.Class
	now   time.Time
}

func newEdge(viewers int) *edge {
	e := &edge{now: time.Unix(0, 0)}
	e.Room = room.New(room.Config{Cores: 8, Egress: 1e9}, e.now)
	e.seat(viewers)
	return e
}

// seat returns how many of so many movers are admitted.
func (e *edge) seat(movers int) (seated int) {
	for range movers {
		if _, ok := e.Admit(&e.class, video, true, e.now); ok {
			seated++
		}
	}
	return seated
}

func (e *edge) strainAfter(d time.Duration, withheld float64) float64 {
	for range d / room.ReadEvery {
		e.now = e.now.Add(room.ReadEvery)
		e.Read(room.Reading{CPU: time.Second, Stolen: 4 * withheld, Withheld: withheld}, e.now)
	}
	return e.Strain(e.now)
}

func TestWithheldTimeThatDelaysNothingMovesNobody(t *testing.T) {
	e := newEdge(200)
	all := e.Seats(e.now)
	for range 30 {
		e.now = e.now.Add(room.ReadEvery)
		e.Read(room.Reading{CPU: time.Second, Stolen: 1.2, Withheld: 0.55}, e.now)
	}
	if e.Seats(e.now) != all || e.Strain(e.now) > 1 {
		t.Errorf("it has %d of its %d seats", e.Seats(e.now), all)
	}
}

func (e *edge) queueForms() {
	e.now = e.now.Add(room.GlanceEvery)
	e.Glance(room.Glance{Queue: room.FormingQueue}, e.now)
	e.now = e.now.Add(time.Second)
	e.Glance(room.Glance{}, e.now)
}

func TestWithheldCoresThatMakeAQueueCostSeatsOnlyPastThreeTenthsAndAreForgottenSlowly(t *testing.T) {
	e := newEdge(200)
	all := float64(e.Seats(e.now))
	for _, step := range []struct {
		lasts                 time.Duration
		withheld, least, most float64
	}{{time.Minute, 0.3, 1, 1}, {2 * time.Second, 0.55, 0.45, 0.5}, {20 * time.Second, 0, 0.68, 0.75}, {30 * time.Second, 0, 1, 1}, {time.Minute, 0.9, 0.35, 0.4}} {
		e.strainAfter(step.lasts, step.withheld)
		e.queueForms()
		if share := float64(e.Seats(e.now)) / all; share < step.least || share > step.most {
			t.Errorf("after %+v it has %.2f of its seats", step, share)
		}
	}
}

func TestARelayRemembersABurstThatWasFarTooSlow(t *testing.T) {
	e := newEdge(250)
	e.strainAfter(4*time.Second, 0)
	all := float64(e.Seats(e.now))
	e.burst(0.5, 600*ms)
	e.Excess(e.now)
	for _, step := range []struct {
		after       time.Duration
		least, most float64
	}{{4 * time.Second, 0.45, 0.6}, {16 * time.Second, 0.65, 0.8}, {40 * time.Second, 1, 1}} {
		e.strainAfter(step.after, 0)
		if share := float64(e.Seats(e.now)) / all; share < step.least || share > step.most {
			t.Errorf("after a further %v it has %.2f of its seats", step.after, share)
		}
	}
}

func TestAGatewayThatHasTakenOverItsSiblingsFeedsKeepsItsViewers(t *testing.T) {
	e := newEdge(185)
	for range 4 {
		e.now = e.now.Add(room.ReadEvery)
		e.Read(room.Reading{Forwarded: 200e6 * room.ReadEvery.Seconds()}, e.now)
	}
	if strain := e.Strain(e.now); strain != 1 || e.seat(10) != 10 {
		t.Errorf("its strain is %.2f, and movers have %.2f of the room", strain, e.Left(true, e.now))
	}
}

func TestBurstsThatOutlastAPlayersMarginStrainARelayUntilEnoughHaveLeft(t *testing.T) {
	e := newEdge(100)
	leavers := make([]room.Seat, 30)
	for i := range leavers {
		leavers[i], _ = e.Admit(&e.class, video, true, e.now)
	}
	e.strainAfter(10*time.Second, 0)
	for burst, want := range []float64{1, 1.2} {
		e.Waited(1200*ms, e.now, e.now)
		if strain := e.strainAfter(period, 0); strain != want {
			t.Errorf("after %d long bursts the strain is %.2f", burst+1, strain)
		}
	}
	for i := range leavers {
		e.Leave(&leavers[i])
	}
	if strain := e.Strain(e.now); strain > 0.95 {
		t.Errorf("it is still %.2f", strain)
	}
}

func TestAMachineWhoseBurstsKeepTakingTooLongIsRememberedAsSlow(t *testing.T) {
	for _, c := range []struct {
		viewers, bursts int
		slow            bool
	}{{170, 3, true}, {170, 2, false}, {260, 3, false}} {
		e := newEdge(c.viewers)
		all := e.Seats(e.now)
		for range c.bursts {
			e.Waited(1200*ms, e.now, e.now)
			e.strainAfter(period, 0)
		}
		if e.strainAfter(10*time.Second, 0); e.Seats(e.now) < all*4/5 != c.slow {
			t.Errorf("%+v: it has %d of %d seats", c, e.Seats(e.now), all)
		}
		if e.strainAfter(60*time.Second, 0); e.Seats(e.now) < all {
			t.Errorf("%+v: it is slow for good", c)
		}
	}
}

func TestTheSlowBurstsOfAnInrushSendNobodyAwayFromASoundMachine(t *testing.T) {
	for _, withheld := range []float64{0, 0.4} {
		e := newEdge(200)
		e.strainAfter(10*time.Second, withheld)
		all := e.Seats(e.now)
		e.Expect(20, e.now)
		for range 2 {
			e.burst(0.4, 1500*ms)
			if excess, strain := e.Excess(e.now), e.Strain(e.now); (excess > 0) != (withheld > 0) || withheld == 0 && strain != 1 {
				t.Errorf("with %v withheld, the excess is %.2f and the strain %.2f", withheld, excess, strain)
			}
			e.strainAfter(period, withheld)
		}
		if e.strainAfter(6*time.Second, withheld); withheld == 0 && e.Seats(e.now) < all {
			t.Errorf("it has only %d of its %d seats afterwards", e.Seats(e.now), all)
		}
		if e.burst(0.4, 600*ms); e.Excess(e.now) == 0 {
			t.Error("a later burst as slow shows no excess")
		}
	}
}
