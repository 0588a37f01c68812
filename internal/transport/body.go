package transport

import (
	"bufio"
	"net/http"
	"sync"

	"github.com/hitless/hitless/internal/transport/socket"
)

var bodyBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, answerCost) }}

// WriteBody writes the body of an answer whose length has been set. It fails only for a client that has left, which the server then sees.
// The parts must never change.
func WriteBody(w http.ResponseWriter, r *http.Request, parts [][]byte) error {
	if overQUIC, ok := w.(interface{ WriteShared(parts [][]byte) error }); ok {
		return overQUIC.WriteShared(parts)
	}
	if len(parts) == 1 {
		_, err := w.Write(parts[0])
		return err
	}
	if c, ok := r.Context().Value(httpConnKey{}).(*httpConn); ok && r.ProtoMajor == 1 {
		return writeInBatches(c.sock, w, parts)
	}
	out := bodyBuffers.Get().(*bufio.Writer)
	out.Reset(w)
	for _, part := range parts {
		_, _ = out.Write(part)
	}
	err := out.Flush()
	out.Reset(nil)
	bodyBuffers.Put(out)
	return err
}

// writeInBatches gives the kernel many TLS records at once, and copies nothing before it is encrypted.
func writeInBatches(sock *socket.Conn, w http.ResponseWriter, parts [][]byte) error {
	var rest []byte
	batch := func() error {
		for room := answerCost; room > 0; {
			if len(rest) == 0 && len(parts) == 0 {
				return http.NewResponseController(w).Flush()
			}
			if len(rest) == 0 {
				rest, parts = parts[0], parts[1:]
			}
			n, err := w.Write(rest[:min(len(rest), room)])
			if err != nil {
				return err
			}
			rest, room = rest[n:], room-n
		}
		return nil
	}
	for len(rest)+len(parts) > 0 {
		if err := sock.Batch(batch); err != nil {
			return err
		}
	}
	return nil
}
