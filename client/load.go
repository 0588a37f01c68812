package client

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// load is the media that an uplink has under way, and what it has been relieved of. State tracks are no part of it.
type load struct {
	mu      sync.Mutex
	sending map[*delivery]struct{}
	relief  relief
	resting bool // it is relieved of every group
}

// relief names groups that an uplink need not send. Each time may be zero.
type relief struct {
	finishedBy time.Time // an earlier uplink has delivered these
	spentBy    time.Time // finished groups that were begun by then would arrive stale, unless little of them is left
	begunBy    time.Time // an earlier one is delivering these
	begunSince time.Time // a later one will deliver these
}

func (r relief) covers(d *delivery) bool {
	g := &d.group
	spent := g.begun.Before(r.spentBy) && !d.inTime() && g.written.Sub(g.begun) < spentAfter // a longer one's viewers have a longer budget
	return g.finished && (spent || g.written.Before(r.finishedBy)) || g.begun.Before(r.begunBy) || !r.begunSince.IsZero() && !g.begun.Before(r.begunSince)
}

// delivery is a group whose frames are being written.
type delivery struct {
	stream  transport.SendStream
	group   outgoing  // as it was last seen
	waiting time.Time // since when the frames that are being written could have gone
	began   time.Time
	bytes   int // that have been written
}

// inTime reports whether the rest of the group will meet the default budget, at the rate so far.
func (d *delivery) inTime() bool {
	if d.bytes == 0 {
		return false
	}
	takes := time.Duration(float64(time.Since(d.began)) * float64(d.group.size) / float64(d.bytes))
	return d.began.Add(takes).Before(d.group.begun.Add(keepFor - passedOn))
}

func (l *load) spares(g outgoing) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.covers(&delivery{group: g})
}

// write notes that g's frames are being written, and reports whether they are still to be.
func (l *load) write(d *delivery, g outgoing, since time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sending == nil {
		l.sending = map[*delivery]struct{}{}
	}
	d.group, d.waiting, l.sending[d] = g, since, struct{}{}
	return !l.covers(d)
}

func (l *load) written(d *delivery, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d.bytes += bytes
	delete(l.sending, d)
}

// lag returns how long the oldest of the writes has been waiting for the line.
func (l *load) lag(now time.Time) (lag time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for d := range l.sending {
		lag = max(lag, now.Sub(d.waiting))
	}
	return lag
}

// relieve adds to the groups that need not be sent, and gives up any that are being written.
func (l *load) relieve(r relief) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.relief = relief{later(l.relief.finishedBy, r.finishedBy), later(l.relief.spentBy, r.spentBy), later(l.relief.begunBy, r.begunBy), earlier(l.relief.begunSince, r.begunSince)}
	l.giveUp()
}

// rest relieves the uplink of all groups, or ends that.
func (l *load) rest(resting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.resting = resting; resting {
		l.giveUp()
	}
}

func (l *load) covers(d *delivery) bool { return l.resting || l.relief.covers(d) }

func (l *load) giveUp() {
	for d := range l.sending {
		if l.covers(d) {
			d.stream.Reset(cancelled)
		}
	}
}
