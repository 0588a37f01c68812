package hubtest

import (
	"net"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// uplink is a queue that every viewer's packets share.
type uplink struct {
	mu      sync.Mutex
	Rate    float64       // bit/s; 0 is unlimited
	Depth   time.Duration // of the queue, beyond which it drops; 0 is unlimited
	Segment int           // the packets' size that connections report
	Dropped int
	free    time.Time
	longest time.Duration // that anything has queued
}

// carry returns when size bytes will have passed, or the zero time if they are dropped.
func (u *uplink) carry(size int) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if u.Rate == 0 {
		return now
	}
	if u.free.Before(now) {
		u.free = now
	}
	if u.Depth > 0 && u.free.Sub(now) > u.Depth {
		u.Dropped++
		return time.Time{}
	}
	u.free = u.free.Add(time.Duration(8 * float64(size) / u.Rate * float64(time.Second)))
	u.longest = max(u.longest, u.free.Sub(now))
	return u.free
}

func (u *uplink) TakeLongest() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	defer func() { u.longest = 0 }()
	return u.longest
}

// sendPackets needs the client's lock. Only the first two packets of a write are followed.
func (c *Client) sendPackets(size int) {
	through := c.rig.Uplink.carry(size)
	if through.IsZero() {
		through = time.Now().Add(210 * time.Millisecond)
		c.lost++
	}
	if c.acks = append(c.acks, through); size > 1448 {
		c.acks = append(c.acks, through)
	}
}

// Progress implements transport.Session.
func (c *Client) Progress() (p transport.Progress) {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	p.Lost, p.Segment = c.lost, c.rig.Uplink.Segment
	if c.Arrivals != nil {
		p.Arrived, p.InFlight = c.Arrivals()
	}
	for _, at := range c.acks {
		if p.Sent++; !c.Deaf && !at.Add(c.AckDelay).After(time.Now()) {
			p.Answered++
		}
	}
	if c.Arrivals == nil { // a packet counts as one byte
		p.Arrived, p.InFlight = p.Answered, int(p.Sent-p.Answered)
	}
	return p
}

// RemoteAddr is that of Session, or else Rig.From as it was.
func (c *Client) RemoteAddr() net.Addr {
	if c.Session != nil {
		return c.Session.RemoteAddr()
	}
	return &net.TCPAddr{IP: c.from.AsSlice(), Port: 1}
}
