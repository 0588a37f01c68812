package server

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

// A relay begins its writes in the order of their deadlines, but the pace lets only a burst of each go at once. On a busy core the rest would
// share the time with every write that began later. So no write begins while a burst is due: its writer sends those first.

// paced is the connections of a loop that wait for their pace, soonest first. It is under the loop's lock. They are few, and most join near its end.
type paced struct {
	waiting []timer
	firstAt atomic.Int64 // a Duration, or 0
}

func (p *paced) first() time.Duration { return time.Duration(p.firstAt.Load()) }

func (p *paced) add(t timer) {
	i := sort.Search(len(p.waiting), func(i int) bool { return p.waiting[i].at > t.at })
	p.waiting = slices.Insert(p.waiting, i, t)
	p.firstAt.Store(int64(p.waiting[0].at))
}

func (p *paced) take(by time.Duration) (t timer, ok bool) {
	if len(p.waiting) == 0 || p.waiting[0].at > by {
		return t, false
	}
	t, p.waiting[0] = p.waiting[0], t
	if p.waiting = p.waiting[1:]; len(p.waiting) == 0 {
		p.firstAt.Store(0)
	} else {
		p.firstAt.Store(int64(p.waiting[0].at))
	}
	return t, true
}

// pace has a connection, which is locked, settled no later than at. 0 is never.
func (l *loop) pace(c *Conn, at time.Duration) {
	if at == 0 || c.pacedAt != 0 && c.pacedAt <= at+pacingGrain {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	c.pacedAt = at
	if l.paced.add(timer{at, c}); l.wakeAt == 0 || at < l.wakeAt {
		l.wake(at)
	}
}

// pacingGrain is how much sooner a burst must fall due for its connection to join the queue again.
const pacingGrain = time.Millisecond

// sendPaced sends the bursts that are due. Any goroutine may call it that holds no connection's lock.
func (l *loop) sendPaced() {
	if l.paced.first() == 0 {
		return
	}
	for by := l.server.now(); l.paced.first() <= by; {
		l.mu.Lock()
		t, ok := l.paced.take(by)
		if l.mu.Unlock(); !ok {
			return
		}
		if t.conn.mu.Lock(); t.conn.pacedAt == t.at {
			t.conn.pacedAt = 0
			t.conn.settle(l.server.now())
		}
		t.conn.mu.Unlock()
	}
}
