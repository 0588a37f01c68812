// Package qmux runs QUIC's streams over a reliable byte stream: TLS or a
// WebSocket. It speaks drafts 00, 01 and 02.
//
// An idle session costs one goroutine, its reader, and no buffers. There is no
// writer goroutine and no send queue: whoever has something to send encrypts it
// and hands it to the kernel, under the session's one lock, without blocking.
// When the kernel is full the session is congested, and writers wait with their
// data still in their own hands, so a stale group can be dropped until the last
// moment.
package qmux

import (
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	// linger bounds how long an ended session waits for its last records to leave.
	linger    = time.Second
	maxReason = 1024
)

// Config describes the connection that a session runs on.
type Config struct {
	mux.Info
	Socket *socket.Conn
	// Conn reads and writes Socket, through TLS if there is any.
	Conn   io.ReadWriter
	Client bool
	// Draft00 leaves out pings and the idle timeout, which that draft lacks.
	Draft00 bool
	Limits  Limits
	// Presumed is what this end may send before the peer's parameters have come.
	// The peer must allow at least as much.
	Presumed Limits
	// Gathers makes packets wait for mux.GatherFor when a client's request begins or is given up.
	Gathers bool
	// Timers and Workers, if set, are shared with other sessions.
	Timers  *machine.Timers
	Workers *machine.Workers
}

// window is flow control in one direction, in bytes or in streams.
type window struct{ used, limit uint64 }

func (w *window) room() uint64 { return w.limit - w.used }

// intake is a window that this end grants.
type intake struct {
	window
	freed uint64
}

// free records that n units are no longer held, and reports whether the limit
// rose. It rises only in steps of half the size, to keep updates rare.
func (w *intake) free(n, size uint64) bool { return w.freeInSteps(n, size, size/2) }

// freeInSteps is free for a limit that moves once it can rise by step.
func (w *intake) freeInSteps(n, size, step uint64) bool {
	w.freed += n
	if w.limit-w.freed > size-step {
		return false
	}
	w.limit = w.freed + size
	return true
}

// Session implements mux.Session.
type Session struct {
	mux.Info
	sock    *socket.Conn
	framing framing
	below   footprint.List // of those two
	gathers bool
	timers  *machine.Timers
	workers *machine.Workers
	side    uint64 // the lowest bit of the ids of streams that this end opens
	limits  Limits
	ctx     context.Context
	cancel  context.CancelCauseFunc

	// mu guards the rest, and every stream. It is never held while waiting.
	mu       sync.Mutex
	writable sync.Cond // whoever waits without a stream may be able to go on
	err      *mux.SessionError
	greeted  bool // the peer's parameters have arrived
	peer     parameters
	streams  map[uint64]*stream // those with a side that has not ended

	send     window
	leak     leak
	recv     intake
	opened   [2]window // by direction
	accepted [2]intake
	fins     uint64  // streams that the peer has finished
	lagging  *stream // whose reader the connection's waits for

	onUni   func(mux.RecvStream)
	onBidi  func(mux.Stream)
	backlog []*stream // opened by the peer before Accept

	expiries  expiries
	holding   bool      // see Hold
	ending    []*stream // whose FINs wait to be confirmed
	pingedTo  uint64    // the offset in the connection of the last ping's end
	hushed    bool      // see hush
	congested bool      // a drain goroutine is waiting for the socket
	writers   []*stream // those with credit, in the order of their turns
	waiting   []*stream // those that wait for anything else

	ticker       *machine.Timer
	tick         time.Duration
	heard, spoke bool   // since the last tick
	silent, mute int    // whole ticks since the peer was heard, and since this end spoke
	pings, pongs uint64 // how many were sent, and how many of those answered
	received     uint64 // records, and WebSocket pings and pongs
	bulkAfter    uint64 // how many had been sent before the latest bytes of a large write
	finsWaiting  int    // streams for whose FINs large writes wait
}

// Start begins a session, which owns the socket from now on.
func Start(cfg Config) *Session {
	s := &Session{
		Info:    cfg.Info,
		sock:    cfg.Socket,
		framing: framing{conn: cfg.Conn, websocket: cfg.Over == mux.WebSocket, client: cfg.Client},
		limits:  cfg.Limits,
		gathers: cfg.Gathers,
		timers:  cmp.Or(cfg.Timers, new(machine.Timers)),
		workers: cfg.Workers,
		streams: map[uint64]*stream{},
	}
	if s.Held = cfg.Socket.Account; !cfg.Client {
		s.side = 1
	}
	if cfg.Draft00 {
		s.limits.Idle = 0
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.writable.L = &s.mu
	s.recv.limit = s.limits.Session
	s.accepted[bidi].limit, s.accepted[uni].limit = s.limits.Streams, s.limits.Streams
	s.sock.Cork()
	s.listLayersBelow()

	s.mu.Lock()
	defer s.mu.Unlock()
	presumed, _ := parseParameters(cfg.Presumed.appendParameters(nil))
	s.allow(presumed)
	params := s.limits.appendParameters(nil)
	s.queueRaw(ws.OpBinary, append(appendVarints(nil, frameParameters, uint64(len(params))), params...))
	s.flush()
	if s.tick = s.limits.Idle / idleTicks; s.tick > 0 {
		if !cfg.Client || cfg.Gathers { // other clients learn from them first that a crashed relay's close was lost
			s.sock.StopKeepAlives()
		}
		s.ticker = s.timers.AfterFunc(s.untilTick(), s.checkIdle)
	}
	go s.readLoop()
	return s
}

func (s *Session) gather() {
	if s.gathers {
		s.sock.Gather()
	}
}

// Socket returns the connection under the session.
func (s *Session) Socket() net.Conn { return s.sock }

// RemoteAddr implements mux.Session.
func (s *Session) RemoteAddr() net.Addr { return s.sock.RemoteAddr() }

// RTT implements mux.Session.
func (s *Session) RTT() time.Duration { return s.sock.RTT() }

// Progress implements mux.Session.
func (s *Session) Progress() mux.Progress { return s.sock.Progress() }

// RestartBelow is that of the session's socket.
func (s *Session) RestartBelow(rate float64) bool { return s.sock.RestartBelow(rate) }

// Context implements mux.Session.
func (s *Session) Context() context.Context { return s.ctx }

// Accept implements mux.Session.
func (s *Session) Accept(onUni func(mux.RecvStream), onBidi func(mux.Stream)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onUni, s.onBidi = onUni, onBidi
	for _, st := range s.backlog {
		s.handOver(st)
		if s.streams[st.id] == nil {
			s.freeStream(direction(st.id))
		}
	}
	s.backlog = nil
}

func (s *Session) handOver(st *stream) {
	switch onUni, onBidi := s.onUni, s.onBidi; {
	case onUni == nil:
		s.backlog = append(s.backlog, st)
	case direction(st.id) == uni:
		s.workers.Go(func() { onUni(st) })
	default:
		s.workers.Go(func() { onBidi(st) })
	}
}

// OpenUni implements mux.Session.
func (s *Session) OpenUni(ctx context.Context) (mux.SendStream, error) { return s.open(ctx, uni) }

// OpenBidi implements mux.Session.
func (s *Session) OpenBidi(ctx context.Context) (mux.Stream, error) { return s.open(ctx, bidi) }

func (s *Session) open(ctx context.Context, dir uint64) (mux.Stream, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.opened[dir]
	if w.room() == 0 {
		defer context.AfterFunc(ctx, s.wakeOpeners)()
	}
	for s.err == nil && w.room() == 0 {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		s.release()
		s.writable.Wait()
	}
	if s.err != nil {
		return nil, s.err
	}
	return s.newStream(s.nextID(dir)), nil
}

// nextID takes the id of a stream that this end opens.
func (s *Session) nextID(dir uint64) uint64 {
	s.opened[dir].used++
	return (s.opened[dir].used-1)<<2 | dir<<1 | s.side
}

func (s *Session) wakeOpeners() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writable.Broadcast()
}

// Close implements mux.Session.
func (s *Session) Close(code mux.Code, reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end(&mux.SessionError{Code: code, Reason: reason}, frameCloseApplication, uint64(code))
}

// end ends the session, once. If the start of a close frame is given, the peer
// is sent that and the reason. The reader closes the socket when the peer hangs
// up or the linger has passed: closing it sooner could overtake the frame with
// a TCP reset.
func (s *Session) end(err *mux.SessionError, closeFrame ...uint64) {
	if s.err != nil {
		return
	}
	s.err = err
	if len(closeFrame) > 0 {
		s.gather() // for TCP's FIN
		reason := err.Reason[:min(len(err.Reason), maxReason)]
		frame := appendVarints(appendVarints(nil, closeFrame...), uint64(len(reason)))
		s.queueRaw(ws.OpBinary, append(frame, reason...))
	}
	if s.framing.websocket {
		s.queueRaw(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, ""))
	}
	_ = s.sock.SetDeadline(time.Now().Add(linger))
	s.flush()

	if s.ticker != nil {
		s.ticker.Stop()
	}
	s.cancel(err)
	for _, st := range s.streams {
		st.wakeReader()
	}
	s.wakeWriters()
}
