package tlsrecord

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	// maxEmpty is how many records in a row may carry no data.
	maxEmpty = 16
	// closeTimeout bounds the wait to send close_notify.
	closeTimeout = 5 * time.Second

	alertCloseNotify, alertUserCanceled = 0, 90
	// keyUpdate is that message, but for its last byte, which asks for one in return.
	keyUpdate = "\x18\x00\x00\x01"
)

var buffers = sync.Pool{New: func() any { return new([maxRecord]byte) }}

// Conn is an established connection, for one reader at a time and any number of
// writers. A read that timed out may be repeated; any other error is final.
type Conn struct {
	net.Conn
	sock *socket.Conn

	// Owned by the reader.
	in      keys
	header  [headerSize]byte
	record  *[maxRecord]byte // nil until a header is whole, and once its payload has been read
	got     int              // bytes of the next record
	unread  []byte
	readErr error

	updateOwed atomic.Bool

	mu       sync.Mutex
	out      keys
	writeErr error
}

// Socket returns the connection under c.
func (c *Conn) Socket() *socket.Conn { return c.sock }

func (c *Conn) Read(p []byte) (int, error) {
	for empty := 0; len(c.unread) == 0 && len(p) > 0; empty++ {
		if c.readErr == nil && empty > maxEmpty {
			c.readErr = errors.New("tls: too many records without data")
		}
		if c.readErr != nil {
			return 0, c.readErr
		}
		err := c.readRecord()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		c.readErr = err
		c.release()
	}
	n := copy(p, c.unread)
	if c.unread = c.unread[n:]; n > 0 {
		c.release()
	}
	return n, nil
}

func (c *Conn) release() {
	if len(c.unread) == 0 && c.record != nil {
		buffers.Put(c.record)
		c.record, c.unread = nil, nil
	}
}

// fill reads until the next record has as many bytes as b.
func (c *Conn) fill(b []byte) error {
	for c.got < len(b) {
		n, err := c.sock.Read(b[c.got:])
		if c.got += n; errors.Is(err, io.EOF) && c.got > 0 {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c *Conn) readRecord() error {
	if err := c.fill(c.header[:]); err != nil {
		return err
	}
	size := headerSize + int(binary.BigEndian.Uint16(c.header[3:]))
	if c.header[0] != typeData || size > maxRecord {
		return fmt.Errorf("tls: a record of type %d and %d bytes", c.header[0], size)
	}
	if c.record == nil {
		c.record = buffers.Get().(*[maxRecord]byte)
		copy(c.record[:], c.header[:])
	}
	if err := c.fill(c.record[:size]); err != nil {
		return err
	}
	c.got = 0
	kind, payload, err := c.in.open(c.record[:size])
	switch {
	case err != nil:
		return err
	case kind == typeData:
		c.unread = payload
		return nil
	case kind == typeAlert && len(payload) == 2:
		return alertError(payload[1])
	case kind == typeHandshake && (string(payload) == keyUpdate+"\x00" || string(payload) == keyUpdate+"\x01"):
		if payload[len(keyUpdate)] == 1 {
			c.updateOwed.Store(true)
		}
		return c.in.update()
	}
	return fmt.Errorf("tls: an unexpected message of type %d", kind)
}

func alertError(alert byte) error {
	switch alert {
	case alertCloseNotify:
		return io.EOF
	case alertUserCanceled: // close_notify follows
		return nil
	}
	return fmt.Errorf("tls: the peer sent alert %d", alert)
}

func (c *Conn) Write(p []byte) (written int, err error) {
	buf := buffers.Get().(*[maxRecord]byte)
	defer buffers.Put(buf)
	c.mu.Lock()
	defer c.mu.Unlock()
	for written < len(p) {
		n := copy(buf[:MaxPayload], p[written:])
		if err := c.send(append(buf[:n], typeData)); err != nil {
			return written, err
		}
		written += n
	}
	return written, nil
}

// WriteRecord is Write without a copy, for at most MaxPayload bytes. It overwrites
// the byte after p, if p has the capacity.
func (c *Conn) WriteRecord(p []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.send(append(p, typeData))
}

// send writes one record, after the KeyUpdate that the peer may have asked for.
func (c *Conn) send(content []byte) error {
	if c.updateOwed.Load() {
		c.updateOwed.Store(false)
		if c.seal(append([]byte(keyUpdate), 0, typeHandshake)); c.writeErr == nil {
			c.writeErr = c.out.update()
		}
	}
	c.seal(content)
	return c.writeErr
}

func (c *Conn) seal(content []byte) {
	if c.writeErr == nil {
		c.writeErr = c.sock.Append(headerSize+len(content)+tagSize, func(b []byte) []byte { return c.out.seal(b, content) })
	}
}

// Close sends close_notify, unless a write is under way, which it then interrupts.
func (c *Conn) Close() error {
	if c.mu.TryLock() {
		_ = c.SetWriteDeadline(time.Now().Add(closeTimeout))
		c.seal([]byte{1, alertCloseNotify, typeAlert})
		c.writeErr = net.ErrClosed
		c.mu.Unlock()
	}
	return c.sock.Close()
}
