package hls

import (
	"net/http"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// writePaced writes media in the turns that the relay's queue gives it, so that a crowd of players delays no other viewer.
func (h *Handler) writePaced(w http.ResponseWriter, r *http.Request, f file, loose bool) error {
	if path := transport.PathOf(r); path != nil {
		h.gate.Writing(path)
	}
	if f.playlist != nil { // a player that waited for it would ask for its media late too
		return transport.WriteBody(w, r, f.body)
	}
	asked := time.Now()
	if loose { // it goes after everybody's
		asked = asked.Add(writeTimeout)
	}
	for left := f.size(); left > 0; {
		granted := h.gate.PlayersTurn(r.Context(), asked, left)
		if granted == 0 {
			return r.Context().Err()
		}
		if path := transport.PathOf(r); path != nil {
			h.gate.ProbePlayer(path, granted, time.Since(transport.ServedSince(r.Context())) < time.Second)
		}
		for left -= granted; granted > 0; {
			for len(f.body) == 0 {
				f.body, f.more = f.more[0], f.more[1:]
			}
			n := min(granted, len(f.body))
			if err := transport.WriteBody(w, r, f.body[:n]); err != nil {
				return err
			}
			f.body, granted = f.body[n:], granted-n
		}
	}
	return nil
}
