package transport

import (
	"io"

	"github.com/hitless/hitless/internal/transport/socket"
)

// records lets the TLS records of an answer share system calls. It has one writer.
type records struct {
	secure io.Writer
	sock   *socket.Conn
	staged int
}

// stage seals p, and sends each batch that this fills.
func (r *records) stage(p []byte) error {
	for len(p) > 0 {
		n := min(len(p), socket.MaxWrite-r.staged)
		if err := r.sock.Stage(r.secure, p[:n]); err != nil {
			return err
		}
		if p, r.staged = p[n:], r.staged+n; r.staged == socket.MaxWrite {
			if err := r.send(); err != nil {
				return err
			}
		}
	}
	return nil
}

// send returns once the kernel has all that is staged. A client that takes none of it keeps it in memory.
func (r *records) send() error {
	held := int64(r.staged)
	if r.staged = 0; held == 0 {
		return nil
	}
	if held > httpBuffer {
		r.sock.Account.Add(held)
		defer r.sock.Account.Add(-held)
	}
	return r.sock.Batch(func() error { return nil })
}
