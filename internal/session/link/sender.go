package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/sendqueue"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	writeSize = 32 << 10 // what a media lane commits to at a time

	// A TLS record costs 22 bytes, so a write of less than worthWriting waits up
	// to linger for company, unless it is pressing.
	worthWriting = 1200
	linger       = 10 * time.Millisecond
	// thinSpacing is the least time between writes on the thin lane, short of a fault
	// or a full write. Hundreds of feeds would otherwise make a packet, and an
	// acknowledgement, of every few frames and of each group's end.
	thinSpacing = 5 * time.Millisecond
)

// A mediaSender writes to a media lane, in the order that its queue picks.
type mediaSender struct {
	lane     *lane
	right    *rightOfWay // shared by the link's lanes
	wake     signal
	timer    *time.Timer // ends the lingering, or a wait for the governor
	governor *governor   // shared by the link's lanes
	spacing  time.Duration
	inbox    inbox
	// holdsSpares is set before right is read, so that no lane sleeps through the moment at which that clears.
	holdsSpares atomic.Bool

	mu         sync.Mutex
	queue      sendqueue.Queue
	blocks     bool // it is counted in right.waiting
	wroteSpare bool // its latest frames were
	unused     []item
	window     window
	account    account
	taken      uint64        // messages that have left the queue
	urgency    urgency       // of the most pressing that is queued
	wakeAt     time.Duration // when the timer fires; 0 if it is not set
	wroteAt    time.Duration
	backlogAt  time.Duration // since when the queue has not been empty
	wrote      bool          // since the last tick
	idle       bool          // an Idle is due, unless there is something else to write
}

func newMediaSender(n *lane, g *governor, right *rightOfWay, warm warming) *mediaSender {
	s := &mediaSender{lane: n, governor: g, right: right, wake: newSignal(), window: newWindow(n.conn.NetConn(), n.clock.now(), warm)}
	s.inbox.clock = n.clock
	s.timer = time.AfterFunc(linger, s.wake.raise)
	return s
}

func (s *mediaSender) send(it *item) (taken bool, err error) {
	if s.inbox.put(it) {
		return true, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queueInbox(); s.queue.Overflows() {
		return true, errOverflow
	}
	s.urgency = max(s.urgency, urgencyOf(it.other))
	s.inbox.dirty.Store(true) // a flush may have come between
	it.at = s.lane.clock.now()
	return s.queue.Push(it.ID, it.spare, it.entry()), nil
}

// queueInbox moves what is in the inbox to the queue. The caller holds s.mu.
func (s *mediaSender) queueInbox() { s.enqueue(s.inbox.empty(s.unused)) }

func (s *mediaSender) enqueue(c contents) {
	if s.queue.Len() == 0 && len(c.items) > 0 {
		s.backlogAt = c.items[0].at
	}
	for i := range c.items {
		it := &c.items[i]
		s.queue.Of(it.spare).Add(it.ID, it.entry())
	}
	clear(c.items)
	s.unused, s.urgency = c.items, max(s.urgency, c.urgency)
}

// urgency is how long a message may wait for company.
type urgency uint8

const (
	mayLinger urgency = iota
	soon              // a delay would delay a whole group
	atOnce            // a delay would delay a failover
)

func urgencyOf(m wire.Message) urgency {
	switch m := m.(type) {
	case wire.End:
		return soon
	case wire.Abort:
		return atOnce
	case wire.Progress:
		if m.State != wire.Live || m.Doubt {
			return atOnce
		}
	}
	return mayLinger
}

// wait returns how long what is being flushed should wait. The caller holds s.mu.
func (s *mediaSender) wait(now time.Duration) time.Duration {
	bytes, pressing := s.inbox.pending(true)
	switch bytes, pressing = bytes+s.queue.Bytes(), max(pressing, s.urgency); {
	case pressing == atOnce || bytes >= writeSize:
		return 0
	case pressing == soon || bytes >= worthWriting:
		return s.wroteAt + s.spacing - now
	default:
		return linger
	}
}

func (s *mediaSender) flush() {
	if !s.inbox.dirty.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.lane.clock.now()
	if wait := s.wait(now); wait <= 0 {
		s.wake.raise()
	} else {
		s.wakeBy(now, wait)
	}
}

// wakeBy sets the timer, unless it will fire sooner. The caller holds s.mu.
func (s *mediaSender) wakeBy(now, wait time.Duration) {
	if s.wakeAt == 0 || now+wait < s.wakeAt {
		s.wakeAt = now + wait
		s.timer.Reset(wait)
	}
}

// tick makes sure that the peer hears something on this lane at each heartbeat.
// Besides showing life, that lets TCP notice a lost packet without a timeout.
// It reports whether any feed's message has been written since the last tick.
func (s *mediaSender) tick(beat bool) (wrote bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if beat && !s.wrote {
		s.idle = true
		s.wake.raise()
	}
	wrote, s.wrote = s.wrote, false
	now := s.lane.clock.now()
	if bytes, _ := s.inbox.pending(false); s.queue.Len() == 0 && bytes <= plainBytes {
		s.window.keep(now)
	}
	if s.window.warming(now) {
		s.wake.raise()
	}
	return wrote
}

// remove takes out what a feed has waiting, and returns it behind a Fence for all that has gone.
func (s *mediaSender) remove(id wire.FeedID) []sendqueue.Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueInbox()
	entries, at := s.queue.Remove(id), s.lane.clock.now()
	if len(entries) > 0 {
		at = entries[0].At()
	}
	if s.blocks {
		s.wake.raise()
	}
	return append([]sendqueue.Entry{sendqueue.NewEntry(wire.Fence{Count: s.taken}, at, 0)}, entries...)
}

// heed applies a request to what its feed has waiting.
func (s *mediaSender) heed(id wire.FeedID, wasSpare bool, want wire.Want) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueInbox()
	if s.queue.Heed(id, wasSpare, want); s.blocks || want.Spare != wasSpare {
		s.wake.raise()
	}
}

// adopt queues what remove returned from another sender.
func (s *mediaSender) adopt(id wire.FeedID, spare bool, entries []sendqueue.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueInbox()
	for _, e := range entries {
		s.queue.Of(spare).Add(id, e)
	}
}

func (s *mediaSender) queued() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes, _ := s.inbox.pending(false)
	return bytes + s.queue.Bytes()
}

// A write is the messages that go to the socket together: the inbox as it came, or else what the queue picks.
type write struct {
	plain  []item
	picked []wire.Message
}

// take fills an empty write, and reports whether more should follow at once.
func (s *mediaSender) take(out *write) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wakeAt != 0 {
		s.wakeAt = 0
		s.timer.Stop()
	}
	now := s.lane.clock.now()
	limit := s.account.gauge.limit(now)
	room, size := s.account.room(limit), 0
	c := s.inbox.empty(s.unused)
	if c.plain(now) && s.queue.Len() == 0 && c.bytes < min(room, limit/writesAhead) && (!c.spare || limit == unlimited && s.right.clear()) {
		out.plain, s.unused, size = c.items, out.plain, c.bytes
	} else {
		s.enqueue(c)
	}
	s.holdsSpares.Store(s.queue.Spare.Len() > 0)
	spare, most, spareLimit := false, limit/writesAhead, s.right.limit(now, limit)
	if s.setBlocks(s.blocks && s.primaryWaits(spareLimit)); s.queue.Primary.Len() == 0 && s.queue.Spare.Len() > 0 && s.right.clear() {
		spare, limit = true, spareLimit
		room, most = s.account.room(limit), max(limit/writesAhead, worthWriting)
	}
	q, held := s.queue.Of(spare), false
	if q.HasBursts() {
		s.window.burst(now)
		if held = !s.governor.admit(now); held {
			s.wakeBy(now, governorPoll)
		}
	}
	out.picked = s.queue.Take(out.picked, now, spare, min(writeSize, room, most), most, !held)
	size += frameBytes(out.picked)
	count := len(out.plain) + len(out.picked)
	s.taken += uint64(count)
	s.inbox.closed.Store(s.queue.Len() > 0 && (now-s.backlogAt > inboxWait || s.queue.Len() >= inboxEntries || s.queue.Bytes() >= inboxBytes))
	warming := s.window.warming(now) && !held && limit == unlimited
	switch {
	case count > 0:
		s.wrote, s.wroteAt = true, now
	case warming:
		out.picked = append(out.picked, s.window.pad())
		s.lane.padding.Add(padSize)
	case s.idle:
		out.picked = append(out.picked, wire.Idle{})
	}
	if s.account.wrote(now, size, spareLimit) {
		out.picked = append(out.picked, wire.Probe{Due: s.lane.clock.epoch.Add(now)})
	}
	if size > 0 {
		s.wroteSpare = spare
	}
	s.setBlocks(!spare && s.primaryWaits(spareLimit))
	s.urgency, s.idle = mayLinger, false
	sparesNext := !spare && s.queue.Spare.Len() > 0 && s.right.clear()
	return s.account.room(limit) > 0 && (q.HasLive() || q.Len() > 0 && !held) || sparesNext || warming
}

// frameBytes returns the size of the frames among messages.
func frameBytes(messages []wire.Message) (bytes int) {
	for _, m := range messages {
		switch m := m.(type) {
		case wire.Frame:
			bytes += len(m.Data)
		case wire.Piece:
			bytes += len(m.Data)
		}
	}
	return bytes
}

// answered takes a Receipt, and reports false if none was due.
func (s *mediaSender) answered(wait time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue.Len() > 0 || s.blocks {
		s.wake.raise()
	}
	now := s.lane.clock.now()
	s.gaugeSpares(now)
	return s.account.answered(now, wait, s.lane.clock.roundTrip())
}

// encode appends the write's encoding to b, and empties it.
func (w *write) encode(b []byte, packer *wire.Packer, epoch time.Time) []byte {
	for i := range w.plain {
		if it := &w.plain[i]; it.other == nil {
			b = packer.AppendFrame(b, it.Frame)
		} else {
			b = packer.Append(b, it.other, epoch)
		}
	}
	for _, m := range w.picked {
		b = packer.Append(b, m, epoch)
	}
	clear(w.plain)
	clear(w.picked)
	w.plain, w.picked = w.plain[:0], w.picked[:0]
	return b
}

func (s *mediaSender) run(ctx context.Context) error {
	var (
		next   write
		buf    []byte
		more   bool
		packer wire.Packer
	)
	for more && ctx.Err() == nil || s.wake.wait(ctx) {
		more = s.take(&next)
		buf = next.encode(buf[:0], &packer, s.lane.clock.epoch)
		if err := s.lane.write(buf); err != nil {
			return err
		}
	}
	return nil
}
