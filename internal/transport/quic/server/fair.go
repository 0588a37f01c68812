package server

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/transport/socket"
)

// An address is modest while it asks no more often than once in modestEvery, after modestBurst at once.
const modestEvery, modestBurst = 100 * time.Millisecond, 20

// fairLimit is a rate that no few addresses can use up. It sets none a limit of its own, since a whole audience
// may be behind one NAT. Modest addresses just have a second rate, for when the common one is spent.
type fairLimit struct {
	common, reserve *rate.Limiter
	seed            maphash.Seed
	// paidUntil is by hashes of an address, so that no flood can grow it. Any one of them can show the address to be modest.
	paidUntil [3][1024]atomic.Int64
}

func newFairLimit(perSecond int) *fairLimit {
	limiter := func(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n), n/4) }
	return &fairLimit{common: limiter(perSecond), reserve: limiter(perSecond / 4), seed: maphash.MakeSeed()}
}

func (f *fairLimit) allow(now time.Duration, from netip.AddrPort) bool {
	hash, modest := maphash.Comparable(f.seed, socket.Subscriber(from.Addr())), false
	for row := range f.paidUntil {
		paid := &f.paidUntil[row][hash>>(16*row)%uint64(len(f.paidUntil[row]))]
		if until := max(time.Duration(paid.Load()), now) + modestEvery; until <= now+modestBurst*modestEvery {
			modest = true
			paid.Store(int64(until))
		}
	}
	return f.common.Allow() || modest && f.reserve.Allow()
}
