package transport

import (
	"net/netip"
	"sync"

	"github.com/hitless/hitless/internal/transport/socket"
)

// placesForOne is how many hellos from one address may be in a purpose's queue, for each core. Its others wait
// their turn for those places. So a crowd behind one NAT has every turn that nobody else wants, and holds nobody up.
const placesForOne = 8

// addressQueues has a queue for each address and purpose that has a hello waiting.
type addressQueues struct {
	places int

	mu      sync.Mutex
	all     map[addressKey]*addressQueue
	longest *addressQueue
	hellos  int
}

type addressKey struct {
	from    netip.Prefix
	purpose Purpose
}

type addressQueue struct {
	turnQueue
	key    addressKey
	hellos int // those that have a place too
}

// join counts a hello. quit must follow.
func (a *addressQueues) join(p Purpose, from netip.Addr) *addressQueue {
	key := addressKey{socket.Subscriber(from), p}
	a.mu.Lock()
	defer a.mu.Unlock()
	q := a.all[key]
	if q == nil {
		q = &addressQueue{key: key, turnQueue: turnQueue{turns: make(chan struct{}, a.places), ousted: make(chan struct{})}}
		a.all[key] = q
	}
	a.hellos++
	if q.hellos++; p < Peer && (a.longest == nil || q.hellos > a.longest.hellos) {
		a.longest = q
	}
	return q
}

func (a *addressQueues) quit(q *addressQueue) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hellos--
	if q.hellos--; q.hellos == 0 {
		delete(a.all, q.key)
	}
}

func (a *addressQueues) find(p Purpose, from netip.Addr) *addressQueue {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.all[addressKey{socket.Subscriber(from), p}]
}

// MakeRoom is for a client that finds too many waiting. If most are from one other address, it refuses one of those, and reports true.
func (h *HandshakeQueue) MakeRoom(from netip.Addr) bool {
	a := &h.addresses
	a.mu.Lock()
	defer a.mu.Unlock()
	q := a.longest
	if q == nil || 2*q.hellos <= a.hellos || q.key.from == socket.Subscriber(from) {
		return false
	}
	select {
	case q.ousted <- struct{}{}:
		return true
	default:
		return false
	}
}
