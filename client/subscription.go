package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/media"
)

// maxQueue bounds the events that wait for an application. The budget bounds
// them too, except for signals and state tracks.
const maxQueue = 1 << 15

// Subscription is one track, as one unbroken sequence across relays.
type Subscription struct {
	w              *Watcher
	channel, track string
	budget         time.Duration
	early          bool
	ready          chan struct{} // holds a token when Next may have something new

	// The rest belongs to the Watcher's lock.
	search
	timescale uint64
	next      uint64        // the lowest number that may be delivered
	lastBorn  time.Time     // of the last group delivered; zero before the first
	period    time.Duration // between the last two groups
	usual     usualAge
	state     []Frame // the last group of a state track; nil on other tracks
	signalled SignalKind

	previewing *flight // the group whose early frames are being queued
	previewed  int     // how many are
	queue      []queued
	partial    *Cut // set while the application has early frames without their group
	shown      int  // how many
	err        error
}

type queued struct {
	event Event
	born  time.Time // zero for what never goes stale
}

// Next waits for the next event. Groups that went stale while the application
// was busy are dropped. One goroutine at a time may call it.
func (s *Subscription) Next(ctx context.Context) (Event, error) {
	for {
		s.w.mu.Lock()
		event, err := s.pop(time.Now()), s.err
		s.w.mu.Unlock()
		if event != nil {
			return event, nil
		}
		if err != nil {
			return nil, err
		}
		select {
		case <-s.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Close ends the subscription; Next returns ErrClosed.
func (s *Subscription) Close() {
	s.w.update(func(time.Time) { s.discard() })
}

func (s *Subscription) discard() {
	s.end(ErrClosed)
	s.queue = nil
}

// end stops the subscription. Next returns err after what is already queued.
func (s *Subscription) end(err error) {
	if s.err != nil {
		return
	}
	for len(s.legs) > 0 {
		s.legs[0].close()
	}
	s.err = err
	s.w.subs = without(s.w.subs, s)
	s.wake()
}

func (s *Subscription) wake() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (s *Subscription) stale(born, now time.Time) bool {
	return !born.IsZero() && now.Sub(born) > s.budget
}

func (s *Subscription) push(event Event, born time.Time) {
	// What pop would drop is dropped here too, for an application that never reads.
	if len(s.queue) > 0 {
		now := time.Now()
		s.queue = slices.DeleteFunc(s.queue, func(q queued) bool {
			_, whole := q.event.(*Group)
			return s.stale(q.born, now) || whole && s.state != nil
		})
	}
	if len(s.queue) >= maxQueue {
		s.queue = slices.Delete(s.queue, 0, maxQueue/2)
	}
	s.queue = append(s.queue, queued{event, born})
	s.wake()
}

// pop returns the next event, if there is one. This is the last check of age, so
// it covers every delay up to the hand-over. Whatever was dropped from the queue,
// early frames come without gaps and are followed by their group or a Cut.
func (s *Subscription) pop(now time.Time) Event {
	for len(s.queue) > 0 {
		q := s.queue[0]
		stale := s.stale(q.born, now)
		if cut := s.partial; cut != nil && (stale || !s.continues(q.event)) {
			s.partial = nil
			return *cut
		}
		s.queue[0] = queued{}
		s.queue = s.queue[1:]
		if stale {
			continue
		}
		switch e := q.event.(type) {
		case Cut:
			continue // the application has no frames of that group
		case EarlyFrame:
			if e.Index == 0 {
				s.partial = &Cut{e.Seq}
			} else if s.partial == nil {
				continue
			}
			s.shown = e.Index + 1
		case *Group:
			s.partial = nil
			if !q.born.IsZero() {
				e.Age = now.Sub(q.born)
			}
		}
		return q.event
	}
	return nil
}

// continues reports whether event carries on from the application's early frames.
func (s *Subscription) continues(event Event) bool {
	switch e := event.(type) {
	case EarlyFrame:
		return e.Seq == s.partial.Seq && e.Index == s.shown
	case *Group:
		return e.Seq == s.partial.Seq
	}
	return false
}

// start returns the group to ask a relay for, or 0 for its newest. After a
// signal the channel may be back with lower numbers, which must not go unseen.
func (s *Subscription) start() uint64 {
	if s.state != nil || s.signalled != 0 && !s.lastBorn.IsZero() {
		return 0
	}
	return s.next
}

// arrived takes a whole group from one leg.
func (s *Subscription) arrived(l *leg, f *flight, born, now time.Time) {
	group := &Group{Seq: f.seq, Frames: f.frames, Timescale: s.timescale, Source: f.source, Relay: l.conn.relay}
	switch {
	case f.state:
		s.arrivedState(group)
		born = now
	case s.stale(born, now):
		return
	case f.seq >= s.next:
		if s.previewing != f {
			s.withdraw(s.previewing)
		}
		s.previewing = nil
		if !s.lastBorn.IsZero() && f.seq == s.next && s.signalled == 0 {
			s.period = max(born.Sub(s.lastBorn), 0)
		}
		s.usual.note(now.Sub(born), s.overdue)
		s.next, s.lastBorn, s.signalled = f.seq+1, born, 0
		s.push(group, born)
	case s.signalled == 0:
		// Another leg was quicker, but this one works too.
	case !s.lastBorn.IsZero() && float64(s.next-f.seq)*cmp.Or(s.period, now.Sub(born)).Seconds() > media.MaxBudget.Seconds():
		s.signal(Signal{Renumbered, "the channel is back with lower group numbers"})
		return
	default:
		return // a source that merely lags will soon reach the next group
	}
	s.flowing(l, born, now)
}

// arrivedState delivers a state track's group if it is news. Each relay numbers
// these on its own, so the number is raised to follow the last.
func (s *Subscription) arrivedState(group *Group) {
	same := func(a, b Frame) bool { return a.Size == b.Size && bytes.Equal(a.Payload, b.Payload) }
	if s.state != nil && s.signalled == 0 && slices.EqualFunc(s.state, group.Frames, same) {
		return
	}
	s.state = make([]Frame, len(group.Frames))
	for i, f := range group.Frames {
		f.Payload = bytes.Clone(f.Payload) // the application may write to its own
		s.state[i] = f
	}
	group.Seq = max(group.Seq, s.next)
	s.withdraw(s.previewing)
	s.next, s.signalled = group.Seq+1, 0
	s.push(group, time.Time{})
}

// preview queues the frames that an unfinished group has so far, if the
// application wants them. They come from one leg at a time.
func (s *Subscription) preview(l *leg, f *flight, born, now time.Time) {
	if !s.early || s.state != nil || f.seq < s.next || len(f.frames) == 0 {
		return
	}
	if s.stale(born, now) || l.doubted() && s.previewing == f && len(s.legs) > 1 {
		s.withdraw(f)
		return
	}
	if s.previewing == nil && (!l.doubted() || len(s.legs) == 1) {
		s.previewing, s.previewed = f, 0
	}
	for ; s.previewing == f && s.previewed < len(f.frames); s.previewed++ {
		s.push(EarlyFrame{f.seq, s.previewed, f.frames[s.previewed]}, born)
	}
}

// withdraw cuts the early frames of f, if it has any.
func (s *Subscription) withdraw(f *flight) {
	if f != nil && s.previewing == f {
		s.previewing = nil
		s.push(Cut{f.seq}, time.Time{})
	}
}

func (s *Subscription) signal(signal Signal) {
	if signal.Kind == s.signalled {
		return
	}
	s.withdraw(s.previewing)
	s.signalled = signal.Kind
	s.push(signal, time.Time{})
	if signal.Kind == Renumbered {
		s.end(ErrRenumbered)
	}
}
