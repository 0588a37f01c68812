package link

import (
	"math/rand/v2"
	"net"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// A lane on a long path starts by sending padding, so that its first burst
	// doesn't spend half a dozen round trips on opening TCP's windows.
	warmBytes = 2 << 20
	padSize   = 16 << 10
	warmTime  = time.Second           // at most, which also spares a slow path
	longPath  = 10 * time.Millisecond // round trip

	// Every 10 s, BBR all but stops a connection for 200 ms, to drain the queue
	// that it may have built. A lane that keeps up has built none, so it restarts
	// BBR before then. One that is backlogged doesn't, and is drained as usual.
	// A restart during the repair of a loss costs the window, so it is put off
	// for as long as it can be.
	restartInterval, restartDeadline = 6 * time.Second, 9 * time.Second

	// BBR is restarted for a burst too. It may have taken the rate of the live
	// feeds for the path's, and would need seconds to find out otherwise.
	burstRestartInterval = time.Second
)

// A window keeps a media lane's congestion window ready for a burst. Its times
// are on the link's clock.
type window struct {
	conn, path  net.Conn
	warmFrom    time.Duration
	padding     int // bytes still to send
	restartedAt time.Duration
	keptUp      bool // the lane has been without a backlog since the last burst
}

// warming says when a lane pads, and which connection knows by then how long the path is. An idle lane's only round
// trips are those of its handshake, which may have met a queue.
type warming struct {
	path  net.Conn
	after time.Duration
}

func newWindow(conn net.Conn, now time.Duration, warm warming) window {
	return window{conn: conn, path: warm.path, warmFrom: now + warm.after, padding: warmBytes, restartedAt: now}
}

// warmAfter is how long a new link puts its padding off. After a loss the port is needed for the backlog, and for viewers who return.
// Links that come back together must not pad together then.
func (m *Manager) warmAfter() time.Duration {
	const lately, recovery = time.Minute, 10 * time.Second
	if at := m.lostAt.Load(); at != nil && time.Since(*at) < lately {
		return recovery + rand.N(2*recovery)
	}
	return 0
}

// warming reports whether the lane should pad when it has nothing else to send.
func (w *window) warming(now time.Duration) bool {
	due := w.padding > 0 && now >= w.warmFrom && now < w.warmFrom+warmTime
	if due && w.padding == warmBytes && kernelRoundTrip(w.path) < longPath {
		w.padding, due = 0, false
	}
	return due
}

func (w *window) pad() wire.Message {
	w.padding -= padSize
	return wire.Idle{Padding: padSize}
}

// keep is called at ticks when the lane has no backlog.
func (w *window) keep(now time.Duration) {
	w.keptUp = true
	if age := now - w.restartedAt; age >= restartDeadline || age >= restartInterval && !repairing(w.conn) {
		w.restart(now)
	}
}

// burst is called when a burst waits.
func (w *window) burst(now time.Duration) {
	if w.keptUp && now-w.restartedAt >= burstRestartInterval {
		if repairing(w.conn) {
			return
		}
		w.restart(now)
	}
	w.keptUp = false
}

func (w *window) restart(now time.Duration) {
	w.restartedAt = now
	restartBBR(w.conn)
}
