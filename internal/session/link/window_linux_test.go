package link

import (
	"net"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

// timedConn is one whose least round trip is known.
type timedConn struct {
	net.Conn
	socket.Stack
	least time.Duration
}

func (c *timedConn) Info() socket.Info {
	return socket.Info{State: 1, Min_rtt: uint32(c.least.Microseconds())}
}

func TestALinkThatReturnsPadsLaterAndOnlyIfItsPathIsLong(t *testing.T) {
	const queued = 200 * time.Millisecond
	m := new(Manager)
	if first := newWindow(&timedConn{least: queued}, 0, warming{&timedConn{least: queued}, m.warmAfter()}); !first.warming(0) {
		t.Error("a first link does not pad at once")
	}
	m.lostAt.Store(new(time.Now()))
	for path, pads := range map[time.Duration]bool{time.Millisecond: false, 40 * time.Millisecond: true} {
		control, after := &timedConn{least: queued}, m.warmAfter()
		w := newWindow(&timedConn{least: queued}, 0, warming{control, after})
		if w.warming(0) || after < 10*time.Second {
			t.Errorf("it pads after %v", after)
		}
		if control.least = path; w.warming(after) != pads {
			t.Errorf("on a path of %v it pads: %v", path, !pads)
		}
	}
}
