package viewer

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	heartbeat = 25 * time.Millisecond
	// A relay is starved once it has lost this much more time than it has had. One
	// pause counts for at most maxPause, since it says nothing of the next.
	starvedAfter, maxPause = 400 * time.Millisecond, 250 * time.Millisecond
	// idleCores is the share of the cores below which a late timer is not the relay's own doing.
	idleCores = 0.25
)

// pauses notices that the machine keeps withholding the CPU. A busy relay's timers
// run late too, but it is using its cores meanwhile, and its neighbours are likely as busy.
type pauses struct {
	starved atomic.Bool
	lost    time.Duration
}

// note takes the time that a heartbeat took, and the share of the cores used in it.
// It reports whether the relay has just become starved.
func (p *pauses) note(took time.Duration, share float64) bool {
	if p.lost -= heartbeat; share < idleCores {
		p.lost += min(took-heartbeat, maxPause)
	}
	switch p.lost = min(max(p.lost, 0), starvedAfter); p.lost {
	case 0:
		p.starved.Store(false)
	case starvedAfter:
		return !p.starved.Swap(true)
	}
	return false
}

func (h *Hub) watchPauses(ctx context.Context, cpu func() time.Duration) {
	used, at := cpu(), time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(heartbeat):
		}
		usedBefore, before := used, at
		used, at = cpu(), time.Now()
		took := at.Sub(before)
		if h.pauses.note(took, (used-usedBefore).Seconds()/took.Seconds()/float64(h.cores)) {
			h.hastenPulses()
		}
	}
}

// hastenPulses speaks again to the viewers who were told to wait, and are still waiting.
func (h *Hub) hastenPulses() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range h.tracks {
		t.audience.mu.Lock()
		for _, s := range t.audience.members {
			if s.overdue.Load() {
				s.setPulse(0)
			}
		}
		t.audience.mu.Unlock()
	}
}
