//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	gatewayName = "gateway"
	upstreams   = 4 // a gateway for each of four other regions
	bitrate     = 3e6
	groupFrames = 60
	frameSize   = bitrate / 8 * 2 / groupFrames
)

// payloads are what frames hold. A prime number of them makes neighbouring frames, groups and channels differ.
var payloads = func() (frames [127]media.Frame) {
	for i := range frames {
		payload := make([]byte, frameSize)
		_, _ = rand.Read(payload)
		frames[i] = media.AppendFrame(nil, 1, payload)
	}
	return frames
}()

func frameOf(channel, index int) media.Frame { return payloads[(channel*31+index)%len(payloads)] }

// load is all the gateway's peers.
type load struct {
	peers   int
	arrived [upstreams]struct {
		atomic.Int64          // frames, summed over the peers downstream
		_            [56]byte // fills the cache line
	}
	fault atomic.Pointer[string]
}

func startLoad(ctx context.Context, addr string, channels, peers int) *load {
	l := &load{peers: peers}
	for i := range upstreams {
		u := &upstream{peer: peer{load: l}, arrived: &l.arrived[i].Int64}
		u.join(ctx, fmt.Sprint("up", i), addr, u)
		go u.run(ctx, (channels+upstreams-1-i)/upstreams)
	}
	for i := range peers {
		d := &downstream{peer: peer{load: l}, next: make([]int, channels)}
		d.join(ctx, fmt.Sprint("down", i), addr, d)
	}
	return l
}

func (l *load) received() (frames int64) {
	for i := range l.arrived {
		frames += l.arrived[i].Load()
	}
	return frames
}

func (l *load) fail(format string, args ...any) {
	l.fault.CompareAndSwap(nil, new(fmt.Sprintf(format, args...)))
}

// peer is a link.Handler that takes no part in routing, which pinned feeds don't need.
type peer struct {
	*load
	outbox *link.Outbox
}

func (p *peer) join(ctx context.Context, name, addr string, h link.Handler) {
	m := link.New(link.Config{Name: name, ClientTLS: auth.Dev(name).PeerClientTLS, Handler: h})
	p.outbox = link.NewOutbox(m)
	m.SetPeers([]link.Peer{{Addr: addr, Cost: 1}})
	context.AfterFunc(ctx, m.Close)
}

func (*peer) LinkUp(string, uint32)  {}
func (*peer) LinkQuiet(string, bool) {}
func (p *peer) LinkDown(string)      { p.fail("a link went down") }

type upstream struct {
	peer
	arrived *atomic.Int64

	mu    sync.Mutex
	feeds []wire.Subscribe
}

func (u *upstream) Receive(_ string, batch []wire.Message) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, m := range batch {
		if s, ok := m.(wire.Subscribe); ok {
			u.feeds = append(u.feeds, s)
		}
	}
	return nil
}

// run sends each of so many channels' frames in turn.
func (u *upstream) run(ctx context.Context, channels int) {
	// Every peer downstream must have asked before the first group grows old.
	var feeds []wire.Subscribe
	for len(feeds) < channels && ctx.Err() == nil {
		time.Sleep(2 * time.Second)
		u.mu.Lock()
		feeds = u.feeds
		u.mu.Unlock()
	}
	for sent := 0; ctx.Err() == nil; sent++ {
		for sent-int(u.arrived.Load())/u.peers >= channels && ctx.Err() == nil {
			time.Sleep(100 * time.Microsecond)
		}
		feed, index := feeds[sent%channels], sent/channels
		channel, _ := strconv.Atoi(feed.Channel)
		seq, now := media.Seq(index/groupFrames), time.Now()
		if index%groupFrames == 0 {
			u.outbox.Send(gatewayName, wire.Begin{ID: feed.ID, Seq: seq, Life: 1, Born: now})
		}
		u.outbox.Send(gatewayName, wire.Frame{ID: feed.ID, Tag: wire.Tag(seq), Data: frameOf(channel, index)})
		if index%groupFrames == groupFrames-1 {
			u.outbox.Send(gatewayName, wire.End{ID: feed.ID, Tag: wire.Tag(seq), Frames: groupFrames, Born: now})
		}
		u.outbox.Post(nil).Flush()
	}
}

type downstream struct {
	peer
	next []int // each channel's next frame; its feed's ID is one more than its index
}

func (d *downstream) LinkUp(string, uint32) {
	for channel := range d.next {
		d.outbox.Send(gatewayName, wire.Subscribe{
			ID: wire.FeedID(channel + 1), Channel: strconv.Itoa(channel), Source: "main", Track: "video",
			Hops: []string{gatewayName, fmt.Sprint("up", channel%upstreams)}, Want: wire.Want{Carry: true, Keep: media.DefaultBudget},
		})
	}
	d.outbox.Post(nil).Flush()
}

func (d *downstream) Receive(_ string, batch []wire.Message) error {
	for _, m := range batch {
		switch m := m.(type) {
		case wire.Abort:
			d.fail("a group of channel %d was aborted", m.ID-1)
		case wire.Frame:
			channel := int(m.ID - 1)
			if !bytes.Equal(m.Data, frameOf(channel, d.next[channel])) {
				d.fail("frame %d of channel %d is wrong", d.next[channel], channel)
			}
			d.next[channel]++
			d.arrived[channel%upstreams].Add(1)
		}
	}
	return nil
}
