package hls

import (
	"net/http"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// writePaced writes media in the turns that the relay's queue gives it, so that a crowd of players delays no other viewer.
func (h *Handler) writePaced(w http.ResponseWriter, r *http.Request, f file, size int) error {
	body := f.body
	if f.etag == "" { // a player that waited for a playlist would ask for its media late too
		return transport.WriteBody(w, r, body)
	}
	for asked := time.Now(); size > 0; {
		granted := h.gate.PlayersTurn(r.Context(), asked, size)
		if granted == 0 {
			return r.Context().Err()
		}
		piece, rest := cutAt(body, granted)
		if err := transport.WriteBody(w, r, piece); err != nil {
			return err
		}
		body, size = rest, size-granted
	}
	return nil
}

// cutAt divides a body after n bytes.
func cutAt(body [][]byte, n int) (first, rest [][]byte) {
	for i, part := range body {
		if len(part) > n {
			return append(body[:i:i], part[:n]), append([][]byte{part[n:]}, body[i+1:]...)
		}
		n -= len(part)
	}
	return body, nil
}
