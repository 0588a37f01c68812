package transport

import "net/http"

// WriteBody writes some of the body of an answer whose length has been set. It fails only for a client that has left, which the server then sees.
// The bytes must never change.
func WriteBody(w http.ResponseWriter, r *http.Request, body []byte) error {
	if overQUIC, ok := w.(interface{ WriteShared(parts [][]byte) error }); ok {
		return overQUIC.WriteShared([][]byte{body})
	}
	if q, ok := r.Context().(*request); ok && q.conn.http1 != nil {
		return q.conn.http1.writeBody(w, body)
	}
	_, err := w.Write(body)
	return err
}
