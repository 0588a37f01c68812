package client

import (
	"context"
	"net"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// connectAgain is longer than a round trip. TCP itself repeats a lost first
// packet after a second, which is all the margin that a player has.
const connectAgain = 200 * time.Millisecond

// dialling is how one connection is opened.
type dialling struct {
	purpose transport.Purpose
	hurry   bool          // a second TCP connect follows the first after connectAgain
	repeat  time.Duration // and others this far apart, since the kernel's own repeats grow too far apart to find a healed path
	borrow  bool          // it is on QUIC, whatever the URL says
}

// dialTCP returns the function that opens a connection. The first connect is never given up for a later
// one, so a path with a long round trip opens too. Of the later ones, each replaces the last.
func (m *Mesh) dialTCP(how dialling) func(context.Context, string, string) (net.Conn, error) {
	dial := m.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	type result struct {
		conn net.Conn
		err  error
	}
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		results := make(chan result)
		start := func() context.CancelFunc {
			attempt, cancel := context.WithCancel(ctx)
			go func() {
				conn, err := dial(attempt, network, addr)
				if attempt.Err() == nil {
					select {
					case results <- result{conn, err}:
						return
					case <-attempt.Done():
					}
				}
				if err == nil {
					_ = conn.Close()
				}
			}()
			return cancel
		}
		defer start()()
		wait, giveUpLast := how.repeat, func() {}
		if how.hurry {
			wait = connectAgain
		}
		defer func() { giveUpLast() }()
		for ; ; wait = how.repeat {
			select {
			case r := <-results:
				return r.conn, r.err
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(wait):
				giveUpLast()
				giveUpLast = start()
			}
		}
	}
}
