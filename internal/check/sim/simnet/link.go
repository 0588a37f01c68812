package simnet

import (
	"math"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// The timing of the real links.
const (
	QuietAfter = 300 * time.Millisecond // of silence
	DownAfter  = time.Second
	redialLow  = 50 * time.Millisecond
	redialHigh = 500 * time.Millisecond
	retransmit = 200 * time.Millisecond // after a cut heals
)

// Link joins two hosts. It dials by itself whenever it can.
type Link struct {
	Hosts [2]*Host
	Cost  uint32
	Delay time.Duration // one way
	// Jitter is the most that is added to the delay of a message.
	Jitter time.Duration
	// Loss is the share of packets that are lost. Each holds up its connection until it has been sent again.
	Loss float64
	// Version, if set, is that of the protocol on the link.
	Version uint64
	// Socket, if set, is how many bytes the sockets of a slow link hold. They leave in order, and nothing overtakes them.
	Socket int

	net    *Net
	rate   int
	cuts   [2]int  // of what each host sends; cuts may overlap
	ends   [2]*end // the latest connection that each host knows of
	dialAt time.Duration
}

// AddLink joins two hosts.
func (n *Net) AddLink(a, b *Host, cost uint32, delay time.Duration) *Link {
	l := &Link{Hosts: [2]*Host{a, b}, Cost: cost, Delay: delay, net: n}
	n.Links, a.Links, b.Links = append(n.Links, l), append(a.Links, l), append(b.Links, l)
	return l
}

// LinkTo returns h's first link to a host with this name, or nil.
func (h *Host) LinkTo(name string) *Link {
	for _, l := range h.Links {
		if l.Other(h).Name == name {
			return l
		}
	}
	return nil
}

func (l *Link) side(h *Host) int {
	if h == l.Hosts[0] {
		return 0
	}
	return 1
}

// Other returns the host at the far end from h.
func (l *Link) Other(h *Host) *Host { return l.Hosts[1-l.side(h)] }

// Working reports whether the link could carry traffic both ways.
func (l *Link) Working() bool {
	return l.Intact() && l.Hosts[0].Working() && l.Hosts[1].Working()
}

// Intact reports whether neither direction is cut.
func (l *Link) Intact() bool { return l.cuts == [2]int{} }

// Up reports whether both programs have been told that the link is up.
func (l *Link) Up() bool {
	return l.ends[0] != nil && l.ends[0].up() && l.ends[0].far.up()
}

// Cut silently holds back whatever from sends, until Heal.
func (l *Link) Cut(from *Host) { l.cuts[l.side(from)]++ }

// Heal undoes one Cut. If the connection has lasted, nothing is lost.
func (l *Link) Heal(from *Host) {
	side := l.side(from)
	l.cuts[side]--
	if e := l.ends[side]; e != nil {
		e.control.resume(retransmit)
		e.media.resume(retransmit)
	}
}

// Reset breaks the connection, and both hosts are told.
func (l *Link) Reset() {
	for _, e := range l.ends {
		if e != nil {
			e.host.Do(e.close)
		}
	}
}

// Slow reports whether the link's rate is limited.
func (l *Link) Slow() bool { return l.rate > 0 }

// SetRate limits media to so many bytes a second each way; 0 lifts the limit.
// Heartbeats and requests have their own connection, and are not held up.
func (l *Link) SetRate(rate int) { l.rate = rate }

// SetCost changes the cost at both ends.
func (l *Link) SetCost(cost uint32) {
	l.Cost = cost
	for _, e := range l.ends {
		if e != nil {
			e.host.Do(func() {
				if e.up() {
					e.host.Node.LinkUp(l.net.Now(), e.far.host.Name, l.Cost)
				}
			})
		}
	}
}

// mind is what h does for the link at each tick: listen for heartbeats, or dial.
func (l *Link) mind(h *Host) {
	now := l.net.elapsed
	e := l.ends[l.side(h)]
	switch {
	case e != nil && e.up():
		e.listen()
	case !l.Working():
		l.dialAt = 0
	case l.dialAt == 0:
		l.dialAt = now + l.net.Between(redialLow, redialHigh) + 4*l.Delay
	case now >= l.dialAt:
		l.dialAt = 0
		l.connect(h)
	}
}

func (l *Link) connect(h *Host) {
	peer := l.Other(h)
	for _, e := range []*end{h.ends[peer.Name], peer.ends[h.Name]} {
		if e != nil && e.link != l {
			return // a relay has one link to a name
		}
	}
	near, far := l.newEnd(h), l.newEnd(peer)
	near.far, far.far = far, near
	near.control.push(l.Delay, far.open)
	near.open()
}

// end is one host's end of one connection.
type end struct {
	link           *Link
	host           *Host
	life           int
	far            *end
	control, media lane // what this end sends
	opened, closed bool
	quiet          bool
	unheard        bool // the far end says that it is deaf
	heard          time.Duration
	throttle       throttle

	behind time.Duration // wire.ReadMark.Behind, for the message in hand
}

func (l *Link) newEnd(h *Host) *end {
	e := &end{link: l, host: h, life: h.Life, throttle: throttle{spare: map[wire.FeedID]bool{}}}
	e.control.from, e.media.from, e.throttle.from = e, e, e
	return e
}

func (e *end) up() bool { return e.opened && !e.closed }

// open tells the program of the connection, which replaces any older one.
func (e *end) open() {
	l, h, peer := e.link, e.host, e.far.host.Name
	if other := h.ends[peer]; other != nil && other.link != l {
		e.hangUp()
		return
	}
	if old := l.ends[l.side(h)]; old != nil {
		old.close()
	}
	l.ends[l.side(h)], h.ends[peer], l.dialAt = e, e, 0
	e.opened, e.heard = true, l.net.elapsed+2*l.Delay
	h.Node.LinkUp(l.net.Now(), peer, l.Cost)
}

func (e *end) close() {
	if e.up() {
		e.hangUp()
		delete(e.host.ends, e.far.host.Name)
		e.host.Node.LinkDown(e.link.net.Now(), e.far.host.Name)
	}
}

func (e *end) hangUp() {
	e.closed = true
	e.control.push(e.link.Delay, e.far.close)
}

// listen stands in for heartbeats, which arrive for as long as they could, and wait for a host that is not running.
// They say whether their sender has stopped hearing.
func (e *end) listen() {
	l, now := e.link, e.link.net.elapsed
	far := e.far
	if far.up() && far.host.Working() && !far.control.stuck() {
		e.heard = now + l.Delay
	}
	if far.up() && !e.control.stuck() {
		far.heard, far.unheard = max(far.heard, now+l.Delay), now-e.heard >= QuietAfter+l.Delay
	}
	if silence := now - e.heard; silence >= DownAfter {
		e.close()
	} else if quiet := silence >= QuietAfter || e.unheard; quiet != e.quiet {
		e.quiet = quiet
		e.host.Node.LinkQuiet(l.net.Now(), e.far.host.Name, quiet)
	}
}

func (e *end) send(m wire.Message, expires time.Time) bool {
	if p, ok := m.(wire.Progress); ok && e.link.Loss > 0 {
		p.Lossy = true
		m = p
	}
	if v := e.link.Version; v > 0 {
		if m = wire.ForVersion(m, v); m == nil {
			return true
		}
	}
	if mark, ok := m.(wire.Mark); ok {
		mark.Due = mark.Due.Add(e.link.Delay)
		m = mark
	}
	switch _, isMedia := wire.FeedOf(m); {
	case !isMedia:
		e.transmit(&e.control, m)
	case e.link.Slow() || e.throttle.busy:
		return e.throttle.push(m, expires)
	default:
		e.transmit(&e.media, m)
	}
	return true
}

func (e *end) transmit(q *lane, m wire.Message) {
	l := e.link
	if l.net.Sent != nil {
		l.net.Sent(e.host, e.far.host, m)
	}
	size := 0
	if f, ok := m.(wire.Frame); ok {
		size = len(f.Data)
	}
	l.net.FrameBytes += size
	q.push(l.Delay+l.net.Between(0, l.Jitter)+l.repairTime(size), func() { e.far.receive(m) })
}

// repairTime draws how long TCP needs to resend the lost packets of a message. It notices a loss at the next packet, or by
// a probe after two round trips, and the loss of what it has resent only by a timeout.
func (l *Link) repairTime(size int) time.Duration {
	const packet = 1400
	if l.Loss == 0 || l.net.Rand.Float64() < math.Pow(1-l.Loss, float64(1+size/packet)) {
		return 0
	}
	took := 2*l.Delay + l.net.Between(l.Delay/2, 4*l.Delay+10*time.Millisecond)
	if l.net.Rand.Float64() < l.Loss {
		took += retransmit
	}
	return took
}

func (e *end) receive(m wire.Message) {
	if !e.up() {
		return
	}
	switch m := m.(type) {
	case wire.Unsubscribe:
		e.throttle.forget(m.ID)
	case wire.Subscribe:
		e.throttle.heed(m.ID, m.Want)
	case wire.Update:
		e.throttle.heed(m.ID, m.Want)
	}
	if mark, ok := m.(wire.Mark); ok {
		m = wire.ReadMark{Mark: mark, Behind: e.behind}
	}
	net, peer := e.link.net, e.far.host.Name
	if err := e.host.Node.Receive(net.Now(), peer, m); err != nil {
		if net.Refused != nil {
			net.Refused(e.host, peer, err)
		}
		e.close()
	}
}

// lane delivers in order, like one direction of a TCP connection.
type lane struct {
	from      *end
	queue     []parcel
	scheduled bool

	arrived  int           // parcels that wait for the host
	behind   bool          // some did when the last was read
	caughtUp time.Duration // when that began
}

type parcel struct {
	due     time.Duration
	deliver func()
}

// stuck reports whether the lane is cut.
func (q *lane) stuck() bool { return q.from.link.cuts[q.from.link.side(q.from.host)] > 0 }

func (q *lane) push(delay time.Duration, deliver func()) {
	q.queue = append(q.queue, parcel{q.from.link.net.elapsed + delay, deliver})
	q.resume(0)
}

func (q *lane) resume(wait time.Duration) {
	if net := q.from.link.net; !q.scheduled && len(q.queue) > 0 {
		q.scheduled = true
		net.After(max(wait, q.queue[0].due-net.elapsed), q.drain)
	}
}

func (q *lane) drain() {
	to, now := q.from.far, q.from.link.net.elapsed
	for !q.stuck() && len(q.queue) > 0 && q.queue[0].due <= now {
		p := q.queue[0]
		q.queue[0], q.queue = parcel{}, q.queue[1:]
		if to.life == to.host.Life {
			q.arrived++
			to.host.Do(func() { q.read(p) })
		}
	}
	if q.scheduled = false; !q.stuck() {
		q.resume(0)
	}
}

// read hands the host a parcel that has arrived.
func (q *lane) read(p parcel) {
	now := q.from.link.net.elapsed
	if !q.behind {
		q.caughtUp = now
	}
	q.arrived--
	q.behind, q.from.far.behind = q.arrived > 0, now-q.caughtUp
	p.deliver()
}
