package viewer

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// crowd is so many subscriptions that their lag is no hiccup, nor their cut a local matter.
const crowd = 200

// tariff tells apart the viewers of one track who cost differently.
type tariff struct {
	kind  transport.Kind
	whole bool // they are sent nothing of a group until it is whole
}

func (t *track) price(by tariff, v *view) room.Price {
	size := v.rate * v.period.Seconds()
	p := room.Price{Period: v.period, Whole: v.usuallyWhole.Sub(t.hub.started), Size: size, AtEnd: size, Weight: weight(by.kind), Unordered: isQUIC(by.kind)}
	if g := v.latest(); g != nil {
		p.Resumes = v.resumesWith == lite.At(g.Seq+1)
	}
	if !by.whole {
		p.AtEnd = min(size, 8*float64(t.batch.Load()))
	}
	if p.AtEnd < size {
		headers := 8 * float64(extraHeaders(int(p.AtEnd/8)))
		p.Size, p.AtEnd = size+math.Floor(size/p.AtEnd)*headers, p.AtEnd+headers
	}
	return p
}

// reprice follows a track's bitrate.
func (t *track) reprice(v *view) {
	t.hub.meter.locked(func(r *room.Room, _ time.Time) {
		t.sizeBatches(r, v)
		for tariff, class := range t.classes {
			r.Reprice(class, t.price(tariff, v))
		}
	})
}

// admit reports whether the subscription may be served. If not, it has been refused, or will ask
// again. It waits to decide until the track's bitrate is known.
func (s *subscription) admit(v *view) bool {
	// The wait is short beside the time in which the load may double.
	const suddenWait = 100 * time.Millisecond
	if s.admitted || v.period == 0 || v.latest() == nil {
		return true
	}
	switch patience := s.askForSeat(v); {
	case s.admitted, s.firstAsked.IsZero():
	case time.Since(s.firstAsked) < patience:
		s.cursor.recheck(suddenWait/2+rand.N(suddenWait), s)
	default:
		s.refuse()
	}
	return s.admitted
}

// askForSeat admits the subscription, or returns how long it may keep asking. One that waits for a group leaves firstAsked unset.
func (s *subscription) askForSeat(v *view) (patience time.Duration) {
	s.viewer.seating.Lock()
	defer s.viewer.seating.Unlock()
	if s.firstAsked.IsZero() {
		if s.waitsForAGroup(v) {
			return 0
		}
		s.firstAsked = time.Now()
	}
	// Sound is no ticket for a picture. A session that has just come is still a newcomer for that, and any waits for the slow start.
	const newFor = 10 * time.Second
	grows := s.grows(v)
	mover := s.isMover() && (!grows || s.firstAsked.Sub(s.viewer.began) > newFor)
	switch {
	case !s.mayAskForSeat(v.rate):
		patience = unreadPatience
	case !s.returnToSeat():
		patience = s.takeSeat(v, mover, !mover || grows)
	}
	if s.admitted {
		s.sitDown(v)
	} else {
		s.countUnread(0)
	}
	return patience
}

// grows reports whether the subscription is far larger than any that the session has had, here or on another relay.
func (s *subscription) grows(v *view) bool {
	return s.terms.Start == 0 && !s.viewer.Mover && v.rate > 2*float64(s.viewer.largest.Load())
}

// takeSeat admits the subscription if there is room. One that is paced by the slow start may instead be told how long it is
// worth waiting. Both are decided under one lock, or a turn on each core would pass the slow start on the same figure.
func (s *subscription) takeSeat(v *view, mover, paced bool) (patience time.Duration) {
	hub := s.viewer.hub
	t := s.tariff()
	strained := hub.lagging(mover) || !s.viewer.admitted.Load() && hub.memory.left(mover) < 0
	first := !s.viewer.admitted.Load()
	hub.meter.locked(func(r *room.Room, now time.Time) {
		if first && !mover && !r.CouldMove(&s.viewer.leaver) {
			return
		}
		if paced {
			patience = r.Patience(now)
		}
		if patience > 0 || strained {
			return
		}
		if s.track.classes[t] == nil {
			s.track.classes[t] = new(room.Class)
		}
		s.track.sizeBatches(r, v) // the first viewers of a track can come before it has been priced
		price := s.track.price(t, v)
		price.Untimed = s.terms.Start == 0 && !first
		if s.seat, s.admitted = r.Admit(s.track.classes[t], price, mover, now); s.admitted && first {
			s.viewer.countLeaver(r)
		}
	})
	return patience
}

func (s *subscription) tariff() tariff { return tariff{s.viewer.Session.Kind(), s.delivery == whole} }

// sitDown follows the subscription's admission.
func (s *subscription) sitDown(v *view) {
	price := s.track.price(s.tariff(), v)
	s.viewer.admitted.Store(true)
	s.viewer.largest.Store(max(s.viewer.largest.Load(), int64(v.rate)))
	s.admittedAt = time.Now()
	s.holdsEnds = s.delivery == ahead && price.AtEnd < price.Size
	s.offset = room.Turn(s.seat.Slot, 0, !s.holdsEnds)
}

// leave frees the subscription's seat. A session that comes and goes draws a group from the cache
// each time. So, from the second time in a period, its seat stays taken until that period is over.
func (s *subscription) leave() {
	if !s.admitted {
		return
	}
	seat := s.seat
	s.admitted = false
	free := func() { s.viewer.hub.freeSeat(&seat) }
	if paidUntil := s.admittedAt.Add(s.track.look().period); !s.joining && time.Now().Before(paidUntil) {
		if last := s.viewer.paidUntil.Swap(&paidUntil); last != nil && time.Now().Before(*last) {
			time.AfterFunc(time.Until(paidUntil), free)
			return
		}
	}
	free()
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
	s.viewer.hub.countRefusal(s.viewer.Session.Kind())
	s.fail(lite.CodeOverloaded, "this relay is full")
}

// isMover reports whether the viewer was watching already, here or on another relay.
func (s *subscription) isMover() bool {
	return s.terms.Start != 0 || s.viewer.Mover || s.viewer.admitted.Load()
}

// lagging reports whether the sends are too late just now to take another viewer.
func (h *Hub) lagging(mover bool) bool {
	return h.subscriptions.Load() >= crowd && room.Lagging(h.scheduler.lag(time.Now()), mover)
}

// Room returns the share of the relay's room that is still open to newcomers.
func (h *Hub) Room() float64 { return h.left(false) }

func (h *Hub) left(mover bool) float64 {
	return min(max(min(h.meter.left(mover), h.memory.left(mover)), 0), 1)
}

// Busy reports whether a viewer would be refused, whatever it asked for. A mover
// comes from another relay, and may use the room that is kept from newcomers.
func (h *Hub) Busy(mover bool) bool {
	// A relay that is sending most of a crowd away is no use to its neighbours' crowds.
	if cutOff := h.cutOff.Load(); mover && cutOff >= crowd && 2*cutOff > h.subscriptions.Load() {
		return true
	}
	var full bool
	h.meter.locked(func(r *room.Room, now time.Time) { full = r.Full(mover, now) })
	return full || h.lagging(mover) || h.memory.left(mover) < memorySliver
}

// AdmitPlayer reports whether there is room for a new HLS player. Those hold no
// subscription, so a crowd of them alone shows only in the use of the cores.
func (h *Hub) AdmitPlayer() bool {
	full := h.Busy(false)
	if full {
		h.CountRefusal()
	}
	return !full
}

// CountRefusal counts a client that was refused before it could subscribe.
func (h *Hub) CountRefusal() {
	h.countRefusal(transport.TLS)
}

// CountEarlyRefusal counts a client that was refused at its first packet, which costs next to nothing.
func (h *Hub) CountEarlyRefusal() {
	h.refused.Add(1)
	h.meter.locked((*room.Room).Refused)
}

func (h *Hub) countRefusal(kind transport.Kind) {
	h.meter.arrived(kind, refusalCost, quicRefusalCost)
	h.CountEarlyRefusal()
}

// HandshakePause is how long each core should rest between handshakes.
func (h *Hub) HandshakePause(newcomer bool) time.Duration {
	return room.HandshakeRest(h.scheduler.lag(time.Now()), h.scheduler.runnable()/h.cores, newcomer)
}
