package source

import (
	"sync"
	"time"
)

// pingEvery spaces a session's questions, however many channels it has.
const pingEvery = 200 * time.Millisecond

// question is the last that a session was asked.
type question struct {
	mu       sync.Mutex
	asked    time.Time
	ran      time.Time // when the last that has been answered was asked
	sending  bool
	answered func() bool // nil once it has been
}

// Ping implements contract.Pinger.
func (l *life) Ping() time.Duration {
	q := &l.session.question
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.sending || q.answered != nil && !q.answered() {
		return time.Since(q.asked)
	}
	if q.answered, q.ran = nil, q.asked; time.Since(q.asked) >= pingEvery {
		q.asked, q.sending = time.Now(), true
		go func() { // the core must not wait for a write
			answered := l.session.Session.Ping()
			q.mu.Lock()
			defer q.mu.Unlock()
			q.answered, q.sending = answered, false
		}()
	}
	return 0
}

// lastRan asks too, and returns the latest time after which the source is known to have run.
func (l *life) lastRan() time.Time {
	l.Ping()
	q := &l.session.question
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.ran
}
