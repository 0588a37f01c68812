package admit

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// claim is the grounds on which a seat is asked for.
type claim struct {
	resumes  bool // the subscription names the group to start from
	mover    bool // it may use the room that is kept from newcomers
	adrift   bool // see room.Price
	exchange bool // it needs no room
	yielded  bool // nor does this, since another client has given way
}

// entry is the last time that a session got in by a test of admission, other than for a track that came along.
type entry struct {
	at      time.Time
	channel string
	adrift  bool
}

// claim returns the grounds for a seat of so many bit/s. Only what a viewer was watching makes
// it a mover: anything more is a newcomer's request. along says that the seat belongs to the last entry.
func (s *Seat) claim(rate float64, resumes bool, firstAsked time.Time) (c claim, along bool) {
	const entering = 10 * time.Second
	p, h := s.party, &s.party.holding
	c = claim{resumes: resumes, mover: resumes, exchange: h.covers(rate)}
	lately := h.rate > 0 && firstAsked.Sub(p.entry.at) < entering
	switch {
	case resumes:
	case h.granted == 0 && !p.left.Load() && (p.Mover && !p.queued || p.Admitted()):
		c.mover, c.adrift = true, true
	case lately && p.entry.adrift:
		c.mover, c.adrift, along = true, true, true
	// A picture brings its sound, but sound is no ticket for a picture.
	case lately && p.entry.channel == s.prices.track.Key.Channel && rate <= 2*h.rate:
		c.mover, along = true, true
	}
	c.mover = c.mover && !p.yields()
	return c, along
}

// cramp notes that a viewer has been refused more than it had, or dismissed.
func (g *Gate) cramp() {
	g.crampedAt.Store(new(time.Now()))
	g.Cramp()
}

// Cramp is room.Room.Cramp.
func (g *Gate) Cramp() { g.Meter.ForSend((*room.Room).Cramp) }

// Cramped reports whether that has just happened here, so that the viewer may now be asking the neighbours.
func (g *Gate) Cramped() bool {
	const lately = 5 * time.Second
	at := g.crampedAt.Load()
	return at != nil && time.Since(*at) < lately
}
