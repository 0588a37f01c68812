package ledger

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Each byte that a connection has sent is taken to hold readFactor, since a parser makes much
// of a little. No parser's buffers hold over maxRead.
const readFactor, maxRead = 8, 512 << 10

// oneWrite is what a viewer who is watching may leave waiting for its socket.
const oneWrite = 160 << 10

// Holder is a session that has taken over a connection.
type Holder interface {
	// Use reports whether the relay has admitted the session by some other measure, so that the
	// connection itself does not count here, and how much of its load that covers. It must take no lock.
	Use() (inUse bool, covered int64)
	// GiveWay tells the client why its connection is about to be closed.
	GiveWay()
}

// Account is what one connection holds. Its methods may be called with any lock held.
type Account struct {
	ledger *Ledger
	abort  func()
	holder atomic.Pointer[Holder]
	// served is its place in the order of first answers, and then of first waits for one, or 0.
	served atomic.Uint64
	// See pace.go. shared is nil unless it is open and paced.
	allowance *rate.Limiter
	shared    atomic.Pointer[rate.Limiter]
	earned    atomic.Int64

	mu           sync.Mutex
	pool         *pool
	entry, idle  *list.Element
	closed       bool
	spared       bool  // by the latest sweep
	own, read    int64 // the connection, and what it has sent
	unsent       int64
	load         int64 // streams, unread bytes and requests
	inUse        bool  // this and the next as of the latest sweep
	covered      int64
	counted      int64 // in the pool's total
	countedSoFar int64 // summed over the sweeps since that was 0
}

// change calls f with the lock held, and reports whether the account is still open.
func (a *Account) change(f func()) bool {
	if a == nil {
		return true
	}
	a.mu.Lock()
	if a.closed {
		a.mu.Unlock()
		return false
	}
	f()
	p, grew := a.pool, a.recount()
	a.mu.Unlock()
	if grew {
		a.ledger.sweep(p)
	}
	return true
}

// recount brings the pool's total up to date, and reports whether it grew.
func (a *Account) recount() bool {
	n := max(a.load-a.covered, 0)
	if a.inUse {
		n += max(a.unsent-oneWrite, 0)
	} else {
		n += a.own + a.read + a.unsent
	}
	if n == 0 {
		a.countedSoFar = 0
	}
	more := n - a.counted
	if a.counted = n; more != 0 {
		a.pool.total.Add(more)
	}
	return more > 0
}

// Add counts n bytes before they are taken, or gives them back if n is negative.
// It reports false once the connection has had to give way.
func (a *Account) Add(n int64) bool { return a.change(func() { a.load += n }) }

// Read counts n bytes that the connection has sent, and reports whether it did. A session
// that has been let in counts for itself what becomes of them.
func (a *Account) Read(n int) (counted bool) {
	a.change(func() {
		if counted = !a.isLetIn(); counted {
			a.read = min(a.read+readFactor*int64(n), maxRead)
		}
	})
	return counted
}

// Unsent says how many bytes are held because the client does not take what it is sent.
func (a *Account) Unsent(n int) { a.change(func() { a.unsent = int64(n) }) }

// Settle says that what the connection has sent so far has been dealt with.
func (a *Account) Settle() { a.change(func() { a.read = 0 }) }

// Served says that the connection has had an answer. Sweeps leave half a share to those who had one first.
func (a *Account) Served() {
	if a == nil {
		return
	}
	if place := a.served.Load(); place == 0 || place > unanswered {
		a.served.Store(a.ledger.served.Add(1))
	}
}

// Listed says that the operator vouches for the connection, which puts it before them all.
func (a *Account) Listed() {
	if a != nil {
		a.served.Store(1)
	}
}

// unanswered puts a place behind those of all who have been served.
const unanswered = 1 << 62

// KeptWaiting says that the relay cannot answer yet. Sweeps leave such connections what those that were served leave of their half.
func (a *Account) KeptWaiting() {
	if a != nil && a.served.Load() == 0 {
		a.served.CompareAndSwap(0, unanswered+a.ledger.served.Add(1))
	}
}

// Aside runs wait, during which it is the relay that is behind. So the connection itself does
// not count meanwhile, and the caller must bound how many wait.
func (a *Account) Aside(wait func()) {
	var own int64
	a.change(func() { own, a.own = a.own, 0 })
	wait()
	a.change(func() { a.own = own })
}

// Move puts the account in a class, as its newest.
func (a *Account) Move(class Class) {
	a.change(func() {
		a.ledger.mu.Lock()
		defer a.ledger.mu.Unlock()
		a.pace(a.pool, class)
		a.leavePool()
		a.pool = &a.ledger.pools[class]
		a.entry, a.read = a.pool.accounts.PushBack(a), 0
		if a.idle != nil && a.isLetIn() {
			a.leaveIdle()
			a.enterIdle()
		}
	})
}

func (a *Account) leavePool() {
	if a.pool != nil {
		a.pool.accounts.Remove(a.entry)
		a.pool.total.Add(-a.counted)
	}
	a.counted, a.countedSoFar = 0, 0
}

// HeldBy names the session on the connection.
func (a *Account) HeldBy(h Holder) {
	if a != nil {
		a.holder.Store(&h)
	}
}

// Idle offers the connection's file to FreeFile, unless its Holder is found to be in use.
// One that is already idle keeps its place.
func (a *Account) Idle() {
	a.change(func() {
		a.ledger.mu.Lock()
		defer a.ledger.mu.Unlock()
		if a.idle == nil {
			a.enterIdle()
		}
	})
}

// IdleAgain is Idle for a connection that was in use until now, so it is the last to give way.
func (a *Account) IdleAgain() {
	a.Busy()
	a.Idle()
}

// Rest is Idle for a player's connection between two requests. It is offered only once the player seems to have gone.
func (a *Account) Rest() {
	a.change(func() {
		a.ledger.mu.Lock()
		defer a.ledger.mu.Unlock()
		if a.idle == nil {
			a.idle = a.ledger.resting.PushBack(idler{a, time.Now()})
		}
	})
}

// isLetIn reports whether the connection has a session that may watch or publish.
func (a *Account) isLetIn() bool {
	return a.pool != &a.ledger.pools[Stranger] && a.holder.Load() != nil
}

func (a *Account) enterIdle() {
	idlers := &a.ledger.idle
	if a.isLetIn() {
		idlers = &a.ledger.waiting
	}
	a.idle = idlers.PushBack(idler{a, time.Now()})
}

// Busy undoes Idle.
func (a *Account) Busy() {
	a.change(func() {
		a.ledger.mu.Lock()
		defer a.ledger.mu.Unlock()
		a.leaveIdle()
	})
}

func (a *Account) leaveIdle() {
	if a.idle != nil {
		a.ledger.idle.Remove(a.idle) // each does nothing to the other lists'
		a.ledger.waiting.Remove(a.idle)
		a.ledger.resting.Remove(a.idle)
		a.idle = nil
	}
}

// Close ends the account, and may be called more than once.
func (a *Account) Close() {
	if a != nil {
		a.close(nil)
	}
}

// close reports whether it was this call that ended the account. If from is set, it ends only one that is in that pool.
func (a *Account) close(from *pool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed || from != nil && from != a.pool {
		return false
	}
	a.closed = true
	a.shared.Store(nil)
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	a.leavePool()
	a.leaveIdle()
	return true
}

func (a *Account) use() (inUse bool, covered int64) {
	if h := a.holder.Load(); h != nil {
		return (*h).Use()
	}
	return false, 0
}

// review returns what the account held at the earlier sweeps together, and what it holds.
func (a *Account) review() (before, now int64) {
	inUse, covered := a.use()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return 0, 0
	}
	a.inUse, a.covered = inUse, covered
	a.recount()
	a.spared = false
	before = a.countedSoFar
	a.countedSoFar += a.counted
	return before, a.counted
}

// GiveWayIfUnused calls the Holder's GiveWay, unless it is in use. The connection is not aborted, so the client hears why.
func (a *Account) GiveWayIfUnused() {
	if a == nil {
		return
	}
	h := a.holder.Load()
	if inUse, _ := a.use(); !inUse && h != nil {
		(*h).GiveWay()
	}
}

func (a *Account) evict(from *pool) bool {
	if !a.close(from) {
		return false
	}
	a.ledger.evicted.Add(1)
	go func() {
		if h := a.holder.Load(); h != nil {
			(*h).GiveWay()
		}
		a.abort()
	}()
	return true
}
