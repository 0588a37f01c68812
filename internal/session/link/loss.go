package link

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	lossEvery, lossHalfLife = time.Second, 2 * time.Minute
	// A link is lossy if it has lately resent more than a few packets, and over this share of them. A burst that overflows a queue now and then is less.
	leastLost, lossyShare = 2, 0.002
)

// packets counts what TCP has sent, and what it had to send again.
type packets struct{ sent, lost uint32 }

// A lossMeter says whether a link loses packets as a habit. A gap in its frames is then likelier to be TCP's wait than a failure.
type lossMeter struct {
	lossy      atomic.Bool
	since      time.Duration // the last reading
	total      packets       // then
	sent, lost float64       // lately
}

// tick reads the totals, which may wrap, if that is due.
func (m *lossMeter) tick(elapsed time.Duration, read func() packets) {
	if m.since += elapsed; m.since < lossEvery {
		return
	}
	now, left := read(), math.Exp2(-m.since.Seconds()/lossHalfLife.Seconds())
	m.sent = m.sent*left + float64(int32(now.sent-m.total.sent))
	m.lost = m.lost*left + float64(int32(now.lost-m.total.lost)) // which falls when a resend proves needless
	m.since, m.total = 0, now
	m.lossy.Store(m.lost > leastLost && m.lost > m.sent*lossyShare)
}

func (l *link) packets() (all packets) {
	for _, n := range l.lanes {
		p := kernelPackets(n.conn.NetConn())
		all.sent, all.lost = all.sent+p.sent, all.lost+p.lost
	}
	return all
}
