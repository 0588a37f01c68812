package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

const (
	// A connection that doesn't open is soon tried afresh, which finds a healed path and costs no relay a handshake.
	connectTimeout = 2 * time.Second
	// connectAgain is longer than a round trip. TCP itself repeats a lost first
	// packet after a second, which is all the margin that a player has.
	connectAgain = 200 * time.Millisecond
)

// dialTCP returns the function that opens a connection. For a viewer that is in a
// hurry it tries a second if that is slow, and keeps the first to open.
func (m *Mesh) dialTCP(hurry bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		for again := hurry; ; again = false {
			began := time.Now()
			conn, err := m.openTCP(ctx, network, addr, again)
			if err == nil || ctx.Err() != nil || time.Since(began) < connectTimeout {
				return conn, err
			}
		}
	}
}

func (m *Mesh) openTCP(ctx context.Context, network, addr string, hurry bool) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	dial := m.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	if !hurry {
		return dial(ctx, network, addr)
	}
	type result struct {
		conn net.Conn
		err  error
	}
	first := make(chan result, 1)
	var settled atomic.Bool
	try := func() {
		conn, err := dial(ctx, network, addr)
		if !settled.Swap(true) {
			first <- result{conn, err}
		} else if err == nil {
			_ = conn.Close()
		}
	}
	again := time.AfterFunc(connectAgain, try)
	defer again.Stop()
	go try()
	r := <-first
	return r.conn, r.err
}
