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
	gauge   gauge
	right   rightOfWay
}

func newMediaLanes(lanes []*lane, warm warming) *mediaLanes {
	ml := &mediaLanes{}
	var conns []net.Conn
	for _, n := range lanes {
		conns = append(conns, n.conn.NetConn())
	}
	g := newGovernor(kernelRoundTrip(conns[0]), func() flight { return kernelFlight(conns) })
	for i, n := range lanes {
		s := newMediaSender(n, g, &ml.right, warming{warm.path, warm.after + time.Duration(i)*warmTime})
		s.account.gauge = &ml.gauge
		ml.senders = append(ml.senders, s)
	}
	ml.senders[0].spacing, ml.right.senders = thinSpacing, ml.senders
	return ml
}

// nextWide returns the index of the sender that the next feed moves to. They take turns.
func (ml *mediaLanes) nextWide() int { return 1 + int((ml.moves.Add(1)-1)%uint64(len(ml.senders)-1)) }

// wide reports whether the wide lanes are in use.
func (ml *mediaLanes) wide() bool { return ml.moves.Load() > 0 }

// tick reports whether a wide lane has carried anything since the last.
func (ml *mediaLanes) tick(beat bool) (carried bool) {
	for i, s := range ml.senders {
		carried = s.tick(beat && (i == 0 || ml.wide())) && i > 0 || carried
	}
	return carried
}
