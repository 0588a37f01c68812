package quicmux

import (
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

// firstTrip is the most of a handshake's wait that is put down to the path. On a longer path that costs a probe or two.
const firstTrip = 200 * time.Millisecond

// The first measurement of a round trip is looked for so often, and so many times.
const (
	lookEvery = 5 * time.Millisecond
	maxLooks  = 400
)

// ForgetWait is for a connection that has just been dialled. If its first packets waited for a relay that was paused, quic-go
// has taken that for the round trip, and would wait three times as long to repeat one that is lost.
// It changes nothing if the library is not laid out as expected.
func ForgetWait(conn *quic.Conn) {
	// The deviation is the last thing that the first measurement sets.
	measured := func() bool { return conn.ConnectionStats().MeanDeviation > 0 }
	if measured() {
		capEstimate(conn)
		return
	}
	// The answer to a hello that has since been repeated completes the handshake, and is not timed. That to the repeat follows.
	go func() {
		for looks := 0; looks < maxLooks && !measured() && conn.Context().Err() == nil; looks++ {
			time.Sleep(lookEvery)
		}
		capEstimate(conn)
	}()
}

func capEstimate(conn *quic.Conn) {
	for name, most := range map[string]time.Duration{"smoothedRTT": firstTrip, "meanDeviation": firstTrip / 2} {
		f := field(conn, "rttStats", name)
		if !f.IsValid() {
			continue
		}
		if estimate, ok := expose(f).Interface().(*atomic.Int64); ok {
			estimate.Store(min(estimate.Load(), int64(most)))
		}
	}
}
