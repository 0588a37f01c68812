package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// besieged is a relay without egress, at which newcomers of 1 Mbit/s are always waiting.
type besieged struct {
	*room.Room
	class room.Class
	seats []room.Seat
	now   time.Time
}

var megabit = room.Price{Period: period, Size: 2e6, AtEnd: 4e5, Weight: 1}

func newBesieged(viewers int) *besieged {
	b := &besieged{now: time.Unix(0, 0)}
	b.Room = room.New(room.Config{Cores: 1}, b.now)
	b.fill(viewers)
	return b
}

func (b *besieged) fill(viewers int) {
	for len(b.seats) < viewers {
		seat, ok := b.Admit(&b.class, megabit, false, b.now)
		if !ok {
			return
		}
		b.seats = append(b.seats, seat)
	}
}

// run plays on a port of some rate, and returns the most viewers that were in after any period.
func (b *besieged) run(d time.Duration, port float64) (most int) {
	for range d / period {
		b.now = b.now.Add(period)
		if b.Carried(float64(len(b.seats))*1e6 < port, b.now) && b.Figures(b.now).Port > port {
			b.Queued(port, b.now)
		}
		for bits := b.Review(b.now); bits > 0; bits -= 1e6 {
			b.Leave(&b.seats[0])
			b.Grow(-1e6)
			b.seats = b.seats[1:]
		}
		b.fill(60)
		b.Read(room.Reading{}, b.now)
		most = max(most, len(b.seats))
	}
	return most
}

func TestAPortThatWasOverfilledIsNotAgain(t *testing.T) {
	b := newBesieged(60)
	b.Overfilled(30e6, false, b.now)
	if most := b.run(time.Hour, 30e6); most > 28 || len(b.seats) < 22 {
		t.Errorf("a port for 30 had up to %d viewers, and has %d", most, len(b.seats))
	}
}

func TestALimitThatWasOnlyOneAudiencesIsLifted(t *testing.T) {
	b := newBesieged(60)
	b.Overfilled(30e6, false, b.now)
	if b.run(3*time.Minute, 1e9); len(b.seats) < 60 {
		t.Errorf("only %d of 60 are in", len(b.seats))
	}
}

func TestAPortThatHasCarriedItsLoadKeepsItThroughASlowSpell(t *testing.T) {
	b := newBesieged(60)
	b.run(10*time.Second, 1e9)
	if b.Overfilled(30e6, false, b.now); b.Review(b.now) > 0 {
		t.Error("viewers are dismissed")
	}
}

func TestViewersOfOtherNetworksBringTheirOwnRoomAndTakeItWithThem(t *testing.T) {
	for _, local := range []bool{false, true} {
		b, apart := newBesieged(60), megabit
		apart.Apart = true
		b.Overfilled(30e6, local, b.now)
		fit := b.run(10*time.Second, 30e6)
		var seats []room.Seat
		for range 20 {
			if seat, ok := b.Admit(&b.class, apart, false, b.now); ok {
				seats = append(seats, seat)
			}
		}
		if (len(seats) == 20) != local {
			t.Errorf("local %v: %d of 20 got in", local, len(seats))
		}
		b.fill(60)
		for _, seat := range seats {
			b.Leave(&seat)
		}
		if b.fill(60); len(b.seats) != fit {
			t.Errorf("local %v: the first audience went from %d to %d", local, fit, len(b.seats))
		}
	}
}
