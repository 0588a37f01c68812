package transport

import (
	"errors"
	"fmt"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport/socket"
)

// busyError is a dial that the relay refused at its hello. It matches ErrBusy.
type busyError struct {
	cause  error
	reason string
}

func (e *busyError) Error() string   { return fmt.Sprintf("%v (%v)", ErrBusy, e.cause) }
func (e *busyError) Unwrap() []error { return []error{ErrBusy, e.cause} }

func (t *target) busy(cause error) error {
	if closed, ok := errors.AsType[*quic.TransportError](cause); ok {
		return &busyError{cause, closed.ErrorMessage}
	}
	return &busyError{cause, t.refusal}
}

// RetryIn returns how long the relay that refused a dial or closed a session has asked to be left alone, or 0.
func RetryIn(err error) time.Duration {
	if busy, ok := errors.AsType[*busyError](err); ok {
		return lite.RetryIn(busy.reason)
	}
	if closed, ok := errors.AsType[*SessionError](err); ok && closed.Remote {
		return lite.RetryIn(closed.Reason)
	}
	return 0
}

// AlsoFull reports whether the relay that refused a dial has said that the one at a HOST:PORT would too.
func AlsoFull(err error, address string) bool {
	busy, ok := errors.AsType[*busyError](err)
	return ok && lite.IsAlsoFull(busy.reason, address)
}

// refusalTap keeps the text that follows an alert in a server's first packet. An alert has no room for a reason,
// and crypto/tls reads nothing after one.
type refusalTap struct {
	*socket.Conn
	text *string // nil after the first read
}

func (c *refusalTap) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.text != nil && n > len(busyRecord) && p[0] == busyRecord[0] {
		*c.text = string(p[len(busyRecord):n])
	}
	c.text = nil
	return n, err
}
