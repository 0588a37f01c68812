package source

import (
	"sync"
	"time"
)

// A source answers a subscription with its latest group, however old. One that runs and sends none has none,
// so the group that it sends next is new. Only its answers to pings tell that from a source that is held up.

const (
	// answersWithin is more than a source that has read a request takes to send what it has.
	answersWithin = 150 * time.Millisecond
	// idleLasts is more than the time from one question to the news of the next one's answer.
	idleLasts = 3 * pingEvery
)

// wait is what is known of the time before a subscription's first group.
type wait struct {
	mu      sync.Mutex
	idle    time.Time // the source still ran and had no group after this
	over    bool
	awaited bool
}

// watchWait follows the request for a track, until its first group or the end of the pull.
func (p *pull) watchWait() {
	asked, read := time.Now(), p.life.session.Session.Mark()
	ticker := time.NewTicker(pingEvery / 2)
	defer ticker.Stop()
	for !p.wait.isOver() {
		select {
		case <-p.ctx.Done():
			return
		case now := <-ticker.C:
			if !read() {
				asked = now
			} else if ran := p.life.lastRan(); ran.Sub(asked) >= answersWithin {
				p.wait.note(ran)
			}
		}
	}
}

func (w *wait) note(ran time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.idle = ran
}

func (w *wait) isOver() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.over
}

// end takes the header of a group.
func (w *wait) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.over {
		w.over, w.awaited = true, time.Since(w.idle) < idleLasts
	}
}

// Awaited implements contract.Awaiter.
func (l *life) Awaited(track string) bool {
	p := l.pullOf(track)
	if p == nil {
		return false
	}
	p.wait.mu.Lock()
	defer p.wait.mu.Unlock()
	return p.wait.awaited
}
