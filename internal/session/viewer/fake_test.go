package viewer_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

const (
	period    = 2 * time.Second
	frames    = 10
	frameSize = 75_000
	bitrate   = 8 * frames * frameSize / 2
)

// rig is a Hub in virtual time, between a fake core and fake sessions.
type rig struct {
	*testing.T
	hub       *viewer.Hub
	directory *viewer.Directory
	start     time.Time
	clients   []*client
	uplink    uplink
	lulls     *atomic.Int64
	runnable  atomic.Int64 // stands in for the runtime's run queue, which follows no virtual clock

	mu      sync.Mutex
	sinks   map[string]port.Sink
	watches int
	budgets [2]time.Duration // the least and the largest that the core was last told of
}

func inRig(t *testing.T, opts viewer.Options, f func(*rig)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, directory: viewer.NewDirectory(), start: time.Now(), sinks: map[string]port.Sink{}}
		opts.Runnable = func() int { return int(r.runnable.Load()) }
		r.hub = viewer.NewHub(r, r.directory, opts)
		f(r)
		for _, c := range r.clients {
			c.Close(0, "")
		}
		sleep(time.Minute)
		if s := r.hub.Stats(); s.Viewers != 0 || s.Subscriptions != 0 || s.Tracks != 0 || s.Headroom < 0.999999 {
			t.Errorf("left behind: %+v", s)
		}
		r.hub.Close()
	})
}

// egressFor returns the Egress that carries so much payload.
func egressFor(rate float64) uint64 { return uint64(rate / 0.95) }

func sleep(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

type demand struct {
	*rig
	track string
}

func (r *rig) Watch(_, track string, _ time.Duration, sink port.Sink) (port.Demand, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sinks[track] != nil {
		r.Errorf("two sinks for %s", track)
	}
	r.sinks[track] = sink
	r.watches++
	return demand{r, track}, nil
}

func (*rig) IsState(track string) bool { return track == "catalog.json" }

func (d demand) Set(_ int, least, budget time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.budgets = [2]time.Duration{least, budget}
}

func (d demand) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.sinks, d.track)
}

// sink returns a track's sink, and keeps the track watched.
func (r *rig) sink(track string) port.Sink { return r.sinkWith(track, 0) }

// sinkWith is sink for a track whose ingress knows the period.
func (r *rig) sinkWith(track string, period time.Duration) port.Sink {
	tap, err := r.hub.Tracks.Tap("news", track, 0)
	if err != nil {
		r.Fatal(err)
	}
	keeper := r.connect(0, false)
	context.AfterFunc(keeper.ctx, tap.Close)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sinks[track].Info(media.Info{Timescale: 1000, Timing: media.Timing{Period: period, Steady: period > 0}})
	return r.sinks[track]
}

var frame = media.Frame(media.AppendFrame(nil, period.Milliseconds()/frames, make([]byte, frameSize)))

// open plays the first n frames of a group, in real time.
func open(sink port.Sink, seq media.Seq, n int) *media.Group {
	g := &media.Group{Seq: seq, Born: time.Now(), Source: "main"}
	sink.Open(seq, g.Born)
	extend(sink, g, n, period/frames)
	return g
}

func extend(sink port.Sink, g *media.Group, n int, interval time.Duration) {
	for range n {
		sleep(interval)
		g.Frames, g.Size = append(g.Frames, frame), g.Size+len(frame)
		sink.Append(frame)
	}
}

// play plays the groups from first to last. Group n of a track that starts at 0 is whole at 2n+2 s.
func play(sink port.Sink, first, last media.Seq) {
	for seq := first; seq <= last; seq++ {
		sink.Deliver(open(sink, seq, frames))
		synctest.Wait()
	}
}

// client is a fake session. Its line has a rate, and buffers that take anything at once.
type client struct {
	transport.Session
	*viewer.Viewer
	rig    *rig
	ctx    context.Context
	cancel context.CancelFunc

	mu       sync.Mutex
	rate     float64   // bit/s; 0 is unlimited
	drained  time.Time // when the application will have read all that was written
	opened   []*stream
	nextID   uint64
	series   map[uint64]*stream // the last in each
	acks     []time.Time        // when each packet is acknowledged
	ackDelay time.Duration      // beyond that
	lost     uint64             // packets
	deaf     bool               // none is

	pacing   float64 // the kernel's, in bytes a second; 0 is unlimited
	restarts int

	kind transport.Kind
	rtt  time.Duration
	// swollen, if longer, is the round trip that the connection reports.
	swollen atomic.Int64
	// stopped says that the client has stopped reading, and its buffers are full.
	stopped atomic.Bool
	// sluggish is how long the client takes to answer a ping that it has been sent.
	sluggish time.Duration
	// repair, if set, is how much later the viewer has a group that loses a packet.
	repair func() time.Duration
}

// connect adds a client whose line carries so many times the bitrate.
func (r *rig) connect(line float64, streaming bool) *client {
	return r.connectAs(line, viewer.Config{Stream: streaming})
}

func (r *rig) connectAs(line float64, cfg viewer.Config) *client {
	c := &client{rig: r, rate: line * bitrate, kind: transport.TLS, series: map[uint64]*stream{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	grant, err := devAuth().Authorize("/", "")
	if err != nil {
		r.Fatal(err)
	}
	cfg.Session, cfg.Version, cfg.Grant, cfg.Fail = c, lite.V05, grant, func(err error) { r.Error(err) }
	c.Viewer = r.hub.NewViewer(cfg)
	r.clients = append(r.clients, c)
	return c
}

var devAuth = sync.OnceValue(func() *auth.Store { return auth.Dev("test") })

func (c *client) Kind() transport.Kind         { return c.kind }
func (*client) Hold()                          {}
func (*client) Flush()                         {}
func (c *client) RTT() time.Duration           { return max(c.rtt, time.Duration(c.swollen.Load())) }
func (c *client) Context() context.Context     { return c.ctx }
func (c *client) Close(transport.Code, string) { c.cancel() }

func (c *client) Mark() func() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	answered := time.Now().Add(max(time.Until(c.drained), 0) + c.rtt + c.sluggish)
	return func() bool { return c.kind == transport.QUIC || !time.Now().Before(answered) }
}

// Pad takes the line as a stream does, but is no record.
func (c *client) Pad(size int, by time.Time) error {
	return (&stream{client: c, deadline: by}).WriteConfirmed(nil, []media.Frame{make(media.Frame, size)})
}

func (c *client) OpenUni(context.Context) (transport.SendStream, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &stream{client: c}
	c.opened = append(c.opened, s)
	return s, nil
}

func (c *client) RestartBelow(rate float64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pacing == 0 || c.pacing >= rate {
		return false
	}
	c.restarts++
	return true
}

func (c *client) setLine(line float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rate = line * bitrate
}

func (c *client) subscribe(track string, terms lite.Terms) *stream {
	path := "news"
	if track == lite.NoticeTrack {
		path = lite.NoticePath
	}
	s := &stream{client: c}
	c.nextID++
	c.Subscribe(s, lite.Subscribe{ID: c.nextID, Path: path, Track: track, Terms: terms})
	synctest.Wait()
	return s
}

// record is what became of one group stream.
type record struct {
	seq    media.Seq
	frames []media.Frame
	end    string
	at     time.Duration
}

func (c *client) records(subscription uint64) (all []record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.opened {
		r := lite.NewReader(bytes.NewReader(s.data), lite.V05)
		_, _ = r.Type()
		header, err := r.GroupHeader()
		if err != nil || header.Subscription != subscription {
			continue
		}
		rec := record{seq: header.Seq, end: s.end, at: s.endedAt}
		for f, err := r.Frame(); err == nil; f, err = r.Frame() {
			rec.frames = append(rec.frames, f)
		}
		all = append(all, rec)
	}
	return all
}

// expect compares the first subscription's groups with a list such as "0:fin@2s 1:stale@6s".
func (c *client) expect(want string) {
	c.rig.Helper()
	var got []string
	for _, rec := range c.records(1) {
		got = append(got, fmt.Sprintf("%d:%s@%v", rec.seq, rec.end, rec.at.Round(100*time.Millisecond)))
	}
	if !slices.Equal(got, strings.Fields(want)) {
		c.rig.Errorf("got  %s\nwant %s", strings.Join(got, " "), want)
	}
}

// notices returns those of a client whose second subscription is to notices.
func (c *client) notices() (all []lite.Notice) {
	for _, f := range c.records(2)[0].frames {
		_, payload, _ := f.Split()
		n, err := lite.ParseNotice(payload)
		if err != nil {
			c.rig.Fatal(err)
		}
		all = append(all, n)
	}
	return all
}

// stream records what the relay writes. The client never writes on it.
type stream struct {
	transport.Stream
	client   *client
	data     []byte
	deadline time.Time
	leave    func()
	repaired time.Duration
	follows  *stream       // in its series
	end      string        // "fin", or the reset's code
	endedAt  time.Duration // when the application sees that
}

func (s *stream) Write(p []byte) (int, error) { return len(p), s.WriteFrames(p, nil, false) }

func (s *stream) WriteFrames(head []byte, frames []media.Frame, fin bool) error {
	c := s.client
	if len(frames) > 0 && c.stopped.Load() {
		time.Sleep(time.Until(s.deadline))
		return os.ErrDeadlineExceeded
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.end != "" {
		return transport.ErrFinished
	}
	before := len(s.data)
	s.data = append(s.data, head...)
	for _, f := range frames {
		// Only notices need their payloads, and they come as head.
		s.data = media.AppendFrame(s.data, 0, nil)
		before -= len(f)
	}
	c.sendPackets(len(s.data) - before)
	if now := time.Now(); c.drained.Before(now) {
		c.drained = now
	}
	if c.rate > 0 {
		c.drained = c.drained.Add(time.Duration(8 * float64(len(s.data)-before) / c.rate * float64(time.Second)))
	}
	if len(frames) > 0 && c.repair != nil {
		s.repaired = c.drained.Add(c.repair()).Sub(c.rig.start)
	}
	if fin {
		s.end, s.endedAt = "fin", max(c.drained.Sub(c.rig.start), s.repaired)
		if s.follows != nil {
			s.endedAt = max(s.endedAt, s.follows.endedAt+1)
		}
	}
	return nil
}

func (s *stream) JoinSeries(series uint64, _ transport.Code) {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kind == transport.QUIC {
		s.follows, c.series[series] = c.series[series], s
	}
}

func (s *stream) WriteConfirmed(head []byte, frames []media.Frame) error {
	if err := s.WriteFrames(head, frames, false); err != nil {
		return err
	}
	s.client.mu.Lock()
	drained, deadline := s.client.drained, s.deadline
	s.client.mu.Unlock()
	if drained.After(deadline) {
		time.Sleep(time.Until(deadline))
		return os.ErrDeadlineExceeded
	}
	if s.client.kind == transport.TLS {
		drained = drained.Add(s.client.rtt + s.client.sluggish)
	}
	time.Sleep(time.Until(drained))
	return nil
}

func (s *stream) FinishConfirmed(head []byte, frames []media.Frame) error {
	if err := s.WriteConfirmed(head, frames); err != nil {
		return err
	}
	return s.Close()
}

func (s *stream) SetWriteDeadline(t time.Time) error {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	s.deadline = t
	return nil
}

func (s *stream) Close() error { return s.WriteFrames(nil, nil, true) }

func (s *stream) Reset(code transport.Code) {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	if s.end == "" {
		s.end, s.endedAt = lite.Code(code).String(), time.Since(s.client.rig.start)
	}
}

func (s *stream) expectEnd(want string, at time.Duration) {
	s.client.rig.Helper()
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	if s.end != want || s.endedAt.Round(100*time.Millisecond) != at {
		s.client.rig.Errorf("the stream ended with %q at %v, want %q at %v", s.end, s.endedAt, want, at)
	}
}

// WhenReadable calls f once the client has left the stream or the session.
func (s *stream) WhenReadable(f func()) {
	ctx, leave := context.WithCancel(s.client.ctx)
	s.leave = leave
	context.AfterFunc(ctx, f)
}

func (*stream) Read([]byte) (int, error)        { return 0, io.EOF }
func (*stream) SetReadDeadline(time.Time) error { return nil }
func (*stream) Stop(transport.Code)             {}
