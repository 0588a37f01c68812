package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/qmux"
	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	groupLength = 2 * time.Second
	groupFrames = 4
	oneWay      = 10 * time.Millisecond
)

// world is a few relays in virtual time. Each has the real sessions, behind a
// network that can fail, and in front of a core that the test scripts.
type world struct {
	t      *testing.T
	ctx    context.Context
	start  time.Time
	tls    *tls.Config
	relays []*relay

	mu       sync.Mutex
	dials    int
	lostDial int   // this one is never answered
	offline  error // what every dial fails with
}

// inWorld runs test with n relays whose channels flow: group 100 begins at once.
func inWorld(t *testing.T, n int, test func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(context.Background())
		store := auth.Dev("test")
		w := &world{t: t, ctx: ctx, start: time.Now(), tls: store.ServerTLS()}
		w.tls.NextProtos = []string{"moq-lite-05"}
		for i := range n {
			r := &relay{name: string(rune('a' + i)), store: store, sinks: map[*demand]bool{}, first: 100, catalog: "one"}
			r.serve(viewer.Options{})
			w.relays = append(w.relays, r)
			go r.flow(ctx)
		}
		defer func() {
			cancel()
			for _, r := range w.relays {
				r.crash()
				defer r.hub.Close()
			}
			time.Sleep(time.Minute) // lets every timeout run out
		}()
		test(w)
	})
}

func (w *world) mesh() client.Mesh {
	m := client.Mesh{InOrder: true, Dial: w.dial, TLS: &tls.Config{InsecureSkipVerify: true}}
	for _, r := range w.relays {
		m.Relays = append(m.Relays, r.url())
	}
	return m
}

// until sleeps until d after the start.
func (w *world) until(d time.Duration) { time.Sleep(time.Until(w.start.Add(d))) }

func (w *world) dialled() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dials
}

func (w *world) all(change func(*relay)) {
	for _, r := range w.relays {
		change(r)
	}
}

func (w *world) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	r := w.relays[addr[0]-'a']
	w.mu.Lock()
	w.dials++
	lost, offline := w.dials == w.lostDial, w.offline
	w.mu.Unlock()
	if offline != nil {
		return nil, offline
	}
	r.with(func() { lost = lost || r.down && r.mute })
	if lost {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(r.distance)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.down {
		return nil, syscall.ECONNREFUSED
	}
	near, nearWire := net.Pipe()
	far, farWire := net.Pipe()
	r.conns = append(r.conns, nearWire, farWire)
	go r.carry(w.ctx, nearWire, farWire)
	go r.carry(w.ctx, farWire, nearWire)
	conf := w.tls
	if r.guard != nil {
		conf = r.guard
	}
	if r.full {
		conf = (&transport.HandshakeQueue{Busy: func(transport.Purpose, netip.Addr) bool { return true }, OnRefusal: func() {}}).Guard(conf)
	}
	if r.busy {
		conf = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, transport.ErrBusy }}
	}
	serve := r.server.Serve
	if r.standIn != nil {
		serve = r.standIn
	}
	go func() {
		sock := socket.New(far)
		conn := tls.Server(sock, conf)
		if conn.Handshake() == nil {
			serve(qmux.Start(qmux.Config{
				Info: mux.Info{Over: mux.TLS, Speaks: "moq-lite-05"}, Socket: sock, Conn: conn,
				Limits: qmux.Limits{Session: 1 << 20, Stream: 1 << 20, Streams: 512},
			}))
		}
	}()
	return near, nil
}

type relay struct {
	name   string
	store  *auth.Store
	hub    *viewer.Hub
	server *session.Server

	standIn  func(transport.Session) // if set, it takes the server's place
	distance time.Duration           // added to each dial
	unlisted bool                    // it refuses every announcement, and slowly

	mu      sync.Mutex
	down    bool
	mute    bool      // while it is down a dial gets no answer, as on QUIC or without power
	thaw    time.Time // until then the network holds everything
	conns   []net.Conn
	chunks  int // the reads that the network holds of each; 0 means 256
	rejects bool
	reason  string      // for which it does, if not a bad signature
	full    bool        // it refuses viewers' handshakes
	busy    bool        // and here anybody's
	guard   *tls.Config // if set, it judges them as a real relay does

	sinks     map[*demand]bool
	condition contract.Condition
	stalled   bool
	lag       time.Duration         // by which a whole group reaches the relay late
	backlog   []func(contract.Sink) // not nil while it is
	padding   int                   // bytes added to each frame
	first     media.Seq
	catalog   string
	revision  media.Revision            // of that
	language  func(track string) string // if set, its tracks are sound
	run       fmp4.Run                  // that its groups state, if any
	timescale uint64                    // 0 means 1,000
	whole     []*media.Group
	open      *media.Group
	lives     []*life
}

// serve gives the relay a new hub. Call it before anybody connects.
func (r *relay) serve(opts viewer.Options) {
	if r.hub != nil {
		r.hub.Close()
	}
	r.hub = viewer.NewHub(r, viewer.NewDirectory(), opts)
	r.server = session.NewServer(r, r.hub, r, slog.New(slog.DiscardHandler))
}

func (r *relay) url() string { return "tls://" + r.name + ":1" }

func (r *relay) with(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *relay) freeze(d time.Duration) { r.with(func() { r.thaw = time.Now().Add(d) }) }
func (r *relay) restart()               { r.with(func() { r.down = false }) }

func (r *relay) crash() {
	r.with(func() {
		for _, c := range r.conns {
			c.Close()
		}
		r.down, r.conns = true, nil
	})
}

// carry is one direction of a connection.
func (r *relay) carry(ctx context.Context, from, to net.Conn) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	var chunks chan chunk
	r.with(func() { chunks = make(chan chunk, cmp.Or(r.chunks, 256)) })
	go func() {
		defer close(chunks)
		for b := make([]byte, 16<<10); ; {
			n, err := from.Read(b)
			if err != nil {
				return
			}
			chunks <- chunk{time.Now().Add(oneWay), slices.Clone(b[:n])}
		}
	}()
	defer to.Close()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		r.with(func() { c.due = r.thaw })
		if wait := time.Until(c.due); wait > 0 {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
			}
		}
		_, _ = to.Write(c.data) // after a failure the rest is drained
	}
}

func (r *relay) Authorize(path, token string) (auth.Grant, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.rejects {
		return auth.Grant{}, fmt.Errorf("%w: %s", auth.ErrUnauthorized, cmp.Or(r.reason, "a bad signature"))
	}
	return r.store.Authorize(path, token)
}

type demand struct {
	r     *relay
	sink  contract.Sink
	state bool
}

func (*demand) Set(int, time.Duration, time.Duration) {}
func (d *demand) Close()                              { d.r.with(func() { delete(d.r.sinks, d) }) }

func (r *relay) IsState(track string) bool { return strings.HasSuffix(track, ".json") }

func (r *relay) Watch(channel, track string, _ time.Duration, sink contract.Sink) (contract.Demand, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sink = pad(channel, sink)
	if r.language != nil {
		sink = dub(sink, r.language(track))
	}
	d := &demand{r, sink, r.IsState(track)}
	r.sinks[d] = true
	sink.Info(media.Info{Timescale: cmp.Or(r.timescale, 1000)})
	groups := r.whole
	if d.state {
		groups = []*media.Group{{Born: time.Now(), Frames: []media.Frame{media.AppendFrame(nil, 0, []byte(r.catalog))}, Revision: r.revision}}
		if r.revision.Process != 0 {
			groups[0].Changed = time.Now()
		}
	}
	for _, g := range groups {
		replay(sink, g)
		sink.Deliver(g)
	}
	if r.open != nil && !d.state {
		replay(sink, r.open)
	}
	if r.condition != contract.Flowing {
		sink.Signal(r.condition, "scripted")
	}
	return d, nil
}

func replay(sink contract.Sink, g *media.Group) {
	sink.Open(g.Seq, g.Born)
	for _, f := range g.Frames {
		sink.Append(f)
	}
}

func (r *relay) tell(f func(contract.Sink)) {
	if r.backlog != nil {
		r.backlog = append(r.backlog, f)
		return
	}
	for d := range r.sinks {
		if !d.state {
			f(d.sink)
		}
	}
}

// holdBack tells sinks nothing for d, and then everything in order: no group opens before the last is delivered.
func (r *relay) holdBack(d time.Duration) {
	r.backlog = []func(contract.Sink){}
	time.AfterFunc(d, func() {
		r.with(func() {
			held := r.backlog
			r.backlog = nil
			for _, f := range held {
				r.tell(f)
			}
		})
	})
}

// signal stops the flow with a condition, or resumes it.
func (r *relay) signal(c contract.Condition) {
	r.with(func() {
		if r.open != nil {
			r.tell(contract.Sink.Cut)
		}
		r.condition, r.open = c, nil
		r.tell(func(s contract.Sink) { s.Signal(c, "scripted") })
	})
}

// flow emits a frame every half second, so a group is whole 1.5 s after it begins.
func (r *relay) flow(ctx context.Context) {
	for n := 0; ctx.Err() == nil; n++ {
		r.with(func() {
			if r.condition != contract.Flowing || r.stalled {
				return
			}
			if n%groupFrames == 0 {
				r.open = &media.Group{Seq: r.first + media.Seq(n/groupFrames), Born: time.Now(), Source: "main"}
				opened := r.open
				r.tell(func(s contract.Sink) { s.Open(opened.Seq, opened.Born) })
			}
			g := r.open
			if g == nil {
				return
			}
			frame := media.AppendFrame(nil, 500, fmt.Appendf(nil, "%d/%d%*s", g.Seq, len(g.Frames), r.padding, ""))
			if r.run.ID != 0 && len(g.Frames) == 0 {
				frame = media.AppendFrame(nil, int64(n)*500, fmp4.WithRun(nil, r.run))
			}
			g.Frames, g.Size = append(g.Frames, frame), g.Size+len(frame)
			r.tell(func(s contract.Sink) { s.Append(frame) })
			if len(g.Frames) == groupFrames {
				r.whole, r.open = append(r.whole[max(0, len(r.whole)-1):], g), nil
				if r.lag != 0 {
					r.holdBack(r.lag)
				}
				r.tell(func(s contract.Sink) { s.Deliver(g) })
			}
		})
		time.Sleep(groupLength / groupFrames)
	}
}

// life records what one connection of a source did.
type life struct {
	r      *relay
	name   string
	puller contract.Puller
	frames map[media.Seq]int
	log    []string
	births []time.Time
	covers []time.Duration
	left   bool
}

func (r *relay) Attach(_, name string, _ uint32, p contract.Puller) (contract.Ingest, error) {
	if r.unlisted {
		time.Sleep(150 * time.Millisecond) // while it answers probes
		return nil, lineup.ErrWrongName
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, old := range r.lives {
		if old.name != name {
			continue
		}
		if p.(contract.Yielder).Yields() && !old.left {
			return nil, contract.ErrNameInUse
		}
		old.puller.Replaced()
	}
	l := &life{r: r, name: name, puller: p, frames: map[media.Seq]int{}}
	r.lives = append(r.lives, l)
	if !r.stalled {
		p.Pull("video")
	}
	return l, nil
}

func (l *life) note(format string, args ...any) {
	l.r.with(func() { l.log = append(l.log, fmt.Sprintf(format, args...)) })
}

func (l *life) Declare(track string, _ media.Declaration) { l.note("%s:declared", track) }
func (l *life) Born(_ string, _ media.Seq, born time.Time, cover time.Duration) {
	l.r.with(func() { l.births, l.covers = append(l.births, born), append(l.covers, cover) })
}
func (l *life) Info(string, media.Info)                      {}
func (l *life) Begin(string, media.Seq)                      {}
func (l *life) TrackOver(string, bool)                       {}
func (l *life) Frame(_ string, seq media.Seq, _ media.Frame) { l.r.with(func() { l.frames[seq]++ }) }
func (l *life) Abort(_ string, seq media.Seq)                { l.note("%d:aborted", seq) }

func (l *life) End(_ string, seq media.Seq) {
	l.r.with(func() { l.log = append(l.log, fmt.Sprintf("%d:%d", seq, l.frames[seq])) })
}

func (l *life) Leave(clean bool) {
	l.r.with(func() { l.left = true })
	l.note("%s", map[bool]string{true: "finished", false: "lost"}[clean])
}

// received lists the groups, with their numbers of frames, that sources sent here.
func (r *relay) received() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var all []string
	for _, l := range r.lives {
		all = append(all, l.log...)
	}
	return strings.Join(all, " ")
}
