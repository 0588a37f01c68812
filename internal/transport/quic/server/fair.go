package server

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/transport/socket"
)

// An address or a connection is modest while it asks no more often than once in modestEvery, after modestBurst at once.
const modestEvery, modestBurst = 100 * time.Millisecond, 20

// modesty is how often somebody has lately asked for what all share.
type modesty struct{ paidUntil atomic.Int64 }

// ask counts a request, and reports whether it is a modest one.
func (m *modesty) ask(now time.Duration) bool {
	until := max(time.Duration(m.paidUntil.Load()), now) + modestEvery
	if until > now+modestBurst*modestEvery {
		return false
	}
	m.paidUntil.Store(int64(until))
	return true
}

// fairLimit is a rate that no few addresses can use up. It sets none a limit of its own, since a whole audience
// may be behind one NAT. Modest addresses just have a second rate, for when the common one is spent.
type fairLimit struct {
	common, reserve *rate.Limiter
	seed            maphash.Seed
	// askers is by hashes of an address, so that no flood can grow it. Any one of them can show the address to be modest.
	askers [3][1024]modesty
}

func newFairLimit(perSecond int) *fairLimit {
	limiter := func(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n), n/4) }
	return &fairLimit{common: limiter(perSecond), reserve: limiter(perSecond / 4), seed: maphash.MakeSeed()}
}

func (f *fairLimit) allow(now time.Duration, from netip.AddrPort) bool {
	hash, modest := maphash.Comparable(f.seed, socket.Subscriber(from.Addr())), false
	for row := range f.askers {
		modest = f.askers[row][hash>>(16*row)%uint64(len(f.askers[row]))].ask(now) || modest
	}
	return f.common.Allow() || modest && f.reserve.Allow()
}
