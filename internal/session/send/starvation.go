package send

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/session/fanout"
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
	cpu     func() time.Duration // nil if nothing measures
	starved atomic.Bool
	// The last heartbeat, and the last that ended a pause of pausedAfter or more.
	beatAt, wokeAt atomic.Pointer[time.Time]

	mu   sync.Mutex
	at   time.Time     // of the last heartbeat
	used time.Duration // by then
	lost time.Duration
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

// since reports whether the process has been paused at any time since t. What was timed across that says nothing of a line.
func (p *pauses) since(t time.Time) bool {
	if beat := p.beatAt.Load(); beat != nil && time.Since(*beat) > pausedAfter {
		return true // it has only just woken
	}
	woke := p.wokeAt.Load()
	return woke != nil && woke.After(t)
}

// PausedSince reports whether the process has been paused at any time since t.
func (s *Sender) PausedSince(t time.Time) bool { return s.pauses.since(t) }

// JustWoke reports whether the process was paused until a moment ago.
func (s *Sender) JustWoke() bool { return s.pauses.since(time.Now().Add(-time.Second)) }

func (s *Sender) watchPauses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(heartbeat):
			s.beat()
		}
	}
}

// beat takes a heartbeat if one is due. Every sign of life calls it too, since on a starved
// relay watchPauses can wait behind them for seconds.
func (s *Sender) beat() {
	p := &s.pauses
	if p.cpu == nil || !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	if time.Since(p.at) < heartbeat {
		return
	}
	usedBefore, before := p.used, p.at
	p.used, p.at = p.cpu(), time.Now()
	now, took := p.at, p.at.Sub(before)
	if took > pausedAfter {
		p.wokeAt.Store(&now)
	}
	p.beatAt.Store(&now)
	if p.note(took, (p.used-usedBefore).Seconds()/took.Seconds()/float64(s.cores)) {
		s.hastenPulses()
	}
}

// hastenPulses speaks again to the viewers who were told to wait, and are still waiting.
func (s *Sender) hastenPulses() {
	s.Tracks.Each(func(t *fanout.Track, _ int) {
		audienceOf(t).each(func(sub *Subscription) {
			if sub.overdue.Load() {
				sub.setPulse(0)
			}
		})
	})
}
