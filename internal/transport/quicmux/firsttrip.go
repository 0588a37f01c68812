package quicmux

import (
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

// firstTrip is the most of a handshake's wait that is put down to the path. On a longer path that costs a probe or two.
const firstTrip = 200 * time.Millisecond

// crowdPatience is the least that a viewer waits to repeat the end of its handshake. At a round trip of 2 ms,
// a relay that took that long would otherwise be sent eight more packets.
const crowdPatience = 100 * time.Millisecond

// The first measurement of a round trip is looked for so often, and so many times.
const (
	lookEvery = 5 * time.Millisecond
	maxLooks  = 400
)

// TemperFirstTrip is for a connection that has just been dialled. quic-go repeats a packet after three times the first round trip.
// That is too late if the hello waited for a relay that was paused, and too soon for one of a crowd at a relay that is near.
// It changes nothing if the library is not laid out as expected.
func TemperFirstTrip(conn *quic.Conn, inCrowd bool) {
	var leastDeviation time.Duration
	if inCrowd {
		leastDeviation = crowdPatience / 4
	}
	temper := func() {
		clampEstimate(conn, "smoothedRTT", 0, firstTrip)
		clampEstimate(conn, "meanDeviation", leastDeviation, firstTrip/2)
	}
	// The deviation is the last thing that the first measurement sets.
	measured := func() bool { return conn.ConnectionStats().MeanDeviation > 0 }
	if measured() {
		temper()
		return
	}
	// The answer to a hello that has since been repeated completes the handshake, and is not timed. That to the repeat follows.
	go func() {
		for looks := 0; looks < maxLooks && !measured() && conn.Context().Err() == nil; looks++ {
			time.Sleep(lookEvery)
		}
		temper()
	}()
}

func clampEstimate(conn *quic.Conn, name string, least, most time.Duration) {
	if e := estimate(conn, name); e != nil {
		e.Store(min(max(e.Load(), int64(least)), int64(most)))
	}
}

// estimate returns one of the library's figures for the round trip, or nil.
func estimate(conn *quic.Conn, name string) (e *atomic.Int64) {
	if f := field(conn, "rttStats", name); f.IsValid() {
		e, _ = expose(f).Interface().(*atomic.Int64)
	}
	return e
}
