package link

import (
	"net"
	"sync/atomic"
	"time"
)

// mediaLanes is the sending side of a link's media lanes.
type mediaLanes struct {
	senders []*mediaSender // the thin lane's, then the wide lanes'
	moves   atomic.Uint64  // of feeds to wide lanes, which are silent until the first
}

func newMediaLanes(lanes []*lane) *mediaLanes {
	p := &mediaLanes{}
	var conns []net.Conn
	for _, n := range lanes {
		conns = append(conns, n.conn.NetConn())
	}
	g := newGovernor(kernelRoundTrip(conns[0]), func() flight { return kernelFlight(conns) })
	for i, n := range lanes {
		p.senders = append(p.senders, newMediaSender(n, g, time.Duration(i)*warmTime))
	}
	p.senders[0].spacing = thinSpacing
	return p
}

// nextWide returns the index of the sender that the next feed moves to. They take turns.
func (p *mediaLanes) nextWide() int { return 1 + int((p.moves.Add(1)-1)%uint64(len(p.senders)-1)) }

// wide reports whether the wide lanes are in use.
func (p *mediaLanes) wide() bool { return p.moves.Load() > 0 }

func (p *mediaLanes) tick(beat bool) {
	for i, s := range p.senders {
		s.tick(beat && (i == 0 || p.wide()))
	}
}
