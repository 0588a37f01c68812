package hls

import (
	"net/http"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// writePaced writes media in the turns that the relay's queue gives it, so that a crowd of players delays no other viewer.
func (h *Handler) writePaced(w http.ResponseWriter, r *http.Request, f file) error {
	if f.playlist != nil { // a player that waited for it would ask for its media late too
		return transport.WriteBody(w, r, f.body)
	}
	for asked, rest := time.Now(), f.body; len(rest) > 0; {
		granted := h.gate.PlayersTurn(r.Context(), asked, len(rest))
		if granted == 0 {
			return r.Context().Err()
		}
		if path := transport.PathOf(r); path != nil {
			h.gate.ProbePlayer(path, granted, time.Since(transport.ServedSince(r.Context())) < time.Second)
		}
		if err := transport.WriteBody(w, r, rest[:granted]); err != nil {
			return err
		}
		rest = rest[granted:]
	}
	return nil
}
