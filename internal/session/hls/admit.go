package hls

import (
	"context"
	"net/http"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// Gate has the relay's room; see viewer.Hub.
type Gate interface {
	AdmitPlayer(rate float64) bool
	PlayersTurn(ctx context.Context, asked time.Time, size int) (granted int)
	ProbePlayer(path transport.Path, size int, first bool)
	Writing(path transport.Path)
	SentToPlayer(bytes int)
	AwaitedByPlayer(bytes int)
}

var errOverloaded = refusal{http.StatusServiceUnavailable, "overloaded: this relay takes no new players; try another"}

// lately is as long as the room remembers what players were sent.
const lately = 12 * time.Second

// admit has the room expect a new player. A connection that keeps asking for the index is still one.
func (h *Handler) admit(connection string, rate float64) bool {
	if _, known := h.newcomers.Load(connection); known {
		return true
	}
	if !h.gate.AdmitPlayer(rate) {
		return false
	}
	h.newcomers.Store(connection, true)
	time.AfterFunc(lately, func() { h.newcomers.Delete(connection) })
	return true
}

// reload counts an answer with the playlist, and reports whether that is more than its players need.
// A client that asks in a loop takes whatever the network has left, which would leave no room for anybody new.
func (w *window) reload(parts int) (surplus bool) {
	const perPlayer = 8 // for each segment, subtitles included, and two more for each part
	players := 1
	if w.whole != nil {
		players = max(players, w.whole.fetches)
	}
	for _, s := range w.listed() {
		players = max(players, s.fetches)
	}
	newest := w.newest()
	newest.reloads++
	return newest.reloads > (perPlayer+2*parts)*players
}
