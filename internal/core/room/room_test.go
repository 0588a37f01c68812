package room_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
	"github.com/hitless/hitless/internal/core/room"
)

var seeds = flag.Uint64("seeds", 12, "how many machines and crowds to simulate")

// drawMachine returns one whose port or whose cores are the limit.
func drawMachine(random *rand.Rand) machine {
	m := machine{
		port:  (0.4 + 1.2*random.Float64()) * 1e9,
		queue: []time.Duration{5 * ms, 20 * ms, 100 * ms}[random.IntN(3)],
		cores: (4 + 4*random.Float64()) * 1e9,
		poor:  []float64{0, 0.1, 0.5}[random.IntN(3)],
	}
	if random.IntN(4) == 0 {
		m.port = 1e12
	}
	return m
}

func TestARelayThatIsOfferedTooMuchFillsUpAndSurvivesEachFault(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fillsUpAndSurvivesEachFault(t, seed)
		})
	}
}

func TestAPortThatDropsEarlyAndHasManyPoorLinesIsNotFilledTooFar(t *testing.T) {
	fillsUpAndSurvivesEachFault(t, 934)
}

func fillsUpAndSurvivesEachFault(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	w := newWorld(drawMachine(random), seed)
	spread := []time.Duration{time.Second, 5 * time.Second, 20 * time.Second}[random.IntN(3)]
	w.run(period)
	w.offer(w.carries()*3/2, viewer{}, spread)
	w.run(spread + 8*time.Second)
	w.offer(w.carries()/2, viewer{}, 10*time.Second) // those who were refused ask again
	w.run(14 * time.Second)
	check := func(when string, mayFreeze bool) {
		if froze, skipped := w.harm(); froze > 0 && !mayFreeze || skipped > 0 {
			t.Errorf("%+v, joining over %v, %.2f full: %d froze and %d skipped %s", w.machine, spread, w.use(), froze, skipped, when)
		}
	}
	least := 0.52
	if w.queue < egress.QueueAllowance {
		least = 0.44 - w.poor*0.48 // only loss tells of such a port, and poor lines mask that
	}
	if use := w.use(); use < least || use > 0.7 {
		t.Errorf("%+v, joining over %v: it is %.2f full", w.machine, spread, use)
	}
	check("without a fault", false)

	w.strike(0)
	w.run(4 * period)
	check("when the hottest source stalled", false)

	w.strike(0, 1, 2, 3, 4, 5, 6, 7)
	w.run(4 * period)
	check("when every source stalled", true)

	w.refused = 0
	w.offer(len(w.viewers)/10, viewer{mover: true}, 300*ms)
	if w.run(4 * period); w.refused > 0 {
		t.Errorf("%+v, %.2f full: %d of a dead neighbour's viewers were refused", w.machine, w.use(), w.refused)
	}
	check("when a neighbour died", false)
}

func TestViewersOfWholeGroupsCountAtTheirBurst(t *testing.T) {
	for _, c := range []struct{ whole, least, most float64 }{{1, 0.38, 0.47}, {0.5, 0.55, 0.64}} {
		w := newWorld(machine{port: 1e9, queue: 20 * ms, cores: 10e9}, 1)
		w.run(period)
		w.offer(int(500*c.whole), viewer{whole: true}, 20*time.Second)
		w.offer(int(500*(1-c.whole)), viewer{}, 20*time.Second)
		w.run(30 * time.Second)
		w.strike(0)
		w.run(4 * period)
		if froze, skipped := w.harm(); w.use() < c.least || w.use() > c.most || froze+skipped > 0 {
			t.Errorf("with a share of %v whole, the port is %.2f full, %d froze and %d skipped", c.whole, w.use(), froze, skipped)
		}
	}
}

func TestTheRateFollowsAPortThatChanges(t *testing.T) {
	w := newWorld(machine{port: 1e9, queue: 20 * ms, cores: 10e9, poor: 0.1}, 1)
	w.run(period)
	w.offer(150, viewer{}, 10*time.Second)
	for _, port := range []float64{1e9, 0.6e9, 1e9} {
		w.port = port
		w.run(40 * time.Second)
		if found := w.room.Figures(w.time()).Port; found < 0.8*port || found > 1.05*port {
			t.Errorf("a port of %.2g is taken for %.2g", port, found)
		}
	}
}

func TestPoorLinesAreNoFullPort(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(machine{port: 1e12, queue: 20 * ms, cores: 10e9, poor: 0.25 * float64(seed)}, seed)
		w.run(period)
		w.offer(500, viewer{}, 10*time.Second)
		if w.run(time.Minute); w.room.Figures(w.time()).Port != 0 || w.refused > 0 {
			t.Errorf("with %v of the lines poor: %+v", w.poor, w.room.Figures(w.time()))
		}
	}
}

// fill seats viewers of whole groups until one is refused. Their channels end at these times in turn.
func fill(r *room.Room, now time.Time, ends ...time.Duration) (seats []room.Seat) {
	classes := make([]room.Class, len(ends))
	for i := 0; ; i = (i + 1) % len(ends) {
		seat, ok := r.Admit(&classes[i], room.Price{Period: period, Whole: ends[i], Size: group, AtEnd: group, Left: left, Weight: 1}, false, now)
		if !ok {
			return seats
		}
		seats = append(seats, seat)
	}
}

// hundredViewers is a relay whose port carries that many.
var hundredViewers = room.Config{Cores: 2, Egress: 100.1 * bitrate / 0.95}

func TestChannelsThatAreNotAlignedMakeNoLongBurst(t *testing.T) {
	now := time.Now()
	aligned := fill(room.New(hundredViewers, now), now, 0, 0)
	staggered := fill(room.New(hundredViewers, now), now, 0, 500*ms, time.Second, 1500*ms)
	if len(aligned) != 45 || len(staggered) != 83 {
		t.Errorf("%d viewers of aligned channels fit, and %d of staggered ones", len(aligned), len(staggered))
	}
}

func TestAGatewayKeepsRoomForItsSiblingsFeeds(t *testing.T) {
	now := time.Now()
	r := room.New(hundredViewers, now)
	for range 2 {
		now = now.Add(room.ReadEvery)
		r.Read(room.Reading{Forwarded: 20 * bitrate * room.ReadEvery.Seconds()}, now)
	}
	// Its own feeds leave 80, 84% of which may be used, and the sibling's would take 20.
	if seats := fill(r, now, 0, 500*ms, time.Second, 1500*ms); len(seats) != 46 {
		t.Errorf("%d viewers fit", len(seats))
	}
}

// A receiver may delay its answer to a lone packet, so that every probe of a thin group is late.
func TestLateAnswersAloneAreNoFullPort(t *testing.T) {
	now, sampler := time.Now(), new(egress.Sampler)
	r, class := room.New(room.Config{Cores: 2}, now), new(room.Class)
	const size = 40e3
	for range 1000 {
		r.Admit(class, room.Price{Period: period, Size: size, AtEnd: size, Weight: 1}, true, now)
	}
	for range 10 {
		var probes []egress.Probe
		for range 1000 {
			now = now.Add(100 * time.Microsecond)
			if probe, ok := offer(r, sampler, room.Write{Bits: size, Work: size, Began: now}); ok {
				probe.Late = true
				probes = append(probes, probe)
			}
			r.Done(room.Write{Bits: size}, now)
		}
		for _, probe := range probes {
			now = now.Add(10 * ms)
			r.Observe(probe, now)
		}
		now = now.Add(time.Second)
	}
	if f := r.Figures(now); f.Port != 0 || r.Full(false, now) {
		t.Errorf("%+v", f)
	}
}

func TestTheRateSoonRecoversFromAStorm(t *testing.T) {
	for _, queue := range []time.Duration{5 * ms, 20 * ms} {
		w := newWorld(machine{port: 1e9, queue: queue, cores: 10e9}, 1)
		w.run(period)
		w.offer(190, viewer{}, 20*time.Second)
		w.run(40 * time.Second)
		before := w.room.Figures(w.time()).Port
		w.port /= 2
		w.run(3 * time.Second)
		w.port *= 2
		w.run(8 * time.Second)
		if after := w.room.Figures(w.time()).Port; after < 0.83*before {
			t.Errorf("with a queue of %v, a rate of %.3g is still %.3g", queue, before, after)
		}
	}
}

func TestACrowdBetweenTwoReadingsIsTakenToMeetSlowCores(t *testing.T) {
	now := time.Now()
	r := room.New(room.Config{Cores: 1}, now)
	if n := len(fill(r, now, 0, 500*ms, time.Second, 1500*ms)); n < 750 || n > 825 {
		t.Errorf("%d viewers got onto a core that has not been measured", n)
	}
}

func TestARateFoundUnderALightLoadRefusesNoMovers(t *testing.T) {
	w := newWorld(machine{port: 0.5e9, queue: 20 * ms, cores: 10e9}, 1)
	w.run(period)
	w.offer(40, viewer{}, 5*time.Second)
	w.run(10 * time.Second)
	found := w.room.Figures(w.time()).Port
	w.port = 1e12 // whatever held the probes up has passed
	w.offer(200, viewer{mover: true}, 300*ms)
	if w.run(period); found == 0 || w.refused > 0 {
		t.Errorf("with a rate of %.3g, %d were refused", found, w.refused)
	}
}

// Newcomers start together, and each overshoots its own line.
func TestNewcomersOwnLossesAreNoFullPort(t *testing.T) {
	now, sampler := time.Now(), new(egress.Sampler)
	r := room.New(room.Config{Cores: 2}, now)
	send := func(bits float64, first bool) {
		if probe, ok := offer(r, sampler, room.Write{Bits: bits, Work: bits, Began: now}); ok {
			probe.Timely, probe.First, probe.Lost = true, first, first
			r.Observe(probe, now)
		}
		r.Done(room.Write{Bits: bits}, now)
	}
	for range 6 {
		for range 12 {
			send(group, true)
		}
		for range 60 {
			now = now.Add(10 * ms)
			send(group/batches, false)
		}
	}
	if f := r.Figures(now); f.Port != 0 {
		t.Errorf("%+v", f)
	}
}

// pacedRoom has found a port of about 1 Gbit/s, and has 200 viewers.
func pacedRoom() (*room.Room, time.Time, float64) {
	w := newWorld(machine{port: 1e9, queue: 20 * ms, cores: 10e9}, 1)
	w.run(period)
	w.offer(200, viewer{}, 10*time.Second)
	w.run(30 * time.Second)
	now := w.time().Add(7 * time.Second)
	return w.room, now, w.room.Figures(now).Port
}

// burst sends at the Room's pace for so long, some writes at a time. late says which probes are.
func burst(r *room.Room, now time.Time, length time.Duration, together int, bits float64, late func(since time.Duration, n int) bool) time.Time {
	began, sampler := now, new(egress.Sampler)
	for n := 0; now.Sub(began) < length; now = now.Add(r.Wait(now)) {
		for range together {
			r.Book(bits, now)
			if probe, ok := offer(r, sampler, room.Write{Bits: bits, Work: bits, Began: now}); ok {
				n++
				probe.Late = late(now.Sub(began), n)
				probe.Timely = !probe.Late
				r.Observe(probe, now)
			}
			r.Done(room.Write{Bits: bits}, now)
		}
	}
	return now
}

func TestAPaceThatQueuesNowAndThenLateInEachBurstIsLowered(t *testing.T) {
	r, now, before := pacedRoom()
	for range 15 {
		now = burst(r, now, 230*ms, 1, group/batches, func(since time.Duration, n int) bool { return since > 150*ms && n%3 == 0 }).Add(100 * ms)
		if r.Figures(now).Port < before {
			return
		}
	}
	t.Errorf("the rate is still %.3g", r.Figures(now).Port)
}

func TestWholeGroupsThatBeginTogetherRaiseTheRateNoHigherThanATrial(t *testing.T) {
	r, now, before := pacedRoom()
	now = burst(r, now, 600*ms, 16, group, func(time.Duration, int) bool { return false })
	if after := r.Figures(now).Port; after > 1.45*before {
		t.Errorf("a rate of %.3g has become %.3g", before, after)
	}
}

func TestOneBurstShowsHowManyViewersOfWholeGroupsTheCoresTake(t *testing.T) {
	w := newWorld(machine{port: 1e12, queue: 20 * ms, cores: 12e9}, 1)
	w.run(period)
	w.offer(1000, viewer{whole: true}, time.Second)
	if w.run(6 * time.Second); w.refused > 0 || len(w.viewers) < 1000 {
		t.Errorf("%d are in, and %d were refused", len(w.viewers), w.refused)
	}
	w.offer(1000, viewer{whole: true}, 10*time.Second)
	w.run(20 * time.Second)
	if burst := float64(len(w.viewers)) * room.Work(group, 1) / w.cores; burst > 0.61 {
		t.Errorf("the burst takes %.2f s", burst)
	}
}

func TestViewersOnQUICFillLessOfTheCores(t *testing.T) {
	for quic, want := range map[bool]float64{false: 0.6, true: 0.52} {
		w := newWorld(machine{port: 1e12, queue: 20 * ms, cores: 5e9}, 1)
		w.run(period)
		w.offer(w.carries(), viewer{quic: quic}, 10*time.Second)
		w.run(14 * time.Second)
		if share := float64(len(w.viewers)) / float64(w.carries()); share < want-0.04 || share > want+0.02 {
			t.Errorf("QUIC %v: %.2f of the cores are filled, want %.2f", quic, share, want)
		}
	}
}

func TestCoresThatHaveSlowedStillTakeADeadNeighboursViewersAndNoMore(t *testing.T) {
	w := newWorld(machine{port: 1e12, queue: 20 * ms, cores: 5e9}, 1)
	w.run(period)
	w.offer(w.carries(), viewer{}, 10*time.Second)
	w.run(14 * time.Second)
	w.cores *= 2.0 / 3
	w.run(10 * time.Second)
	filled := len(w.viewers)
	w.offer(filled/4, viewer{mover: true}, 300*ms)
	if w.run(period); len(w.viewers) < filled*11/10 || len(w.viewers) > filled*8/7 {
		t.Errorf("%d viewers became %d", filled, len(w.viewers))
	}
}

func TestTheTimeToResumeFollowsThePortOrTheCoresBestSpeed(t *testing.T) {
	now := time.Now()
	r := room.New(hundredViewers, now)
	var classes [2]room.Class
	for i := range 50 {
		r.Admit(&classes[i%2], room.Price{Period: period, Size: group, Weight: 1, Resumes: i%2 == 0}, false, now)
	}
	for _, c := range []struct {
		each time.Duration // of the writes in a burst
		want time.Duration
	}{{40 * ms, 1110 * ms}, {200 * ms, 1110 * ms}, {10 * ms, 500 * ms}} {
		for range time.Second / c.each {
			w := room.Write{Work: room.Work(group, 1), Began: now}
			now = now.Add(c.each)
			r.Done(w, now)
		}
		if got, idle := r.ResumeTime(true), r.ResumeTime(false); (got-c.want).Abs() > 5*ms || (idle-500*ms).Abs() > ms {
			t.Errorf("after writes of %v it is %v, or %v with no queue, want %v", c.each, got, idle, c.want)
		}
	}
}

func TestAPortThatFallsBelowEgressIsReportedAndKeepsItsRoomForMovers(t *testing.T) {
	w := newWorld(machine{port: 1e9, queue: 20 * ms, cores: 10e9}, 1)
	w.room = room.New(room.Config{Cores: 1, Egress: w.port}, w.time())
	w.run(period)
	w.offer(240, viewer{}, 5*time.Second)
	w.run(10 * time.Second)
	set := w.room.Figures(w.time())
	w.port, w.refused = 0.7e9, 0
	w.run(10 * time.Second)
	w.offer(24, viewer{mover: true}, 300*ms)
	if w.run(period); set.Port != 0.95e9 || set.Narrow || !w.room.Figures(w.time()).Narrow || w.refused > 0 {
		t.Errorf("%+v became %+v, and %d were refused", set, w.room.Figures(w.time()), w.refused)
	}
	w.port = 1e9
	if w.run(time.Minute); w.room.Figures(w.time()).Port != set.Port {
		t.Errorf("a minute after the port has healed: %+v", w.room.Figures(w.time()))
	}
}
