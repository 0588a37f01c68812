// Package ledger counts the memory and the files that a relay holds for its clients, and
// closes connections when those of one class together hold too much.
//
// Refusing the newest would let a few clients lock everybody out. So whoever has held the
// most for the longest gives way, which among equals is the oldest.
package ledger

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Class is what a connection has shown itself to be. No class can push out another.
type Class uint8

// The classes.
const (
	Stranger Class = iota // it has been allowed nothing yet
	Peer                  // it says that it is a relay, and its handshake is in progress
	Link                  // likewise, and it has the mesh's password
	Viewer                // it may watch, with a session or by HTTP
	Source                // it may publish, and has been asked for its channels
)

// divisors give each class its share of the memory.
var divisors = [...]int64{Stranger: 8, Peer: 32, Link: 32, Viewer: 4, Source: 8}

// What a stream that a client has opened may hold, its unread bytes aside.
const (
	UniCost  = 4 << 10
	BidiCost = 16 << 10 // it begins with a request
)

// Ledger has the accounts of one relay. A nil Ledger, and the nil Accounts that it opens, count nothing.
type Ledger struct {
	memory  int64
	pools   [len(divisors)]pool
	evicted atomic.Uint64
	served  atomic.Uint64 // see Account.Served
	// See pace.go.
	strangers, viewers, requests *rate.Limiter

	mu sync.Mutex // taken after an Account's; guards the lists
	// These are of idler, oldest first. Sessions that have been let in are apart, since they may be waiting for a channel.
	// So are players' connections.
	idle, waiting, resting list.List
}

// pool is the accounts of one class.
type pool struct {
	limit     int64
	total     atomic.Int64
	accounts  list.List // oldest first
	sweeping  sync.Mutex
	pressedAt atomic.Pointer[time.Time] // when a sweep last closed one
}

// idler is an account whose file may be taken.
type idler struct {
	*Account
	since time.Time
}

// New returns the ledger of a process that may use so many bytes and cores.
func New(memory int64, cores int) *Ledger {
	l := &Ledger{memory: memory, strangers: perSecond(cores * sharedPerCore), viewers: perSecond(cores * sharedPerCore), requests: perSecond(cores * requestsPerCore)}
	for class, divisor := range divisors {
		l.pools[class].limit = memory / divisor
	}
	return l
}

// Fit returns how many things of some cost fit a share of the memory, and at most most.
func (l *Ledger) Fit(share float64, cost, most int64) int64 {
	if l == nil {
		return most
	}
	return min(most, int64(share*float64(l.memory/cost)))
}

// Held returns how many bytes are counted in all.
func (l *Ledger) Held() (bytes int64) {
	for i := range l.pools {
		bytes += l.pools[i].total.Load()
	}
	return bytes
}

// Evicted returns how many connections have had to give way.
func (l *Ledger) Evicted() uint64 { return l.evicted.Load() }

// Open begins the account of a Stranger whose connection costs so much. If it must give way, abort is called on a new goroutine.
func (l *Ledger) Open(cost int64, abort func()) *Account {
	if l == nil {
		return nil
	}
	a := &Account{ledger: l, abort: abort, own: cost, allowance: rate.NewLimiter(ownPerSecond, ownBurst)}
	a.Move(Stranger)
	return a
}

// holding is an account as a sweep found it.
type holding struct {
	*Account
	before, now int64
	served      uint64
}

// sweep brings a pool that is over its limit down to seven eighths of it. It ranks accounts by
// what they held at earlier sweeps, so one that holds much for a moment outlives those that keep it.
func (l *Ledger) sweep(p *pool) {
	if p.total.Load() <= p.limit || !p.sweeping.TryLock() {
		return
	}
	defer p.sweeping.Unlock()
	l.mu.Lock()
	all := make([]holding, 0, p.accounts.Len())
	for e := p.accounts.Front(); e != nil; e = e.Next() {
		all = append(all, holding{Account: e.Value.(*Account)})
	}
	l.mu.Unlock()
	for i := range all {
		all[i].before, all[i].now = all[i].review()
		all[i].served = all[i].Account.served.Load()
	}
	all = slices.DeleteFunc(all, func(h holding) bool { return h.now == 0 })
	// What others add meanwhile is for the next sweep, or this one would go on to the innocent.
	over := p.limit/8 - p.limit
	for _, h := range all {
		over += h.now
	}
	all = withoutSeniors(all, p.limit/2)
	slices.SortStableFunc(all, func(a, b holding) int { return cmp.Or(cmp.Compare(b.before, a.before), cmp.Compare(b.now, a.now)) })
	for ; over > 0 && len(all) > 0; all = all[1:] {
		over -= all[0].now
		all[0].evict(p)
		p.pressedAt.Store(new(time.Now()))
	}
}

// withoutSeniors leaves out those who were served first, as far as they fit some room.
// A cache holds as much as any hog, and differs only in having been there before the flood.
func withoutSeniors(all []holding, room int64) []holding {
	served := slices.DeleteFunc(slices.Clone(all), func(h holding) bool { return h.served == 0 })
	slices.SortFunc(served, func(a, b holding) int { return cmp.Compare(a.served, b.served) })
	spared := map[*Account]bool{}
	for _, h := range served {
		if h.now <= room {
			room -= h.now
			spared[h.Account] = true
			h.mu.Lock()
			h.spared = h.served < unanswered // or those who only wait could ask at any rate
			h.mu.Unlock()
		}
	}
	return slices.DeleteFunc(all, func(h holding) bool { return spared[h.Account] })
}

// grace is how long an honest client may need from its hello to its first request.
const grace = time.Second

// longestRest is how long a player may need between two requests. One that takes over usualRest has more likely dialled twice, or moved on.
const longestRest, usualRest = 12 * time.Second, 4 * time.Second

// FreeFile closes the connection of a player that has gone, or else the stranger's or HTTP connection that has been idle
// for the longest, and reports whether it closed any. If there is none and the need is dire, it takes a player's that is likely spare,
// or a session that has been let in and is not in use. Up to spared of those two kinds are left their first second, or a crowd would push out its own members.
func (l *Ledger) FreeFile(spared int, dire bool) bool {
	return l != nil && (l.closeOldest(&l.resting, math.MaxInt, longestRest) ||
		l.closeOldest(&l.idle, spared, grace) || dire && (l.closeOldest(&l.resting, math.MaxInt, usualRest) || l.closeOldest(&l.waiting, spared, grace)))
}

func (l *Ledger) closeOldest(idlers *list.List, spared int, left time.Duration) bool {
	for {
		l.mu.Lock()
		oldest, few := idlers.Front(), idlers.Len() <= spared
		l.mu.Unlock()
		if oldest == nil {
			return false
		}
		a := oldest.Value.(idler)
		if inUse, _ := a.use(); inUse {
			a.Busy()
			if inUse, _ = a.use(); !inUse { // its Idle may have come just before that
				a.Idle()
			}
		} else if few && time.Since(a.since) < left {
			return false
		} else if a.evict(nil) {
			return true
		}
	}
}
