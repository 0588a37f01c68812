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

func (e *edge) strainAfter(d time.Duration, stolen float64) float64 {
	for range d / room.ReadEvery {
		e.now = e.now.Add(room.ReadEvery)
		e.Read(room.Reading{CPU: time.Second, Stolen: stolen}, e.now)
	}
	return e.Strain(e.now)
}

func TestWithheldCoresStrainARelayAtOnceAndAreForgottenSlowly(t *testing.T) {
	e := newEdge(200)
	for _, step := range []struct {
		lasts               time.Duration
		stolen, least, most float64
	}{{time.Minute, 0.4, 0.75, 0.85}, {4 * time.Second, 1.5, 1.6, 1.75}, {10 * time.Second, 0, 1.2, 1.3}, {30 * time.Second, 0, 0.75, 0.85}} {
		if strain := e.strainAfter(step.lasts, step.stolen); strain < step.least || strain > step.most || e.Full(false, e.now) {
			t.Errorf("after %+v the strain is %.2f, and %.2f of the room is left", step, strain, e.Left(false, e.now))
		}
	}
	if strain := newEdge(100).strainAfter(time.Minute, 3); strain > 1 {
		t.Errorf("with half of the viewers it is still %.2f", strain)
	}
}

func TestAPortThatOverflowsTakesOnlyADeadNeighboursShare(t *testing.T) {
	for drops, want := range map[int]int{1: 70, 10: 50} {
		e := newEdge(200)
		e.strainAfter(10*time.Second, 0)
		for range drops {
			e.now = e.now.Add(room.GlanceEvery)
			e.Glance(room.Glance{Dropped: true}, e.now)
		}
		if seated := e.seat(70); seated != want {
			t.Errorf("after %d glances with drops it took %d movers, not %d", drops, seated, want)
		}
		if e.strainAfter(4*time.Second, 0); e.seat(70-want) != 70-want {
			t.Error("it did not take the rest once the drops had ended")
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
	for viewers, slow := range map[int]bool{170: true, 260: false} {
		e := newEdge(viewers)
		for burst := range 3 {
			if e.Slowing() > 0 {
				t.Errorf("it is slow after only %d long bursts", burst)
			}
			e.Waited(1200*ms, e.now, e.now)
			e.strainAfter(period, 0)
		}
		if e.strainAfter(20*time.Second, 0); e.Slowing() > 0.25 != slow {
			t.Errorf("with %d viewers it lacks %.2f", viewers, e.Slowing())
		}
		if e.strainAfter(90*time.Second, 0); e.Slowing() > 0 {
			t.Errorf("with %d viewers it is slow for good", viewers)
		}
	}
}

func TestAnIdleMachinesWaitsForItsHostDoNotMakeItSlow(t *testing.T) {
	e := newEdge(0)
	if e.Read(room.Reading{CPU: 20 * ms, Stolen: 3}, e.now.Add(room.ReadEvery)); e.Slowing() > 0 {
		t.Errorf("it lacks %.2f", e.Slowing())
	}
}
