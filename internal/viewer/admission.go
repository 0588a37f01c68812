package viewer

import (
	"sync"

	"github.com/hitless/hitless/internal/transport"
)

// CapacityPerCore is the default of Options.Capacity for one core, in bit/s. A
// busy core sends two to three times this, but aligned channels finish their
// groups together, and the burst must fit in what the promises leave.
const CapacityPerCore = 4_000_000_000

const (
	// newcomerShare of the capacity is open to anybody. The rest is kept for
	// viewers who come from a relay that has died.
	newcomerShare = 0.8
	// burstShare is how much of a group's period the burst may take.
	burstShare = 0.4
	// groupCost is the fixed cost of sending a group, as so many bits of payload.
	groupCost = 8 * 30_000
)

// weight is what a bit costs on a transport, relative to TLS.
func weight(kind transport.Kind) float64 {
	switch kind {
	case transport.TLS:
		return 1
	case transport.WebSocket:
		return 1.5
	case transport.QUIC, transport.WebTransport:
	}
	return 5
}

// load is work for the cores and traffic for the network, both in bit/s.
type load struct{ work, traffic float64 }

// share is one track's part in the load.
type share struct {
	price   load // of one viewer of weight 1
	weights float64
	viewers float64
}

// admission refuses viewers before those who are watching would suffer.
type admission struct {
	limit load // traffic is 0 if it is unlimited

	mu    sync.Mutex
	total load
}

func newAdmission(opts Options) *admission {
	return &admission{limit: load{work: float64(opts.Capacity), traffic: burstShare * float64(opts.Egress)}}
}

func (a *admission) used() float64 {
	used := a.total.work / a.limit.work
	if a.limit.traffic > 0 {
		used = max(used, a.total.traffic/a.limit.traffic)
	}
	return used
}

func (a *admission) headroom() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return min(max(0, 1-a.used()), 1)
}

func (a *admission) traffic() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total.traffic
}

// edit changes a share, and the total with it.
func (a *admission) edit(s *share, price load, weights, viewers float64) {
	a.total.work -= s.price.work * s.weights
	a.total.traffic -= s.price.traffic * s.viewers
	s.price, s.weights, s.viewers = price, s.weights+weights, s.viewers+viewers
	a.total.work += s.price.work * s.weights
	a.total.traffic += s.price.traffic * s.viewers
}

func priceOf(v *view) load {
	if v.period == 0 {
		return load{}
	}
	return load{work: v.rate + groupCost/v.period.Seconds(), traffic: v.rate}
}

// reprice follows a track's bitrate.
func (a *admission) reprice(s *share, v *view) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.edit(s, priceOf(v), 0, 0)
}

func allowedShare(mover bool) float64 {
	if mover {
		return 1
	}
	return newcomerShare
}

// admit adds a viewer of the track v if there is room.
func (a *admission) admit(s *share, v *view, weight float64, mover bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.edit(s, priceOf(v), weight, 1)
	if a.used() > allowedShare(mover) {
		a.edit(s, s.price, -weight, -1)
		return false
	}
	return true
}

func (a *admission) leave(s *share, weight float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.edit(s, s.price, -weight, -1)
}
