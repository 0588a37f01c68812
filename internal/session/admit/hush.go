package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/valve"
)

// ranks is how many there are of sessions. Those that have had a seat are in the first half.
const ranks = 128

// hush holds back the turns of the libraries that the valve leaves out. They get only a rare sign of life, which
// costs least: a library that is told `unavailable` asks again, and one that hears nothing dials again.
type hush struct {
	served atomic.Int32  // ranks
	lots   atomic.Uint32 // that have been drawn
	// Until muteUntil, or a little after, they get nothing at all. See valve.Valve.Holding.
	muteUntil atomic.Pointer[time.Time]

	mu     sync.Mutex
	parked [ranks][]func()
}

func (h *hush) follow(v *valve.Valve, now time.Time) {
	if holding := v.Holding(now); holding > 0 {
		h.muteUntil.Store(new(now.Add(holding)))
	}
	served := int32(v.Served() * ranks)
	if served == h.served.Load() {
		return
	}
	var woken []func()
	h.mu.Lock()
	for rank := h.served.Swap(served); rank < served; rank++ {
		woken, h.parked[rank] = append(woken, h.parked[rank]...), nil
	}
	h.mu.Unlock()
	if len(woken) > 0 {
		go func() {
			for _, wake := range woken {
				wake()
			}
		}()
	}
}

// rank is below 0 for a session that is always served: a stock client's, which could not wait it out, and one that has only just been let in.
func (p *Party) rank() int32 {
	const newborn = 3 * time.Second
	switch {
	case !p.Notices.Taken() || time.Since(p.Began) < newborn:
		return -1
	case p.Admitted():
		return p.lot
	}
	return ranks/2 + p.lot
}

// Hushed reports whether the session is to have no turns just now.
func (p *Party) Hushed() bool {
	served := p.gate.hush.served.Load()
	return served < ranks && p.rank() >= served
}

// WhenServed calls wake, which must not block, once the session is not Hushed.
func (p *Party) WhenServed(wake func()) {
	h, rank := &p.gate.hush, p.rank()
	h.mu.Lock()
	hushed := rank >= h.served.Load()
	if hushed {
		h.parked[rank] = append(h.parked[rank], wake)
	}
	h.mu.Unlock()
	if !hushed {
		wake()
	}
}

// Muted returns for how much longer the session is to be told nothing, unless it is served first.
func (p *Party) Muted() time.Duration {
	const spread = 1500 * time.Millisecond
	if until := p.gate.hush.muteUntil.Load(); until != nil && p.Hushed() {
		return max(time.Until(*until)+spread*time.Duration(p.lot)/(ranks/2), 0)
	}
	return 0
}
