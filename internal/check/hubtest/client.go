package hubtest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/mux"
)

// Client is a fake session. Its line has a rate, and buffers that take anything at once.
type Client struct {
	transport.Session
	*viewer.Viewer
	rig    *Rig
	from   netip.Addr
	Ctx    context.Context
	cancel context.CancelFunc

	Mu       sync.Mutex
	rate     float64   // bit/s; 0 is unlimited
	Drained  time.Time // when the application will have read all that was written
	Opened   []*Stream
	NextID   uint64
	series   map[uint64]*Stream // the last in each
	acks     []time.Time        // when each packet is acknowledged
	AckDelay time.Duration      // beyond that
	lost     uint64             // packets
	Deaf     bool               // none is
	// Arrivals, if set, counts the connection's bytes.
	Arrivals func() (arrived uint64, inFlight int)

	Pacing   float64 // the kernel's, in bytes a second; 0 is unlimited
	Restarts int
	Expiry   time.Duration
	Marks    int

	Over      transport.Kind
	RoundTrip time.Duration
	// swollen, if longer, is the round trip that the connection reports.
	Swollen atomic.Int64
	// Stopped says that the client has stopped reading, and its buffers are full.
	Stopped atomic.Bool
	// Sluggish is how long the client takes to answer a ping that it has been sent.
	Sluggish time.Duration
	// repair, if set, is how much later the viewer has a group that loses a packet.
	Repair func() time.Duration
}

// Connect adds a client whose line carries so many times the bitrate.
func (r *Rig) Connect(line float64, streaming bool) *Client {
	return r.ConnectAs(line, viewer.Config{Stream: streaming})
}

// ConnectAs is Connect for a session that says more of itself.
func (r *Rig) ConnectAs(line float64, cfg viewer.Config) *Client {
	c := &Client{rig: r, from: cmp.Or(r.From, netip.MustParseAddr("127.0.0.1")), rate: line * Bitrate, Over: transport.TLS, series: map[uint64]*Stream{}}
	c.Ctx, c.cancel = context.WithCancel(context.Background())
	grant, err := devAuth().Authorize("/", "")
	if err != nil {
		r.Fatal(err)
	}
	if !cfg.Grant.Watches() {
		cfg.Grant = grant
	}
	cfg.Session, cfg.Version, cfg.Fail = c, lite.V05, func(err error) { r.Error(err) }
	cfg.Mover = cfg.Mover || r.Movers
	c.Viewer = r.Hub.NewViewer(cfg)
	r.clients = append(r.clients, c)
	return c
}

var devAuth = sync.OnceValue(func() *auth.Store { return auth.Dev("test") })

// Kind implements transport.Session.
func (c *Client) Kind() transport.Kind { return c.Over }

// Hold implements transport.Session.
func (*Client) Hold() {}

// Flush implements transport.Session.
func (*Client) Flush() {}

// RTT implements transport.Session.
func (c *Client) RTT() time.Duration { return max(c.RoundTrip, time.Duration(c.Swollen.Load())) }

// Context implements transport.Session.
func (c *Client) Context() context.Context { return c.Ctx }

// Close implements transport.Session.
func (c *Client) Close(transport.Code, string) { c.cancel() }

// Mark implements transport.Session.
func (c *Client) Mark() func() bool {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	c.Marks++
	answered := time.Now().Add(max(time.Until(c.Drained), 0) + c.RoundTrip + c.Sluggish)
	return func() bool { return c.Over == transport.QUIC || !time.Now().Before(answered) }
}

// Ping implements transport.Session.
func (c *Client) Ping() func() bool {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	c.sendPackets(1)
	return func() bool { return !c.Stopped.Load() }
}

// Pad takes the line as a stream does, but is no record.
func (c *Client) Pad(size int, by time.Time) (mux.Padding, error) {
	return mux.Padding{}, (&Stream{Client: c, deadline: by}).WriteConfirmed(nil, []media.Frame{make(media.Frame, size)})
}

// SendWhole declines, as a TCP session may, so that every group has a Stream.
func (*Client) SendWhole([]byte, []media.Frame) bool { return false }

// Expire records the time.
func (c *Client) Expire(at time.Time) {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	c.Expiry = at.Sub(c.rig.Start)
}

// SetFirm does nothing.
func (*Client) SetFirm(bool) {}

// ExpireFirmly is Expire.
func (c *Client) ExpireFirmly(at time.Time) { c.Expire(at) }

// OpenUni implements transport.Session.
func (c *Client) OpenUni(context.Context) (transport.SendStream, error) {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	s := &Stream{Client: c}
	c.Opened = append(c.Opened, s)
	return s, nil
}

// RestartBelow counts the restarts that a TCP session would make.
func (c *Client) RestartBelow(rate float64) bool {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	if c.Pacing == 0 || c.Pacing >= rate {
		return false
	}
	c.Restarts++
	return true
}

// SetLine changes how many times the bitrate the client's line carries.
func (c *Client) SetLine(line float64) {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	c.rate = line * Bitrate
}

// Watch subscribes to a track, and returns the request.
func (c *Client) Watch(track string, terms lite.Terms) *Stream {
	path := "news"
	if track == lite.NoticeTrack {
		path = lite.NoticePath
	}
	s := &Stream{Client: c}
	c.NextID++
	c.Subscribe(s, lite.Subscribe{ID: c.NextID, Path: path, Track: track, Terms: terms})
	synctest.Wait()
	return s
}

// Record is what became of one group stream.
type Record struct {
	Seq    media.Seq
	Frames []media.Frame
	Writes int
	End    string
	At     time.Duration
}

// Records returns what became of a subscription's groups.
func (c *Client) Records(subscription uint64) (all []Record) {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	for _, s := range c.Opened {
		r := lite.NewReader(bytes.NewReader(s.Data), lite.V05)
		_, _ = r.Type()
		header, err := r.GroupHeader()
		if err != nil || header.Subscription != subscription {
			continue
		}
		rec := Record{Seq: header.Seq, Writes: s.Writes, End: s.End, At: s.EndedAt}
		for f, err := r.Frame(); err == nil; f, err = r.Frame() {
			rec.Frames = append(rec.Frames, f)
		}
		all = append(all, rec)
	}
	return all
}

// Expect compares the first subscription's groups with a list such as "0:fin@2s 1:stale@6s".
func (c *Client) Expect(want string) {
	c.rig.Helper()
	var got []string
	for _, rec := range c.Records(1) {
		got = append(got, fmt.Sprintf("%d:%s@%v", rec.Seq, rec.End, rec.At.Round(100*time.Millisecond)))
	}
	if !slices.Equal(got, strings.Fields(want)) {
		c.rig.Errorf("got  %s\nwant %s", strings.Join(got, " "), want)
	}
}

// Notices returns those of a client whose second subscription is to notices.
func (c *Client) Notices() (all []lite.Notice) {
	for _, f := range c.Records(2)[0].Frames {
		_, payload, _ := f.Split()
		n, err := lite.ParseNotice(payload)
		if err != nil {
			c.rig.Fatal(err)
		}
		all = append(all, n)
	}
	return all
}
