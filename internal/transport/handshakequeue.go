package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

// ErrBusy is matched by the error of a dial that the relay refused before the key
// exchange. The relay is alive, and full or behind.
var ErrBusy = errors.New("the relay is too busy to take this connection")

// busyAlert is internal_error, which crypto/tls sends for any refused hello.
const busyAlert = tls.AlertError(80)

// busyRecord is that alert, as a fatal one in a record of its own.
var busyRecord = []byte{21, 3, 3, 0, 2, 2, byte(busyAlert)}

// refusedAsBusy recognises a HandshakeQueue's refusal, and a QUIC listener's.
func refusedAsBusy(err error) bool {
	if e, ok := errors.AsType[*quic.TransportError](err); ok {
		const cryptoError = 0x100
		return e.Remote && (e.ErrorCode == quic.ConnectionRefused || e.ErrorCode == cryptoError+quic.TransportErrorCode(busyAlert))
	}
	e, ok := errors.AsType[*net.OpError](err) // an alert's type is not exported
	return ok && e.Op == "remote error" && e.Err.Error() == busyAlert.Error()
}

// HandshakeQueue stands between a client's hello and the key exchange, where a refusal costs
// one small packet and no cryptography.
//
// A handshake and the join after it cost as much as dozens of sends, and Go's
// scheduler knows no priorities: with a thousand handshakes runnable, a send that
// yields, or a preempted holder of a lock, waits for them all. So handshakes wait
// here instead, in a queue for each Purpose, where no crowd of another can hold them up.
type HandshakeQueue struct {
	// Cores is how many the relay has. 0 means this process's.
	Cores int
	// Busy reports whether the relay would turn a viewer away. It is asked only
	// for a viewer's purposes, so it can never lock out a source.
	Busy func(Purpose, netip.Addr) bool
	// Turn, if set, waits until the handshake of a client that may be a viewer can begin, and reports false if ctx ends first.
	Turn func(context.Context, Purpose, netip.Addr) bool
	// Pause is how long each core should rest between handshakes just now.
	Pause func(Purpose) time.Duration
	// OnRefusal is called for each client that is refused, spares and peers aside.
	OnRefusal func()

	waiting   atomic.Int64
	queues    [len(policies)]turnQueue
	addresses addressQueues
}

// Guard returns conf with its handshakes passing through h. Call it once.
func (h *HandshakeQueue) Guard(conf *tls.Config) *tls.Config {
	cores := cmp.Or(h.Cores, runtime.GOMAXPROCS(0))
	for i := range h.queues {
		h.queues[i].turns = make(chan struct{}, cores)
	}
	h.addresses.places, h.addresses.all = placesForOne*cores, map[addressKey]*addressQueue{}
	conf = conf.Clone()
	conf.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		p := purposeOfHello(hello)
		err := h.enter(hello.Context(), p, addressOfHello(hello), hello.Conn)
		if errors.Is(err, ErrBusy) && p.isClient() {
			h.OnRefusal()
		}
		return nil, err
	}
	return conf
}

// WouldRefuse reports whether a hello that came now would be refused at once.
func (h *HandshakeQueue) WouldRefuse(p Purpose, from netip.Addr) bool {
	t, wait := &policies[p], h.queues[p].wait()
	if own := h.addresses.find(p, from); own != nil {
		wait += own.wait()
	}
	return wait > t.patience || p.watches() && h.Busy(p, from) || h.waiting.Load() >= t.maxWaiting && !h.MakeRoom(from)
}

func (h *HandshakeQueue) enter(ctx context.Context, p Purpose, from netip.Addr, conn net.Conn) error {
	q, t := &h.queues[p], &policies[p]
	// A stock client may be a new player, whose further connections would join those that wait.
	full := func() bool {
		return p.watches() && h.Busy(p, from) || p == Unstated && h.queues[Player].wait() > t.patience
	}
	waiting := &h.waiting
	if p >= Peer {
		waiting = &q.own // or those who only claim to be relays could keep clients out
	}
	defer waiting.Add(-1)
	if waiting.Add(1) > t.maxWaiting && (p >= Peer || !h.MakeRoom(from)) || full() {
		return ErrBusy
	}
	if !h.awaitTurn(ctx, p, from) {
		return ErrBusy
	}
	own := h.addresses.join(p, from)
	defer h.addresses.quit(own)
	if !own.await(ctx, t.patience-q.wait(), t.smoothing) {
		return ErrBusy
	}
	defer own.leave()
	if !q.await(ctx, t.patience, t.smoothing) {
		return ErrBusy
	}
	defer q.leave()
	// Those who have left, or for whom no room is left, do not use up a turn.
	if abandoned(conn) {
		return net.ErrClosed
	}
	if full() {
		return ErrBusy
	}
	// Each core lets one in for each pass through the runnable goroutines.
	if p != Link {
		time.Sleep(h.Pause(p))
	}
	runtime.Gosched()
	return nil
}

func (h *HandshakeQueue) awaitTurn(ctx context.Context, p Purpose, from netip.Addr) bool {
	if h.Turn == nil || p == Publish || p >= Peer {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, policies[p].patience)
	defer cancel()
	return h.Turn(ctx, p, from)
}

// turnQueue is first come, first served, and knows how fast it moves.
type turnQueue struct {
	turns  chan struct{} // a place for each that may be served at once
	ousted chan struct{} // refuses the one that has waited longest
	own    atomic.Int64  // those in it, for a purpose that is counted apart

	mu      sync.Mutex
	waiting int
	moved   time.Time     // when the queue formed, or last moved
	step    time.Duration // the usual time between moves
}

// await waits for a turn. It reports false at once if that would take longer than
// patience, so that the client still has time to go elsewhere. It goes by the pace of the last smoothing turns.
func (q *turnQueue) await(ctx context.Context, patience time.Duration, smoothing int) bool {
	select {
	case q.turns <- struct{}{}:
		return true
	default:
	}
	q.mu.Lock()
	if q.waiting == 0 {
		q.moved, q.step = time.Now(), 0
	}
	if q.waitLocked() > patience {
		q.mu.Unlock()
		return false
	}
	q.waiting++
	q.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	served := false
	select {
	case q.turns <- struct{}{}:
		served = true
	case <-q.ousted:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting--
	if served {
		// One long step is a hiccup, and must not turn a whole crowd away.
		const longest = 25 * time.Millisecond
		now := time.Now()
		q.step += (min(now.Sub(q.moved), longest) - q.step) / time.Duration(smoothing)
		q.moved = now
	}
	return served
}

func (q *turnQueue) waitLocked() time.Duration { return time.Duration(q.waiting) * q.step }

// wait is how long a newcomer would wait.
func (q *turnQueue) wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waitLocked()
}

func (q *turnQueue) leave() { <-q.turns }
