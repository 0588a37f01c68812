package hls

import (
	"net/http"
	"sync/atomic"
	"time"
)

// Gate has the relay's room; see admit.Gate.
type Gate interface {
	AdmitPlayer(rate float64) bool
	SentToPlayer(bytes int)
	AwaitedByPlayer(bytes int)
}

var errOverloaded = refusal{http.StatusServiceUnavailable, "overloaded: this relay takes no new players; try another"}

// lately is as long as the room remembers what players were sent.
const lately = 12 * time.Second

// admit has the room expect a new player. A connection that keeps asking for the index is still one.
func (h *Handler) admit(connection string, s *share, rate float64) bool {
	if _, known := h.newcomers.Load(connection); known || s != nil && s.players.Load() >= s.seats {
		return true
	}
	if !h.gate.AdmitPlayer(rate) {
		return false
	}
	if s != nil {
		s.players.Add(1)
	}
	h.newcomers.Store(connection, true)
	time.AfterFunc(lately, func() { h.newcomers.Delete(connection) })
	return true
}

// share is what the holders of a token with seats have lately asked for. They are served whatever that is, but take no more
// room than a player for each seat, or one who asks in a loop would keep everybody else out.
type share struct {
	seats          int64
	players, media atomic.Int64
}

// shareOf returns nil if nothing limits the seats.
func (h *Handler) shareOf(p permit) *share {
	if p.seats == 0 {
		return nil
	}
	id := p.tokenID
	s, known := h.shares.LoadOrStore(id, &share{seats: int64(p.seats)})
	if !known {
		time.AfterFunc(lately, func() { h.shares.Delete(id) })
	}
	return s.(*share)
}

// take adds media that has been sent, and reports whether it counts against the room.
func (s *share) take(media time.Duration) bool {
	const eachSeat = 4 * lately // a picture, sound and subtitles, with the segments that a player starts on
	return s == nil || s.media.Add(int64(media))/int64(eachSeat) < s.seats
}
