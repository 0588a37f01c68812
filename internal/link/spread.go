package link

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/wire"
)

// wideFrame is the size of frame that moves a feed to a wide lane.
const wideFrame = 4 << 10

// A spreader picks a media lane for each feed.
//
// Every feed starts on the thin lane, where reports and small frames of many
// feeds share TLS records and no video is ahead of them. A feed's first large
// frame moves it for good to one of the wide lanes, which are several because one
// TCP connection can't fill a long path that loses packets.
type spreader struct {
	senders []*mediaSender // the thin lane's, then the wide lanes'
	wide    atomic.Bool    // some feed has moved; until then the wide lanes are silent
	behind  atomic.Int32   // how many of the senders' inboxes are closed

	mu    sync.Mutex
	moved map[wire.FeedID]*mediaSender
	moves int
}

func newSpreader(lanes []*lane) *spreader {
	p := &spreader{moved: map[wire.FeedID]*mediaSender{}}
	var conns []net.Conn
	for _, n := range lanes {
		conns = append(conns, n.conn.NetConn())
	}
	g := newGovernor(kernelRoundTrip(conns[0]), func() flight { return kernelFlight(conns) })
	for i, n := range lanes {
		p.senders = append(p.senders, newMediaSender(n, g, &p.behind, time.Duration(i)*warmTime))
	}
	p.senders[0].spacing = thinSpacing
	return p
}

func (p *spreader) send(m *letter) (taken bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.moved[m.ID]; s != nil {
		return s.send(m)
	}
	thin, wide := p.senders[0], p.senders[1:]
	if len(m.Data) < wideFrame || len(wide) == 0 {
		return thin.send(m)
	}
	s := wide[p.moves%len(wide)]
	p.moved[m.ID] = s
	p.moves++
	p.wide.Store(true)
	s.adopt(m.ID, thin.remove(m.ID))
	return s.send(m)
}

// sendAll is send for letters that are too small to move a feed, and are not to be refused.
func (p *spreader) sendAll(letters []letter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(letters) > 0 {
		s, n := p.senderOf(letters[0].ID), 1
		for n < len(letters) && p.senderOf(letters[n].ID) == s {
			n++
		}
		s.inbox.putAll(letters[:n])
		letters = letters[n:]
	}
}

func (p *spreader) senderOf(id wire.FeedID) *mediaSender { return cmp.Or(p.moved[id], p.senders[0]) }

// drop forgets a feed, and all that it has waiting.
func (p *spreader) drop(id wire.FeedID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.senderOf(id).remove(id)
	delete(p.moved, id)
}

func (p *spreader) tick(beat bool) {
	for i, s := range p.senders {
		s.tick(beat && (i == 0 || p.wide.Load()))
	}
}
