package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/ledger"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
	"github.com/hitless/hitless/internal/transport/socket"
)

// The server itself closes connections with HTTP/3's codes. A session that has to give way has given its own by then.
const noError, excessiveLoad = 0x100, 0x107

// Conn is a client's connection.
type Conn struct {
	mux.Info
	// Control is for Config's Greet to leave a stream for its Serve.
	Control mux.SendStream

	loop    *loop
	firstID packet.ID
	ctx     context.Context
	cancel  context.CancelCauseFunc

	timerIndex int // in the loop's heap and under its lock, or -1

	mu        sync.Mutex
	state     *state.Conn
	handshake *handshake
	timerAt   time.Duration
	pacedAt   time.Duration // in the loop's paced, or 0
	unsettled bool          // it has received datagrams since it was last settled
	clock     time.Duration // when the first of those came
	counted   int64         // in the account
	unpaid    int           // bytes of the last datagram, if the pace did not allow for it
	holding   bool
	patient   bool              // see Terms
	ending    bool              // see awaitEnd
	resetKey  *signer           // of the tokens that the client is given
	resetBy   packet.ResetToken // under which it is resettable
	probing   modesty
	codes     Codes
	err       *mux.SessionError // why the session has ended, which may be before the connection has

	onUni      func(mux.RecvStream)
	onBidi     func(mux.Stream)
	spoken     bool      // the client has opened a stream
	backlog    []*Stream // that it has opened before Accept
	confirming []*Stream // whose writers wait for acknowledgements
	opener     [2]chan struct{}
}

// host is a Conn as its state machine sees it.
type host Conn

func (h *host) NewID() [state.IDSize]byte      { return h.loop.newID((*Conn)(h)) }
func (h *host) RetireID(id [state.IDSize]byte) { h.loop.retireID(id) }
func (h *host) ProbeHelped()                   { h.loop.probes.helped.Add(1) }
func (*host) Uint64() uint64                   { return rand.Uint64() } // ChaCha8, seeded by the system

func (h *host) MayProbe(early bool) bool {
	return h.loop.probes.take(early, h.probing.ask(h.loop.server.now()))
}

func (h *host) ResetToken(id [state.IDSize]byte) packet.ResetToken {
	return packet.ResetToken(h.resetKey.sign(id[:]))
}

// newConn begins a connection with its first datagram.
func (s *Server) newConn(a *state.Arrival, d *socket.Datagram) {
	c := &Conn{Info: mux.Info{Over: mux.QUIC}, firstID: a.Destination, timerIndex: -1, handshake: &handshake{arrival: *a}, codes: plainCodes{}}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.mu.Lock()
	defer c.unlock()
	s.handshakes.Add(1)
	s.door.enter(c, s.homes)
	now := s.now()
	c.state = state.New(now, (*host)(c), *a, s.cfg.Limits)
	c.resetKey = s.resets.key.Load() // only now would SetRestartSecret find it
	if c.receive(now, d); c.state.Stats().Received == 0 {
		c.state.Abandon(now, "the first packet was not genuine")
		return
	}
	c.Held = s.cfg.Ledger.Open(ConnCost, func() { c.Abort(excessiveLoad, "") })
}

// receive drops what is over the account's pace, so that the client slows down as for a loss.
// Only genuine packets count, or anybody who had seen one could use up the pace.
func (c *Conn) receive(now time.Duration, d *socket.Datagram) {
	const honestHandshake = 32 // packets, with all of its repeats
	if c.unpaid > 0 && !c.Held.Take(c.unpaid) {
		return
	}
	before := c.state.Stats().Received
	free := !c.state.Established() && before < honestHandshake
	c.state.Receive(now, d.Bytes, routeOf(d), packet.ECN(d.ECN))
	if c.unpaid = 0; !free && c.state.Stats().Received > before && !c.Held.Take(len(d.Bytes)) {
		c.unpaid = len(d.Bytes)
	}
}

var batches = sync.Pool{New: func() any { return new([state.BatchSize]byte) }}

// settle does all that the state machine has come to want.
func (c *Conn) settle(now time.Duration) {
	if c.unsettled = false; c.handshake != nil {
		c.advanceHandshake(now)
	}
	c.announce(now) // which may have the answers gathered
	buffer := batches.Get().(*[state.BatchSize]byte)
	for b := c.state.Send(now, buffer); len(b.Bytes) > 0; b = c.state.Send(now, buffer) {
		c.send(b)
	}
	batches.Put(buffer)
	c.announce(now)
	c.wakeOpeners()
	for _, s := range c.confirming {
		if s.confirmed(now) {
			s.changed.Broadcast()
		}
	}
	c.recount()
	c.loop.server.resettable.follow(c)
	at := c.state.Deadline()
	if why := c.state.Err(); why != nil {
		c.ended(why)
		c.state.Release()
		if c.state.Forgotten() {
			at = 0
			c.loop.server.door.leave(c)
		}
	}
	c.loop.setTimer(c, at)
	c.loop.pace(c, c.state.SendAt())
}

func (c *Conn) send(b state.Batch) {
	c.loop.port.Send(socket.Datagram{Bytes: b.Bytes, Remote: b.To.Remote, Local: b.To.Local, ECN: uint8(b.Mark)}, b.Size)
}

func (c *Conn) recount() {
	bidi, uni, bytes := c.state.Load()
	if load := bidi*ledger.BidiCost + uni*ledger.UniCost + bytes; load != c.counted {
		c.Held.Add(load - c.counted)
		c.counted = load
	}
}

func (c *Conn) unlockAt(now time.Duration) {
	c.settle(now)
	c.mu.Unlock()
}

func (c *Conn) unlock() { c.unlockAt(c.loop.server.now()) }

// release ends a call of the application's. What that has queued is sent now, unless it is to wait for Flush.
func (c *Conn) release() {
	if c.state.HasFrames() && !c.holding {
		c.settle(c.loop.server.now())
	} else {
		c.recount()
	}
	c.mu.Unlock()
}

// flush ends any hold.
func (c *Conn) flush() {
	if c.holding = false; c.state.HasFrames() {
		c.settle(c.loop.server.now())
	}
}

// announce wakes those who wait for a stream, and hands over the streams that the client has opened.
func (c *Conn) announce(now time.Duration) {
	for changed := c.state.NextChanged(); changed != nil; changed = c.state.NextChanged() {
		if s, known := changed.Owner.(*Stream); known {
			s.wake()
			continue
		}
		if !c.spoken || changed.Bidirectional() && !c.state.Held() {
			c.spoken = true
			c.state.HoldUntil(now + mux.GatherFor)
		}
		if s := c.newStream(changed); c.err == nil {
			c.handOver(s)
		}
	}
}

func (c *Conn) handOver(s *Stream) {
	switch {
	case c.onUni == nil && c.onBidi == nil:
		c.backlog = append(c.backlog, s)
	case s.state.Bidirectional():
		onBidi := c.onBidi
		c.loop.server.workers.Go(func() { onBidi(s) })
	default:
		onUni := c.onUni
		c.loop.server.workers.Go(func() { onUni(s) })
	}
}

// ended follows the end of the connection.
func (c *Conn) ended(why *state.Error) {
	if c.handshake != nil {
		c.abandonHandshake()
	}
	switch c.Held.Close(); {
	case c.err != nil:
	case why.Application && c.codes == plainCodes{}:
		c.endSession(&mux.SessionError{Remote: why.Remote, Code: c.codes.FromWire(why.Code), Reason: why.Reason})
	default:
		c.endSession(&mux.SessionError{Lost: true, Reason: why.Error()})
	}
}

func (c *Conn) endSession(why *mux.SessionError) {
	if c.err != nil {
		return
	}
	c.err, c.backlog = why, nil
	c.cancel(why)
	for each := range c.state.Streams() {
		if s, known := each.Owner.(*Stream); known {
			s.wake()
		}
	}
}
