package room_test

import (
	"math"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// tenThousandPackets is a relay whose port carries so many full ones a second.
var tenThousandPackets = room.Config{Cores: 8, Egress: 10_000 * 8 * 1500 / 0.95}

func TestHandshakesTakeABoundedShareOfThePort(t *testing.T) {
	const packets = 12 // of each
	for _, c := range []struct {
		rank  room.Rank
		lag   time.Duration
		share float64
	}{
		{room.Mover, 0, 0.75}, {room.Mover, 100 * ms, 0.25}, {room.Mover, time.Second, 0.25},
		{room.Newcomer, 0, 0.5}, {room.Newcomer, 100 * ms, 0.125}, {room.Newcomer, time.Second, 0.03},
		{room.Spare, 0, 0.5}, {room.Spare, 100 * ms, 1.0 / 16},
	} {
		start := time.Unix(0, 0)
		r, n := room.New(tenThousandPackets, start), 0
		for now := start; now.Sub(start) < 10*time.Second && n < 100_000; n++ {
			now = now.Add(r.Handshake(c.rank, c.lag, now))
		}
		if share := float64(n*packets) / 100_000; math.Abs(share-c.share) > 0.01 {
			t.Errorf("%+v: handshakes took %.2f", c, share)
		}
	}
}

func TestNewcomersHandshakesWaitForMovers(t *testing.T) {
	now := time.Unix(0, 0)
	r := room.New(tenThousandPackets, now)
	for range 8 {
		r.Handshake(room.Newcomer, 0, now)
	}
	first := r.Handshake(room.Mover, 0, now)
	for range 100 {
		r.Handshake(room.Mover, 0, now)
	}
	if newcomer := r.Handshake(room.Newcomer, 0, now); first != 0 || newcomer < 150*ms {
		t.Errorf("a mover waited %v for newcomers, and a newcomer %v for movers", first, newcomer)
	}
}

func TestThoseWhoAreRefusedAreToldToComeBackAtAPaceThatTheRelayCanAfford(t *testing.T) {
	now := time.Unix(0, 0)
	r := room.New(tenThousandPackets, now)
	if mover, newcomer := r.Retry(true, true, now), r.Retry(false, true, now); mover != 500*ms || newcomer != time.Second {
		t.Errorf("the first were told %v and %v", mover, newcomer)
	}
	var last time.Duration
	for range 1500 {
		last = r.Retry(true, true, now)
	}
	// Four packets each, in a tenth of the port.
	if newcomer := r.Retry(false, true, now); (last-6500*ms).Abs() > 10*ms || newcomer > 1100*ms {
		t.Errorf("the last of 1,500 movers was told %v, and then a newcomer %v", last, newcomer)
	}
	for range 3500 {
		last = r.Retry(true, true, now)
	}
	if last != 7*time.Second {
		t.Errorf("the last of 5,000 was told %v, and could not be back within 10 s", last)
	}
	if later := r.Retry(true, true, now.Add(21*time.Second)); later != 500*ms {
		t.Errorf("once they had all been due, one was told %v", later)
	}
	r = room.New(tenThousandPackets, now)
	for range 1000 {
		last = r.Retry(false, false, now)
	}
	// Twelve packets each, in half of the port.
	if (last - 3400*ms).Abs() > 10*ms {
		t.Errorf("the last of 1,000 newcomers for whom there is room was told %v", last)
	}
}

func TestSmallWritesArePacedAsPacketsOnlyWhileThePortHasTheTime(t *testing.T) {
	const small = 1000
	now := time.Unix(0, 0)
	r := room.New(tenThousandPackets, now)
	if got := r.Padded(small); math.Abs(got-8*1500) > 1 {
		t.Errorf("on an idle port it counts for %v bits", got)
	}
	fill(r, now, 0, 500*ms, time.Second, 1500*ms)
	if got := r.Padded(small); got < small || got > 1.25*small {
		t.Errorf("on a full one it counts for %v", got)
	}
}

// stormFor has the relay refuse thousands a second, while what it sends meets a port that is a tenth as fast, and waits for seconds.
func stormFor(r *room.Room, now time.Time, length time.Duration, refusals int) time.Time {
	for end := now.Add(length); now.Before(end); {
		for range room.ReadEvery / (100 * ms) {
			for range refusals {
				r.Retry(true, true, now)
			}
			began := now
			burst(r, now, 50*ms, 1, 8*20_000, func(since time.Duration, _ int) bool { return since > 5*ms })
			now = began.Add(100 * ms)
			r.Waited(3500*ms, now, now)
		}
		r.Read(room.Reading{CPU: 8 * room.ReadEvery}, now)
	}
	return now
}

func TestAStormIsNotTakenForFullness(t *testing.T) {
	for _, c := range []struct {
		refusals int
		length   time.Duration
		wantRoom bool
	}{{500, 20 * time.Second, true}, {0, 20 * time.Second, false}, {500, 80 * time.Second, false}} {
		now := time.Unix(0, 0)
		r := room.New(room.Config{Cores: 8, Egress: hundredViewers.Egress}, now)
		seats := fill(r, now, 0, 500*ms, time.Second, 1500*ms)
		now = now.Add(room.ReadEvery)
		r.Read(room.Reading{}, now)
		before := r.Figures(now).Port
		for i := range len(seats) / 2 {
			r.Leave(&seats[i])
		}
		now = stormFor(r, now, c.length, c.refusals)
		rate, left := r.Figures(now).Port, r.Left(true, now)
		if c.wantRoom != (left > 0.4) || c.wantRoom != (rate > 0.95*before) || !r.Full(false, now) {
			t.Errorf("%+v: with half its viewers it has %.2f left for movers, and a port of %.3g that was %.3g", c, left, rate, before)
		}
	}
}

func TestLinksThatCatchUpInAStormLeaveViewersThePort(t *testing.T) {
	now := time.Unix(0, 0)
	r := room.New(hundredViewers, now)
	read := func(forwarded float64) {
		now = now.Add(room.ReadEvery)
		r.Read(room.Reading{Forwarded: forwarded * room.ReadEvery.Seconds()}, now)
	}
	fill(r, now, 0)
	read(5 * bitrate)
	read(5 * bitrate)
	for range 3 {
		for range 10_000 {
			r.Retry(true, true, now)
		}
		read(100 * bitrate)
	}
	if got := r.Figures(now).Port / bitrate; math.Abs(got-90) > 1 {
		t.Errorf("the port has room for %.0f viewers", got)
	}
}

func TestHandshakesLeaveTheCoresToGroupsThatAreLaterThanUsual(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{700 * ms: 0, time.Second: 16 * 1500 * time.Microsecond / 8} {
		now := time.Unix(0, 0)
		r := room.New(room.Config{Cores: 8}, now)
		for range 3 {
			r.Waited(600*ms, now, now)
			now = now.Add(room.ReadEvery)
			r.Read(room.Reading{}, now)
		}
		if r.Handshake(room.Mover, lag, now); r.Handshake(room.Mover, lag, now) != want {
			t.Errorf("with a lag of %v, handshakes are not %v apart", lag, want)
		}
	}
}

func TestNewcomersAskLessOftenAtARelayThatStaysFull(t *testing.T) {
	now := time.Unix(0, 0)
	r, asks := room.New(tenThousandPackets, now), 0
	for ; now.Unix() < 60; asks++ {
		now = now.Add(r.Retry(false, true, now))
	}
	if fill(r, now, 0); asks > 15 || r.Retry(false, true, now) != time.Second {
		t.Errorf("one asked %d times in a minute, or is kept away though others have got in", asks)
	}
}

func TestGroupsThatAStormKeepsFromComingCountAsLate(t *testing.T) {
	for cpu, want := range map[time.Duration]bool{room.ReadEvery / 2: false, 2 * room.ReadEvery: true} {
		now := time.Unix(0, 0)
		r := room.New(hundredViewers, now)
		fill(r, now, 0)
		for range 3 {
			now = now.Add(room.ReadEvery)
			for range 5000 {
				r.Retry(true, true, now)
			}
			r.Read(room.Reading{CPU: cpu}, now)
		}
		if r.Late(0) != want {
			t.Errorf("with %v of CPU time, late is not %v", cpu, want)
		}
	}
}
