package server

import (
	"crypto/rand"
	"sync"

	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	// opensPerLoop is how many first packets are decrypted in a second: as many as a core could make handshakes of.
	// Clients that have proved their addresses have as many again.
	opensPerLoop = 1000
	// answersPerLoop is how many packets are answered in a second with a Retry or with the versions.
	answersPerLoop = 4000
)

// door is where clients arrive. Each step costs more than the one before, and has a limit past which packets are dropped.
type door struct {
	tokens                      tokens
	opens, provenOpens, answers *fairLimit

	mu    sync.Mutex
	conns map[packet.ID]*Conn // by the ID that the client picked
	next  int                 // of the loops
}

func (d *door) init(loops int) {
	d.opens, d.provenOpens, d.answers = newFairLimit(loops*opensPerLoop), newFairLimit(loops*opensPerLoop), newFairLimit(loops*answersPerLoop)
	d.conns, d.tokens = map[packet.ID]*Conn{}, newTokens()
}

func (d *door) find(id []byte) *Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.conns[packet.IDOf(id)]
}

func (d *door) enter(c *Conn, homes []*loop) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.next = (d.next + 1) % len(homes)
	d.conns[c.firstID], c.loop = c, homes[d.next]
}

func (d *door) leave(c *Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.conns[c.firstID] == c {
		delete(d.conns, c.firstID)
	}
}

// IgnoreKnocks says whether packets of other versions go unanswered. Our library dials only once it has an answer to one.
func (s *Server) IgnoreKnocks(ignore bool) { s.deaf.Store(ignore) }

// meetStranger takes a datagram that belongs to no connection, and returns any answer to it. That is always the smaller.
func (s *Server) meetStranger(h *packet.Header, d *socket.Datagram) []byte {
	switch {
	case h.Type == packet.Short && s.resettable.receive(d.Bytes):
		return nil
	case h.Type == packet.Short:
		return s.resets.answer(h)
	case len(d.Bytes) < packet.MinSize:
		return nil
	case h.Type == packet.OtherVersion && !s.deaf.Load() && s.door.answers.allow(s.now(), d.Remote):
		return packet.AppendNegotiation(nil, h)
	case h.Type != packet.Initial || len(h.Destination) < packet.MinFirstID:
		return nil
	}
	a := state.Arrival{From: routeOf(d), Destination: packet.IDOf(h.Destination), Source: packet.IDOf(h.Source), Size: len(d.Bytes)}
	// Any other token may be one that an earlier server gave for later use, so it is only ignored.
	switch proven := s.door.tokens.check(s.now(), h.Token, &a); {
	case !proven && s.door.tokens.wasIssued(h.Token, a):
		return s.refuseToken(&a)
	case !proven && (s.handshakes.Load() > 2*s.cfg.RetryAbove || !s.door.opens.allow(s.now(), d.Remote)):
		return s.retry(&a)
	case !proven || s.door.provenOpens.allow(s.now(), d.Remote):
		s.newConn(&a, d)
	}
	return nil
}

// retry returns the packet that asks a client to prove its address, or nil if too many are being sent.
func (s *Server) retry(a *state.Arrival) []byte {
	if !s.door.answers.allow(s.now(), a.From.Remote) {
		return nil
	}
	var id [packet.MinFirstID]byte
	_, _ = rand.Read(id[:])
	again := *a
	again.BeforeRetry, again.Destination = a.Destination, packet.IDOf(id[:])
	return packet.NewRetry(a.Destination.Bytes(), a.Source.Bytes(), id[:], s.door.tokens.issue(s.now(), &again))
}

// refuseToken returns the packet that has a client start afresh, since it would ignore a second Retry (RFC 9000, section 8.1.2).
func (s *Server) refuseToken(a *state.Arrival) []byte {
	const invalidToken, room = 0x0b, 128
	if !s.door.opens.allow(s.now(), a.From.Remote) {
		return nil
	}
	_, keys := packet.InitialKeys(a.Destination.Bytes())
	header := packet.AppendLong(make([]byte, 0, room), packet.Initial, a.Source.Bytes(), a.Destination.Bytes())
	numbered := packet.AppendNumber(header, 0, -1)
	return keys.Seal(packet.Append(numbered, packet.TransportClose, invalidToken, 0, 0), len(header), len(numbered), 0)
}

func routeOf(d *socket.Datagram) state.Route { return state.Route{Remote: d.Remote, Local: d.Local} }
