// Package proxy stands between two relays and makes loopback behave like a
// long link: delay, jitter, loss, a rate, and cuts.
package proxy

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

const (
	packetSize = 1400
	chunkSize  = 16 << 10
	// inFlight bounds the chunks on their way in one direction of a connection.
	inFlight = 1024
	// routerQueue is how much a rate-limited link buffers before it pushes back.
	routerQueue = 20 * time.Millisecond
	// socketBuffer keeps a slow link's backlog at the sender, as a real one does.
	socketBuffer = 128 << 10
	// tailProbe is the least extra wait before TCP resends a lost packet.
	tailProbe = 10 * time.Millisecond
)

// Link carries every TCP connection made to it on to one address.
type Link struct {
	// Forward goes from the dialling end to the target, and Reverse back.
	Forward, Reverse *Way

	listener net.Listener
	target   string
	running  sync.WaitGroup

	mu     sync.Mutex
	ctx    context.Context // of the connections since the last Reset
	cancel context.CancelFunc
}

// Listen starts a link to target on a free loopback port.
func Listen(ctx context.Context, target string, line scenario.Line, seed uint64) (*Link, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	l := &Link{Forward: newWay(line, seed, 0), Reverse: newWay(line, seed, 1), listener: listener, target: target}
	l.ctx, l.cancel = context.WithCancel(context.WithoutCancel(ctx))
	l.running.Go(l.accept)
	return l, nil
}

// Addr returns the address to dial in place of the target.
func (l *Link) Addr() string { return l.listener.Addr().String() }

// Reset breaks every open connection, at both ends.
func (l *Link) Reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cancel()
	l.ctx, l.cancel = context.WithCancel(context.WithoutCancel(l.ctx))
}

// Close ends the link and its connections.
func (l *Link) Close() {
	_ = l.listener.Close() // only a second Close fails
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	l.running.Wait()
}

func (l *Link) accept() {
	for {
		conn, err := l.listener.Accept()
		if err != nil {
			return
		}
		l.mu.Lock()
		ctx := l.ctx
		l.mu.Unlock()
		l.running.Go(func() { l.serve(ctx, conn) })
	}
}

func (l *Link) serve(ctx context.Context, near net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own(ctx, near)
	// TCP's own handshake needs both directions, and takes a round trip.
	if !l.Forward.cross(ctx) || !l.Reverse.cross(ctx) {
		return
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", l.target)
	if err != nil {
		return
	}
	own(ctx, far)
	var pumps sync.WaitGroup
	pumps.Go(func() { l.Forward.pump(ctx, cancel, near, far) })
	pumps.Go(func() { l.Reverse.pump(ctx, cancel, far, near) })
	pumps.Wait()
}

// own closes conn when ctx ends.
func own(ctx context.Context, conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetReadBuffer(socketBuffer) // a larger buffer only softens a slow link
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
}

// Way is one direction of a link, shared by its connections.
type Way struct {
	Gate
	bytes atomic.Int64

	mu    sync.Mutex
	line  scenario.Line
	rate  scenario.Rate // the line's, unless slowed
	extra time.Duration
	free  time.Time // when the line has sent all that it was given
	rng   *rand.Rand
}

func newWay(line scenario.Line, seed, stream uint64) *Way {
	return &Way{line: line, rate: line.Rate, rng: rand.New(rand.NewPCG(seed, stream))}
}

// Bytes returns how many bytes have entered this way.
func (w *Way) Bytes() int64 { return w.bytes.Load() }

// Slow sets another rate, unless that is 0, and adds a delay. Slow(0, 0) undoes it.
func (w *Way) Slow(rate scenario.Rate, extra time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if rate == 0 {
		rate = w.line.Rate
	}
	w.rate, w.extra = rate, extra
}

// book returns when n more bytes will have left, and when they arrive. A lost
// packet arrives a round trip late, and holds up all that follows it on its
// connection. Congestion control's answer to the loss is not modelled.
func (w *Way) book(n int) (left, arrives time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); w.free.Before(now) {
		w.free = now
	}
	w.free = w.free.Add(w.rate.Time(n))
	delay := w.line.RTT/2 + w.extra + time.Duration(w.rng.Float64()*float64(w.line.Jitter)/2)
	if w.line.Loss > 0 && w.rng.Float64() > math.Pow(1-float64(w.line.Loss), math.Ceil(float64(n)/packetSize)) {
		delay += w.line.RTT + tailProbe
	}
	return w.free, w.free.Add(delay)
}

func (w *Way) cross(ctx context.Context) bool {
	_, arrives := w.book(0)
	return plan.SleepUntil(ctx, arrives) && w.Pass(ctx)
}

type chunk struct {
	data    []byte // nil says that the sender has closed
	arrives time.Time
}

// pump copies one direction of a connection. A close travels like data, so it
// is delayed too, and doesn't cross a cut.
func (w *Way) pump(ctx context.Context, closeBoth func(), from, to net.Conn) {
	queue := make(chan chunk, inFlight)
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() { w.read(ctx, from, queue) })
	broken := false
	for c := range queue {
		switch {
		case !plan.SleepUntil(ctx, c.arrives) || !w.Pass(ctx) || c.data == nil:
			closeBoth()
		case !broken:
			// After a failed write, the other pump carries the news back.
			_, err := to.Write(c.data)
			broken = err != nil
		}
	}
}

func (w *Way) read(ctx context.Context, from net.Conn, queue chan<- chunk) {
	defer close(queue)
	buf := make([]byte, chunkSize)
	for {
		n, err := from.Read(buf)
		left, arrives := w.book(n)
		if err != nil {
			queue <- chunk{nil, arrives}
			return
		}
		w.bytes.Add(int64(n))
		queue <- chunk{append([]byte(nil), buf[:n]...), arrives}
		if !plan.SleepUntil(ctx, left.Add(-routerQueue)) || !w.Pass(ctx) {
			return
		}
	}
}
