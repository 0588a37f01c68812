package transport

import (
	"crypto/tls"
	"net/http"
	"os"
	"sync"
	"time"
)

// http1Conn is what net/http serves HTTP/1.1 on. For each request that library sets nine deadlines, and starts a read that only
// shows whether the client has left. Here a deadline is set when something may wait for it, and that read when the handler asks.
// See journal/hls-speed.md.
type http1Conn struct {
	*tls.Conn

	// Owned by the one writer.
	out              records
	gathering        bool
	writeBy, writeAt time.Time // as wanted, and as set

	mu       sync.Mutex
	changed  sync.Cond
	readBy   time.Time
	reading  bool // in the Conn
	watching bool // the handler wants to know if the client leaves
}

func newHTTP1Conn(secure *tls.Conn) *http1Conn {
	c := &http1Conn{Conn: secure, out: records{secure: secure, sock: socketOf(secure)}}
	c.changed.L = &c.mu
	return c
}

func (c *http1Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	if len(p) == 1 && c.readBy.IsZero() { // every other read has a deadline
		for !c.watching && c.readBy.IsZero() {
			c.changed.Wait()
		}
	}
	if !c.readBy.IsZero() && c.readBy.Unix() <= 1 { // which is how the library ends that one
		c.mu.Unlock()
		return 0, os.ErrDeadlineExceeded
	}
	c.reading = true
	_ = c.Conn.SetReadDeadline(c.readBy) // if this fails, so does the read
	c.mu.Unlock()
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	c.reading = false
	c.mu.Unlock()
	return n, err
}

// watch says whether the library should notice a client that leaves.
func (c *http1Conn) watch(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watching = on; on {
		c.changed.Signal()
	}
}

func (c *http1Conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readBy = t; c.reading {
		return c.Conn.SetReadDeadline(t)
	}
	c.changed.Signal()
	return nil
}

func (c *http1Conn) SetWriteDeadline(t time.Time) error {
	c.writeBy = t
	return nil
}

func (c *http1Conn) Write(p []byte) (int, error) {
	if !c.writeAt.Equal(c.writeBy) {
		c.writeAt = c.writeBy
		_ = c.Conn.SetWriteDeadline(c.writeBy) // if this fails, so does the write
	}
	err := c.out.stage(p)
	if err == nil && !c.gathering {
		err = c.out.send()
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// writeBody sends it with the header fields, in as few system calls as it takes.
func (c *http1Conn) writeBody(w http.ResponseWriter, body []byte) error {
	c.gathering = true
	_, err := w.Write(body)
	if err == nil {
		err = http.NewResponseController(w).Flush()
	}
	if c.gathering = false; err != nil {
		return err
	}
	return c.out.send()
}
