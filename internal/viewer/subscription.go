package viewer

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/transport"
)

// rttLifetime is how long a reading of the round trip is used, since each costs a system call.
const rttLifetime = 5 * time.Second

// The states of a subscription's turn.
const (
	idle    int32 = iota
	busy          // waiting for a slot, or sending
	changed       // busy, and there is news since it last looked
)

// subscription is one viewer's cursor into a track.
type subscription struct {
	viewer  *Viewer
	track   *track
	control transport.Stream
	id      uint64
	path    string
	streams bool
	seat    int // guarded by audience.mu

	turn  atomic.Int32
	first atomic.Uint64 // the lite.Bound of the first group sent

	// Since its last group, a promise has run out; and it was then told that the relay is starved.
	overdue, sentAway atomic.Bool

	// These belong to whoever moved turn from idle.
	place    uint64
	queuedAt time.Time
	waited   time.Duration // for the latest slot
	backlog  time.Duration // how long turns had then been waiting without a break
	prepaid  int           // bytes booked on the network for this turn
	joining  bool          // it has not been sent a group yet
	hold     hold
	terms    lite.Terms
	epoch    uint64
	since    time.Time // it subscribed, or last had a group to send
	served   time.Time // it subscribed, or last had a group finished
	rtt      time.Duration
	rttAt    time.Time
	admitted bool
	roomBy   time.Time // see refuse
	advice   advice
	cursor   cursor

	mu      sync.Mutex
	updated *lite.Terms
	group   transport.SendStream // the group being sent, for stop to reset
	pulse   *time.Timer
	over    bool
	code    lite.Code // why it is over
}

func newSubscription(v *Viewer, held hold, control transport.Stream, m lite.Subscribe) *subscription {
	s := &subscription{
		viewer: v, track: held.track, control: control, id: m.ID, path: m.Path,
		streams: v.Stream || held.isState,
		joining: true, hold: held, epoch: held.look().epoch, since: time.Now(), served: time.Now(),
	}
	s.turn.Store(busy)
	s.setTerms(m.Terms)
	return s
}

func (s *subscription) start() {
	s.count(1)
	s.track.audience.add(s)
	s.signOfLife()
	s.viewer.hub.slots.enqueue(turnDue, s)
}

func (s *subscription) count(n int64) {
	s.viewer.hub.subscriptions.Add(n)
	if s.streams && !s.track.isState {
		s.viewer.hub.streaming.Add(n)
	}
}

// rouse notes that there is news, and reports whether the caller must get s a slot.
func (s *subscription) rouse() bool {
	for {
		switch turn := s.turn.Load(); {
		case turn == changed:
			return false
		case s.turn.CompareAndSwap(turn, turn+1):
			return turn == idle
		}
	}
}

func (s *subscription) wake() {
	if s.rouse() {
		s.viewer.hub.slots.enqueue(turnDue, s)
	}
}

func (s *subscription) update(terms lite.Terms) {
	s.mu.Lock()
	s.updated = &terms
	s.mu.Unlock()
	s.wake()
}

// stop ends the subscription from outside its turn, which then cleans up.
func (s *subscription) stop(code lite.Code) {
	s.mu.Lock()
	if s.over {
		s.mu.Unlock()
		return
	}
	s.over, s.code = true, code
	group := s.group
	if s.pulse != nil {
		s.pulse.Stop()
	}
	s.mu.Unlock()
	if group != nil {
		group.Reset(transport.Code(code))
	}
	Refuse(s.control, code)
	s.wake()
}

// run is one turn. It sends at most one group, so that a viewer with a backlog
// takes no more than its share.
func (s *subscription) run() {
	s.turn.Store(busy)
	s.mu.Lock()
	updated, over := s.updated, s.over
	s.updated = nil
	s.mu.Unlock()
	if over {
		s.viewer.hub.slots.settle(s, 0)
		s.cleanUp() // and turn stays busy for good
		return
	}
	if updated != nil {
		s.setTerms(*updated)
	}
	more := s.step()
	s.viewer.hub.slots.settle(s, 0)
	if !more && s.turn.CompareAndSwap(busy, idle) {
		return
	}
	u := turnDue
	if v := s.track.look(); s.streams && len(v.from(s.cursor.next)) == 0 {
		u = turnEarly
	}
	s.viewer.hub.slots.enqueue(u, s)
}

func (s *subscription) cleanUp() {
	s.abandon(s.code)
	if s.cursor.timer != nil {
		s.cursor.timer.Stop()
	}
	s.track.audience.remove(s)
	if s.admitted {
		s.viewer.hub.admission.leave(&s.track.audience.share, s.weight())
	}
	s.forgetAdvice()
	s.count(-1)
	s.hold.release()
	s.viewer.remove(s)
	s.viewer.end(s.control, s.code)
}

func (s *subscription) setTerms(terms lite.Terms) {
	terms.MaxLatency = min(cmp.Or(terms.MaxLatency, media.DefaultBudget), media.MaxBudget)
	if s.track.isState {
		terms.Start, terms.End = 0, 0 // each relay numbers a state track in its own way
	}
	if start, ok := terms.Start.Seq(); ok {
		s.cursor.next, s.cursor.awaited, s.cursor.placed = max(s.cursor.next, start), max(s.cursor.awaited, terms.Start), true
	}
	if max(terms.MaxLatency, media.DefaultBudget) != s.hold.budget {
		if held, err := s.viewer.hub.acquire(&s.viewer.guesser, s.track.key.channel, s.track.key.name, terms.MaxLatency); err == nil {
			s.hold.release()
			s.hold = held
		}
	}
	s.terms = terms
}

// step does the next thing that the track calls for, and reports whether there is more.
func (s *subscription) step() (more bool) {
	if s.queuedAt.Sub(s.rttAt) > rttLifetime {
		s.rtt, s.rttAt = s.viewer.Session.RTT(), s.queuedAt
	}
	v := s.track.look()
	switch {
	case v.epoch != s.epoch:
		s.fail(lite.CodeRenumbered, cmp.Or(v.detail, "the channel's sources now number their groups differently"))
	case !s.admit(&v):
		s.refuse()
	default:
		s.advise(&v)
		if more = s.send(&v); !more {
			s.judge(&v)
		}
	}
	return more
}

// refuse ends a subscription for which there is no room. A viewer who changes channel
// brings its own, but the end of the old subscription may be read after the new one.
func (s *subscription) refuse() {
	const overtaking = 200 * time.Millisecond
	if s.roomBy.IsZero() && s.joining && s.viewer.admitted.Load() {
		s.roomBy = time.Now().Add(overtaking)
	}
	if wait := time.Until(s.roomBy); wait > 0 {
		s.cursor.recheck(min(wait, overtaking/10), s)
		return
	}
	s.viewer.hub.refused.Add(1)
	s.viewer.hub.usage.arrived(s.viewer.Session.Kind(), quicRefusalCost)
	s.fail(lite.CodeOverloaded, "this relay is full")
}

// isMover reports whether the viewer was watching already, here or on another relay.
func (s *subscription) isMover() bool {
	return s.terms.Start != 0 || s.viewer.Mover || s.viewer.admitted.Load()
}

func (s *subscription) weight() float64 { return weight(s.viewer.Session.Kind()) }

// admit reports false if there is no room. It waits to decide until the track's bitrate is known.
func (s *subscription) admit(v *view) bool {
	if s.admitted || v.period == 0 {
		return true
	}
	hub := s.viewer.hub
	if hub.strained(s.isMover()) {
		return false
	}
	if s.admitted = hub.admission.admit(&s.track.audience.share, v, s.weight(), s.isMover()); s.admitted {
		s.viewer.admitted.Store(true)
	}
	return s.admitted
}
