package room_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// library is the price of a library's viewer of 3 Mbit/s, whose standby ends its groups so much later.
func library(period, skew time.Duration) room.Price {
	size, lead := bitrate*period.Seconds(), max(-skew, 0)
	return room.Price{
		Period: period, Size: size, AtEnd: size / batches, Weight: 1, Holds: true,
		Left: 3900*ms - period - lead - 40*ms, Lead: lead, Lag: max(skew, 0),
	}
}

// seated offers a relay viewers of these prices in turn, until each has been refused.
func seated(r *room.Room, mover bool, prices ...room.Price) (counts []int) {
	now, classes := time.Unix(0, 0), make([]room.Class, len(prices))
	counts = make([]int, len(prices))
	for more := true; more; {
		more = false
		for i, p := range prices {
			if _, ok := r.Admit(&classes[i], p, mover, now); ok {
				counts[i], more = counts[i]+1, true
			}
		}
	}
	return counts
}

func emptyRoom() *room.Room { return room.New(hundredViewers, time.Unix(0, 0)) }

func TestTheShareOfAPortFollowsTheThreeBounds(t *testing.T) {
	with := func(p room.Price, change func(*room.Price)) room.Price {
		change(&p)
		return p
	}
	whole := func(p *room.Price) { p.AtEnd = p.Size }
	for name, c := range map[string]struct {
		room.Price
		newcomers int
	}{
		"in step":                    {library(period, 0), 63},
		"a lead of 480 ms":           {library(period, -480*ms), 52},
		"a lag of 300 ms":            {library(period, 300*ms), 76},
		"a lag of 450 ms":            {library(period, 450*ms), 75},
		"groups of 1.5 s":            {library(1500*ms, -500*ms), 83},
		"a round trip of 80 ms":      {with(library(period, -480*ms), func(p *room.Price) { p.Line = 80 * ms }), 46},
		"a budget of 3 s":            {with(library(period, 0), func(p *room.Price) { p.Left -= time.Second }), 26},
		"whole groups":               {with(library(period, 0), whole), 45},
		"whole groups, with the lag": {with(library(period, 450*ms), whole), 22},
	} {
		if got := seated(emptyRoom(), false, c.Price)[0]; got != c.newcomers {
			t.Errorf("%s: %d%% is taken, want %d%%", name, got, c.newcomers)
		}
	}
}

func TestMoversNeedOnlyFitWithNoFurtherFault(t *testing.T) {
	r := emptyRoom()
	newcomers := seated(r, false, library(period, -480*ms))[0]
	if all := newcomers + seated(r, true, library(period, -480*ms))[0]; all != 92 {
		t.Errorf("it holds %d", all)
	}
}

func TestASurvivorTakesLighterMoversWhoFitThoughMostOfItsSiteHasFailed(t *testing.T) {
	r, own, light := emptyRoom(), library(period, 0), library(period, 0)
	light.Size, light.AtEnd = own.Size/2, own.AtEnd/2
	for range 40 {
		r.Admit(new(room.Class), own, false, time.Unix(0, 0))
	}
	if r.SetSiteFull(true); seated(r, true, light)[0] != 2*(92-40) {
		t.Errorf("%.2f of the room is left", r.Left(true, time.Unix(0, 0)))
	}
}

func TestShortBudgetsLeaveTheRestOfThePortToOthers(t *testing.T) {
	r, hasty := emptyRoom(), library(period, 0)
	hasty.Left -= time.Second
	if first, rest := seated(r, false, hasty)[0], seated(r, false, library(period, 0))[0]; first != 26 || first+rest != 63 {
		t.Errorf("%d and then %d got in", first, rest)
	}
}

func TestSeatsAreThoseThatNewcomersCanTake(t *testing.T) {
	r, now := emptyRoom(), time.Unix(0, 0)
	for range 10 {
		r.Admit(new(room.Class), library(period, 0), false, now)
	}
	if seats := r.Seats(now); seats != 10+seated(r, false, library(period, 0))[0] {
		t.Errorf("it stated %d", seats)
	}
}

// piece is a write, in seconds of the port.
type piece struct{ release, due, left float64 }

// mostLate sends pieces by their deadlines, and returns by how much the worst misses its own.
func mostLate(pieces []piece) (late float64) {
	const step = 0.002
	slices.SortFunc(pieces, func(a, b piece) int { return int(1e6 * (a.due - b.due)) })
	for now := 0.0; len(pieces) > 0; now += step {
		for i, spare := 0, step; i < len(pieces) && spare > 0; i++ {
			if p := &pieces[i]; p.release <= now {
				sent := min(p.left, spare)
				p.left, spare, late = p.left-sent, spare-sent, max(late, now-p.due)
			}
		}
		pieces = slices.DeleteFunc(pieces, func(p piece) bool { return p.left < 1e-9 })
	}
	return late
}

// afterFault returns the writes that so many viewers of one price need, if their source stalls at some time.
func afterFault(p room.Price, viewers int, fault float64) (pieces []piece) {
	const noticed = 0.33
	length, skew := p.Period.Seconds(), (p.Lag - p.Lead).Seconds()
	parts := math.Round(p.Size / p.AtEnd)
	end := fault + math.Mod(p.Whole.Seconds()-fault+2*length, length)
	for resumed := false; end < fault+3*length; end += length {
		due := end + p.Left.Seconds()
		if !resumed && end+skew > fault {
			due, resumed = min(due, fault+2.9), true
		}
		for part := range int(parts) {
			made := end + skew - float64(part)*length/parts
			pieces = append(pieces, piece{max(made, fault+noticed), due, float64(viewers) * length / 100 / parts})
		}
	}
	return pieces
}

func TestWhomeverItAdmitsAnIdealSenderServesThroughAFaultAtAnyMoment(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 2))
		prices := make([]room.Price, 1+random.IntN(4))
		for i := range prices {
			p := library(period, time.Duration(random.IntN(21)-10)*50*ms)
			p.Whole, p.Left = time.Duration(random.IntN(3)*random.IntN(20))*50*ms, p.Left-time.Duration(random.IntN(3)/2)*500*ms
			if random.IntN(4) == 0 {
				p.AtEnd = p.Size
			}
			prices[i] = p
		}
		counts := seated(emptyRoom(), false, prices...)
		for fault := 0.01; fault < 2; fault += 0.05 {
			var pieces []piece
			for i, p := range prices {
				pieces = append(pieces, afterFault(p, counts[i], fault)...)
			}
			if late := mostLate(pieces); late > 0.025 { // the grain of the deadlines
				t.Errorf("seed %d: with %v of %+v, a fault at %.2f s makes one %.2f s late", seed, counts, prices, fault, late)
				break
			}
		}
	}
}

func BenchmarkAdmitAmongManyChannels(b *testing.B) {
	r, now, random := room.New(room.Config{Cores: 64, Egress: 100e9}, time.Unix(0, 0)), time.Unix(0, 0), rand.New(rand.NewPCG(1, 1))
	for range 800 {
		p := library(period, time.Duration(random.IntN(1000)-500)*ms)
		p.Whole = time.Duration(random.IntN(2000)) * ms
		r.Admit(new(room.Class), p, false, now)
	}
	class := new(room.Class)
	for range 500 { // it is a popular one
		r.Admit(class, library(period, 0), false, now)
	}
	for b.Loop() {
		seat, _ := r.Admit(class, library(period, 0), false, now)
		r.Leave(&seat)
	}
}

func BenchmarkRefuseAmongManyChannels(b *testing.B) {
	now, random := time.Unix(0, 0), rand.New(rand.NewPCG(1, 1))
	r, p := room.New(room.Config{Cores: 32, Egress: 3e9}, now), library(period, 0)
	for fits := true; fits; {
		p.Whole = time.Duration(random.IntN(2000)) * ms
		_, fits = r.Admit(new(room.Class), p, false, now)
	}
	for class := new(room.Class); b.Loop(); {
		if _, ok := r.Admit(class, p, false, now); ok {
			b.Fatal("it was admitted")
		}
	}
}
