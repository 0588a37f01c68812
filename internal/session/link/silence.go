package link

import (
	"fmt"
	"time"
)

const (
	tickInterval      = 50 * time.Millisecond
	ticksPerHeartbeat = 2

	quietAfter = 300 * time.Millisecond
	downAfter  = time.Second

	// One lane alone gets this many round trips more. While the others are heard,
	// the likely cause is a lost packet, which TCP needs round trips to repair.
	repairTrips = 4
	// maxRepair keeps a wild round trip from switching the check off.
	maxRepair = 2 * time.Second

	// While media is heavy, the control lane's silence counts for less: its
	// heartbeats may be behind that media in the queue of a slow path.
	heavyBytes    = 1 << 10 // in one tick
	heavyDiscount = 5
)

// A laneActivity is what one lane has received during a tick.
type laneActivity struct {
	bytes uint64
	busy  bool // we were not listening
}

// A watchdog measures how long each lane of a link has been silent.
//
// It counts only time in which this process ran and listened. A tick that comes
// late counts as an ordinary one, so a relay that wakes from a pause reads its
// sockets before it blames a peer.
type watchdog struct {
	silent []time.Duration // by lane
}

// observe accounts for one tick on the lanes in use, whose number never falls.
// kernel returns how long the kernel has had nothing for a lane, which is less
// when its reader is starved or a TLS record is still coming in.
func (w *watchdog) observe(elapsed time.Duration, lanes []laneActivity, kernel func(lane int) time.Duration) {
	step := min(elapsed, tickInterval*3/2)
	w.silent = append(w.silent, make([]time.Duration, len(lanes)-len(w.silent))...)
	var total uint64
	for _, h := range lanes {
		total += h.bytes
	}
	for i, h := range lanes {
		switch {
		case h.bytes > 0 || h.busy:
			w.silent[i] = 0
		case i == controlLane && total >= heavyBytes:
			w.silent[i] += step / heavyDiscount
		default:
			w.silent[i] += step
		}
		if w.silent[i] > quietAfter/2 {
			w.silent[i] = min(w.silent[i], kernel(i))
		}
	}
}

// verdict reports whether the link is quiet, and an error if it is down.
func (w *watchdog) verdict(roundTrip time.Duration) (quiet bool, down error) {
	all, worst := w.silent[0], 0
	for i, s := range w.silent {
		all = min(all, s)
		if s > w.silent[worst] {
			worst = i
		}
	}
	one := w.silent[worst] - min(repairTrips*roundTrip, maxRepair)
	switch {
	case all >= downAfter:
		down = fmt.Errorf("nothing heard for %v", all.Round(tickInterval))
	case one >= downAfter:
		down = fmt.Errorf("nothing heard on connection %d for %v", worst, w.silent[worst].Round(tickInterval))
	}
	return max(all, one) >= quietAfter, down
}
