package room_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/room"
)

const onTLS, onQUIC = time.Millisecond, 2300 * time.Microsecond

func siteOf(relays, cores int, public bool) (near []room.Neighbour, addresses []string) {
	for i := range relays {
		addresses = append(addresses, fmt.Sprint("r", i, ":1"))
		near = append(near, room.Neighbour{Address: addresses[i], Public: public, Cores: cores})
	}
	return near, addresses
}

// offer returns those of so many viewers that are admitted.
func offer(r *room.Room, viewers int, leaver func(i int) room.Leaver) (in []*room.Leaver) {
	for i := range viewers {
		if l := leaver(i); r.CouldMove(&l) {
			r.AddLeaver(&l)
			in = append(in, &l)
		}
	}
	return in
}

func TestARelayAdmitsOnlyAsManyAsCouldMoveInTime(t *testing.T) {
	const offered = 30_000
	private, listed := siteOf(4, 2, false)
	public, _ := siteOf(2, 2, true)
	lost := []room.Neighbour{{Address: "lost:1", Public: true, Cores: 1, Lost: true}}
	many, _ := siteOf(20, 2, true)
	for name, c := range map[string]struct {
		near []room.Neighbour
		room.Leaver
		want int
	}{
		"no other relay":                    {nil, room.Leaver{Public: true}, offered},
		"neighbours that it may not use":    {private, room.Leaver{Public: true}, offered},
		"a stock viewer":                    {public, room.Leaver{}, offered},
		"an idle twin among ingresses":      {private, room.Leaver{Listed: listed[:1]}, 1000},
		"a dead twin":                       {lost, room.Leaver{Listed: []string{"lost:1"}, Public: true}, offered},
		"and a relay elsewhere":             {lost, room.Leaver{Listed: []string{"lost:1", "far:1"}}, 1000},
		"a twin on QUIC":                    {private, room.Leaver{Listed: listed[:1], Handshake: onQUIC}, 435},
		"relays elsewhere":                  {private, room.Leaver{Listed: []string{"far:1", "farther:1"}}, 1000},
		"a twin, and relays elsewhere":      {private, room.Leaver{Listed: []string{"far:1", "farther:1", listed[0]}}, 1000},
		"two public neighbours":             {public, room.Leaver{Public: true}, 2000},
		"one of them is small":              {[]room.Neighbour{public[0], {Address: "small:1", Public: true, Cores: 1}}, room.Leaver{Public: true}, 1000},
		"one has not told its cores":        {[]room.Neighbour{{Address: "old:1", Public: true}}, room.Leaver{Public: true}, 1000},
		"more than could leave at one time": {many, room.Leaver{Public: true}, 10_000},
	} {
		r := room.New(room.Config{Cores: 2}, time.Now())
		r.SetNeighbours(c.near)
		c.Handshake = max(c.Handshake, onTLS)
		in := offer(r, offered, func(int) room.Leaver { return c.Leaver })
		if full := r.MoveUse() >= 1; len(in) != c.want || full != (c.want < offered) {
			t.Errorf("%s: %d are in, not %d, at a use of %.2f", name, len(in), c.want, r.MoveUse())
		}
		for _, l := range in {
			r.RemoveLeaver(l)
		}
		if use := r.MoveUse(); use != 0 {
			t.Errorf("%s: the use is %v once all have left", name, use)
		}
	}
}

func TestTheRoomToMoveFollowsTheSite(t *testing.T) {
	near, _ := siteOf(4, 1, true)
	r := room.New(room.Config{Cores: 1}, time.Now())
	offer(r, 1000, func(int) room.Leaver { return room.Leaver{Public: true, Handshake: onTLS} })
	for _, step := range []struct {
		alive int
		want  float64
	}{{0, 0}, {4, 0.5}, {1, 2}, {2, 1}} {
		if r.SetNeighbours(near[:step.alive]); math.Abs(r.MoveUse()-step.want) > 1e-6 {
			t.Errorf("with %d neighbours the use is %v, not %v", step.alive, r.MoveUse(), step.want)
		}
	}
}

func TestTheReferenceDeploymentHasRoomToMove(t *testing.T) {
	const viewers = 25_000
	for cores, quicPercent := range map[int]int{8: 36, 16: 100} {
		for _, public := range []bool{false, true} {
			near, addresses := siteOf(11, cores, public)
			r := room.New(room.Config{Cores: cores}, time.Now())
			r.SetNeighbours(near)
			in := offer(r, viewers, func(i int) room.Leaver {
				l := room.Leaver{Listed: addresses[i%11:][:1], Public: true, Handshake: onTLS}
				if i%100 < quicPercent {
					l.Handshake = onQUIC
				}
				return l
			})
			if spares := advise(r, in); len(in) < viewers || spares > 0 {
				t.Errorf("%d cores, public %v: %d are in, and %d need spares", cores, public, len(in), spares)
			}
		}
	}
}

// offerWithSpares is offer for viewers who do as they are advised. It returns how many are in, and how many of those have spares.
func offerWithSpares(r *room.Room, viewers int, leaver func(i int) room.Leaver) (in []*room.Leaver, spares int) {
	for i := range viewers {
		newcomer := offer(r, 1, func(int) room.Leaver { return leaver(i) })
		advise(r, newcomer)
		if in = append(in, newcomer...); i%50 == 0 || i == viewers-1 {
			spares = advise(r, in)
		}
	}
	return in, spares
}

func advise(r *room.Room, in []*room.Leaver) (spares int) {
	for _, l := range in {
		needs := r.NeedsSpare(l)
		if r.SetStanding(l, needs, false); needs {
			spares++
		}
	}
	return spares
}

func TestARelayAsksForJustTheSparesThatItsRoomToMoveNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		neighbours, offered, in, spares int
		handshake                       time.Duration
	}{
		"half of a twin's time":     {1, 250, 250, 0, onTLS},
		"all of it":                 {1, 500, 500, 334, onTLS},
		"more than spares allow":    {1, 2100, 2000, 2000, onTLS},
		"the same on QUIC":          {1, 1000, 870, 870, onQUIC},
		"a wide site":               {11, 5000, 5000, 0, onTLS},
		"more than could leave too": {7, 5100, 5000, 2334, onTLS},
	} {
		near, _ := siteOf(c.neighbours, 1, true)
		r := room.New(room.Config{Cores: 1}, time.Now())
		r.SetNeighbours(near)
		in, spares := offerWithSpares(r, c.offered, func(int) room.Leaver { return room.Leaver{Public: true, Handshake: c.handshake} })
		if math.Abs(float64(len(in)-c.in)) > 3 || math.Abs(float64(spares-c.spares)) > 3 {
			t.Errorf("%s: %d are in, with %d spares; want %d and %d", name, len(in), spares, c.in, c.spares)
		}
		for _, l := range in[100:] {
			r.RemoveLeaver(l)
		}
		if spares := advise(r, in); spares > 0 && c.handshake == onTLS {
			t.Errorf("%s: %d still keep spares when few are left", name, spares)
		}
	}
}

// refusedOf brings so many viewers in 25 s, 36% of them on QUIC, and returns how many find no room to move. Each is advised with
// every group. As in the libraries, a spare that is asked for with the first is up in a moment, and any other in 2 to 12 s.
func refusedOf(r *room.Room, viewers int, leaver func(i int) room.Leaver) (refused int) {
	const joining, period, step = 25 * time.Second, 2 * time.Second, 100 * time.Millisecond
	type viewer struct {
		*room.Leaver
		came, spareAt time.Duration
	}
	var in []*viewer
	random := rand.New(rand.NewPCG(1, 1))
	for now := step; now <= joining; now += step {
		for len(in)+refused < int(time.Duration(viewers)*now/joining) {
			v := &viewer{Leaver: new(leaver(len(in))), came: now}
			if v.Handshake = onTLS; random.IntN(100) < 36 {
				v.Handshake = onQUIC
			}
			if !r.CouldMove(v.Leaver) {
				refused++
				continue
			}
			r.AddLeaver(v.Leaver)
			if in = append(in, v); r.NeedsSpare(v.Leaver) {
				v.spareAt = now + 500*time.Millisecond
			}
		}
		for _, v := range in {
			if (now-v.came)%period == 0 && r.NeedsSpare(v.Leaver) && v.spareAt == 0 {
				v.spareAt = now + 2*time.Second + time.Duration(random.Int64N(int64(10*time.Second)))
			}
			r.SetStanding(v.Leaver, v.spareAt != 0 && now >= v.spareAt, false)
		}
	}
	return refused
}

// The crowd of seven neighbours is that of scenarios/scale/region-small.yaml. Each is nine tenths of its limit.
func TestACrowdThatFitsIsNotRefusedWhileSparesAreBeingMade(t *testing.T) {
	for neighbours, viewers := range map[int]int{1: 2450, 2: 4900, 3: 6125, 5: 6125, 7: 6125, 9: 6125, 11: 6125} {
		near, _ := siteOf(neighbours, 2, true)
		r := room.New(room.Config{Cores: 2}, time.Now())
		r.SetNeighbours(near)
		if refused := refusedOf(r, viewers, func(int) room.Leaver { return room.Leaver{Public: true} }); refused > 0 {
			t.Errorf("with %d neighbours, %d of %d are refused", neighbours, refused, viewers)
		}
	}
}

func TestACrowdThatFavoursOneNeighbourIsNotRefusedWhileSparesAreBeingMade(t *testing.T) {
	near, addresses := siteOf(7, 2, false)
	r := room.New(room.Config{Cores: 2}, time.Now())
	r.SetNeighbours(near)
	if refused := refusedOf(r, 6125, func(i int) room.Leaver { return room.Leaver{Listed: addresses[i%8%7:][:1]} }); refused > 0 {
		t.Errorf("%d are refused", refused)
	}
}

func TestViewersWhoCameWhileTheTwinWasDownAreAskedForSparesAtIt(t *testing.T) {
	r := room.New(room.Config{Cores: 1}, time.Now())
	r.SetNeighbours([]room.Neighbour{{Address: "twin:1", Lost: true}})
	in := offer(r, 1500, func(int) room.Leaver { return room.Leaver{Listed: []string{"twin:1"}, Handshake: onTLS} })
	advise(r, in)
	if r.SetNeighbours([]room.Neighbour{{Address: "twin:1"}}); r.MoveUse() > 1 {
		t.Errorf("with the spares that it asked for the use is %.1f", r.MoveUse())
	}
}

// No spare can be made before the twin is back.
func TestARelayThatFilledWhileItsTwinWasDownCanMoveItsViewersWhenThatReturns(t *testing.T) {
	knownbug.Always(t, "times the time that it has")
	r := room.New(room.Config{Cores: 1}, time.Now())
	r.SetNeighbours([]room.Neighbour{{Address: "twin:1", Lost: true}})
	offer(r, 1500, func(int) room.Leaver { return room.Leaver{Listed: []string{"twin:1"}, Handshake: onTLS} })
	if r.SetNeighbours([]room.Neighbour{{Address: "twin:1"}}); r.MoveUse() > 1 {
		t.Errorf("their handshakes would take the twin %.1f times the time that it has", r.MoveUse())
	}
}

// An operator's alert asks for more room where there are few.
func TestARelayKnowsHowManyOthersWouldShareItsViewers(t *testing.T) {
	r := room.New(room.Config{Cores: 1}, time.Now())
	r.SetNeighbours([]room.Neighbour{{Address: "b:1"}, {Address: "c:1"}, {Address: "ingress:1"}})
	if n := r.Destinations(); n != 0 {
		t.Errorf("with no viewers there are %v", n)
	}
	offer(r, 10, func(int) room.Leaver { return room.Leaver{Listed: []string{"b:1", "c:1"}, Handshake: onTLS} })
	if n := r.Destinations(); n != 2 {
		t.Errorf("one of three has %v", n)
	}
}

// The twin must still have room for nearly all.
func TestAFewViewersWithOtherListsMakeAPairNoLarger(t *testing.T) {
	r := room.New(room.Config{Cores: 1}, time.Now())
	r.SetNeighbours([]room.Neighbour{{Address: "twin:1"}})
	offer(r, 100, func(int) room.Leaver { return room.Leaver{Listed: []string{"twin:1"}, Handshake: onTLS} })
	offer(r, 1, func(int) room.Leaver { return room.Leaver{Listed: []string{"far:1"}, Handshake: onTLS} })
	if n := r.Destinations(); math.Abs(n-1.01) > 1e-9 {
		t.Errorf("it counts %v", n)
	}
}
