package quicmux

import (
	"reflect"
	"time"

	"github.com/quic-go/quic-go"
)

// quic-go acknowledges every second packet on a line that spaces them, and each acknowledgement costs a relay as much as two packets.
// A viewer acknowledges as Chromium does instead: every tenth, or after a quarter of a round trip. A loss is still reported at once.
const (
	libraryPerAck, perAck = 2, 10
	// A wait under leastAckWait is not worth a timer: so short a path brings its packets in runs.
	leastAckWait, mostAckWait = 2 * time.Millisecond, 10 * time.Millisecond
)

// sparseAcks is used only by the connection's own goroutine. Its zero value changes nothing.
type sparseAcks struct {
	// These are the library's: the packets since its last acknowledgement, and when the next is due.
	count, alarm reflect.Value

	wait time.Duration
	due  int64 // when the library would have sent one, plus wait; or 0
}

func newSparseAcks(conn *quic.Conn) sparseAcks {
	count := field(conn, "receivedPacketHandler", "appDataPackets", "ackElicitingPacketsReceivedSinceLastAck")
	alarm := field(conn, "receivedPacketHandler", "appDataPackets", "ackAlarm")
	wait := min(conn.ConnectionStats().MinRTT/4, mostAckWait)
	if !count.CanInt() || !alarm.CanInt() || wait < leastAckWait {
		return sparseAcks{}
	}
	return sparseAcks{count: expose(count).Elem(), alarm: expose(alarm).Elem(), wait: wait}
}

// sent follows each packet that leaves. If that had an acknowledgement, the count starts again from below 0.
func (a *sparseAcks) sent() {
	if a.wait > 0 && a.count.Int() == 0 && a.alarm.Int() == 0 {
		a.count.SetInt(libraryPerAck - perAck)
		a.due = 0
	}
}

// received follows packets that may have come.
func (a *sparseAcks) received(now int64) {
	if a.wait == 0 || a.alarm.Int() == 0 || a.count.Int() < 2*libraryPerAck-perAck {
		return
	}
	if a.due == 0 {
		a.due = now + int64(a.wait)
	}
	a.alarm.SetInt(min(a.alarm.Int(), a.due))
}
