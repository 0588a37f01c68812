package quicmux

import (
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

// longestBackoff bounds what backoff adds to a probe's timeout.
const longestBackoff = 3 * time.Second

// backoff keeps the probes' timeout long until a packet has been timed again, as Karn's algorithm does on TCP.
//
// quic-go forgets a packet when it repeats it, and starts its doubling afresh whenever a bare acknowledgement is acknowledged.
// So once the round trip has leapt past the timeout it may never be measured, and one message is repeated for ever, several times a second.
type backoff struct {
	conn  *quic.Conn
	since int64  // when the first packet went since one was timed, or 0
	heard uint64 // packets, when the last one went

	delay *atomic.Int64 // the library's max_ack_delay, while that is raised
	usual int64
}

// sent takes a packet that must be acknowledged.
func (b *backoff) sent(now int64) {
	before := b.heard
	if b.heard = b.conn.ConnectionStats().PacketsReceived; b.since == 0 {
		b.since = now
	}
	const least = int64(50 * time.Millisecond)
	if b.heard == before || now-b.since < least { // in silence the library's own doubling holds
		return
	}
	if b.delay == nil {
		if b.delay = estimate(b.conn, "maxAckDelay"); b.delay == nil {
			return
		}
		b.usual = b.delay.Load()
	}
	b.delay.Store(b.usual + min(now-b.since, int64(longestBackoff)))
}

// acked takes the acknowledgement of one that had not been repeated.
func (b *backoff) acked() {
	if b.delay != nil {
		b.delay.Store(b.usual)
	}
	b.since, b.delay = 0, nil
}
