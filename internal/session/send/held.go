package send

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/transport"
)

// heldEnd is the end of a group whose frames have all been sent. The next group's go meanwhile.
type heldEnd struct {
	mu       sync.Mutex // held while the end is written, so that no later one overtakes it
	over     alarm
	stream   transport.SendStream // nil if nothing is held
	group    *media.Group
	deadline time.Time
	expiry   time.Time
	nextDue  time.Time
	booked   bool // on the port
}

// holdEnd ends the group under way at a later time.
func (s *Subscription) holdEnd(p *cursor.Parcel, at time.Time) {
	h := &s.held
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stream, h.group, h.deadline, h.nextDue = s.stream, p.Group, s.cursor.Deadline(p.Born, at), p.NextDue
	h.expiry, h.booked = s.cursor.Expiry(p.Born), false
	s.mu.Lock()
	s.heldGroup = h.stream
	s.mu.Unlock()
	s.peer.sender.scheduler.setAlarm(&h.over, time.Until(at))
}

// endHold releases the end once the port has time for its packet. The holds of many viewers are over at the same moment.
func (s *Subscription) endHold() {
	h, wait := &s.held, time.Duration(0)
	h.mu.Lock()
	if h.stream != nil && !h.booked {
		if h.booked, wait = true, s.peer.sender.Gate.Meter.Packet(); wait > 0 {
			s.peer.sender.scheduler.setAlarm(&h.over, wait)
		}
	}
	h.mu.Unlock()
	if wait == 0 {
		s.releaseEnd()
	}
}

// releaseEnd ends the group that is held, if there is one. So small a write needs no turn.
func (s *Subscription) releaseEnd() {
	h := &s.held
	h.mu.Lock()
	defer h.mu.Unlock()
	stream, g := h.stream, h.group
	if stream == nil {
		return
	}
	h.stream, h.group = nil, nil
	s.peer.sender.scheduler.stopAlarm(&h.over)
	if code, over := s.stopped(); over {
		stream.Reset(transport.Code(code))
		return
	}
	s.peer.Session.Hold() // the notice and the end share a packet
	defer s.peer.Session.Flush()
	if s.vouch(g, h.nextDue, false) && time.Now().Before(h.deadline) && stream.Close() == nil {
		s.expire(h.expiry)
		s.peer.sender.groups.Add(1)
		return
	}
	stream.Reset(transport.Code(lite.CodeStale))
	s.peer.sender.stale.Add(1)
}

// expire carries out a cursor.Expire.
func (s *Subscription) expire(at time.Time) {
	switch tcp := s.peer.tcp; {
	case tcp == nil:
	case s.peer.Notices.Taken():
		tcp.Expire(at)
	default:
		risen := max(s.readRTT()-s.cursor.Line.RTT, 0) // the cursor's reading is seconds old
		tcp.ExpireFirmly(at.Add(-risen / 2))
	}
}
