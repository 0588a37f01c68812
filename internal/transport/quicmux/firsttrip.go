package quicmux

import (
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

// firstTrip is the most of a handshake's wait that is put down to the path. On a longer path that costs a probe or two.
const firstTrip = 200 * time.Millisecond

// ForgetWait is for a connection that has just been dialled. If its first packets waited for a relay that was paused, quic-go
// has taken that for the round trip, and would wait three times as long to repeat one that is lost.
// It changes nothing if the library is not laid out as expected.
func ForgetWait(conn *quic.Conn) {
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
