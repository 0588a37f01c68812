package link

import (
	"testing"
	"time"
)

// govern sends an endless burst for three seconds over a path with a rate, in
// bytes a second, and a queue that others keep. It returns the bytes delivered
// and the longest queue of its own making, both in the last second.
func govern(rate int, standing time.Duration, live int) (delivered int64, queue time.Duration) {
	const trip, step = 2 * oneWay, time.Millisecond
	var f flight
	var waiting int
	acks := make([]int, (trip+standing)/step)
	g := newGovernor(trip, func() flight { return f })
	for tick := range 3000 {
		sent := live / 1000
		for g.admit(time.Duration(tick) * step) {
			sent += writeSize
		}
		passed := min(waiting+sent, rate/1000)
		waiting += sent - passed
		acked := acks[tick%len(acks)]
		acks[tick%len(acks)] = passed
		own := time.Duration(waiting) * time.Second / time.Duration(rate)
		f = flight{bytes: f.bytes + sent - acked, delivered: f.delivered + int64(acked), queueing: standing + own}
		if tick >= 2000 {
			delivered, queue = delivered+int64(acked), max(queue, own)
		}
	}
	return delivered, queue
}

func TestBurstsFillAPathButNotItsQueue(t *testing.T) {
	for _, rate := range []int{12e6, 125e6, 1250e6} {
		if delivered, queue := govern(rate, 0, rate/4); delivered < int64(rate)*9/10 || queue > oneWay {
			t.Errorf("at %d bytes a second: delivered %d, with a queue of %v", rate, delivered, queue)
		}
	}
}

func TestBurstsGetThroughAQueueThatOthersKeep(t *testing.T) {
	const live = 100e6
	if delivered, _ := govern(1250e6, 200*time.Millisecond, live); delivered < live*5/4 {
		t.Errorf("delivered %d bytes a second, of which %v were live", delivered, live)
	}
}

// burstAllowed returns how much of a burst may leave at once, with nothing in flight.
func burstAllowed(g *governor, now time.Duration) (bytes int) {
	for g.admit(now) {
		bytes += writeSize
	}
	return bytes
}

func TestAHedgeThatMeetsABusyPeerLeavesTheLimitAlone(t *testing.T) {
	f := flight{queueing: 25 * time.Millisecond}
	g := newGovernor(2*oneWay, func() flight { return f })
	for now := time.Second; now < 2*time.Second; now += 50 * time.Millisecond {
		g.admit(now)
		f.delivered += writeSize
	}
	if got, want := burstAllowed(g, 4*time.Second), burstAllowed(newGovernor(2*oneWay, g.measure), 4*time.Second); got != want {
		t.Errorf("a failover may send %d bytes at once, and %d on a new link", got, want)
	}
}

func TestALimitThatHasFallenIsKeptOnlyForAWhile(t *testing.T) {
	f := flight{queueing: 50 * time.Millisecond}
	g := newGovernor(2*oneWay, func() flight { return f })
	first := burstAllowed(g, time.Second)
	for now := time.Second; now < 2*time.Second; now += 50 * time.Millisecond {
		burstAllowed(g, now)
		f.delivered += writeSize
	}
	if soon := burstAllowed(g, 4*time.Second); soon > leastFlight {
		t.Errorf("2 s after a burst that filled the path, the next may send %d bytes at once", soon)
	}
	if later := burstAllowed(g, time.Minute); later != first {
		t.Errorf("a minute later one may send %d bytes at once, and %d on a new link", later, first)
	}
}
