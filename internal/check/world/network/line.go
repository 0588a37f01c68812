package network

import "time"

// Line is one direction of a path. Its zero value passes everything at once.
type Line struct {
	// The bottleneck passes so many bits, or so many packets, in a second. 0 is no limit.
	Bits, Packets float64
	// Burst is how much of its unused time it saves up, and Queue how much may wait before it drops.
	Burst, Queue time.Duration
	// Jitter is the most that is added to Delay. It doesn't reorder packets.
	Delay, Jitter time.Duration
	Loss          float64
	Cuts          int // while there are any, it drops everything

	Traffic

	free, last time.Duration // when the bottleneck is empty, and when the latest packet arrives
}

// Traffic is what has come to a Line. Packets are counted by their weights.
type Traffic struct {
	Passed, Dropped float64
	Payload         int64 // bytes that passed
}

// pass returns when a packet that comes at some time arrives, or false if it is lost.
func (l *Line) pass(p *packet, at time.Duration) (time.Duration, bool) {
	if l == nil {
		return at, true
	}
	random, takes := p.from.n.random, l.timeFor(p)
	if l.Cuts > 0 || l.free > at && l.free+takes-at > l.Queue || l.Loss > 0 && random.Float64() < l.Loss {
		l.Dropped += p.weight
		return 0, false
	}
	l.Passed += p.weight
	if l.Payload += int64(len(p.data)); takes > 0 {
		l.free = max(l.free, at-l.Burst) + takes
	}
	if at = max(at, l.free) + l.Delay; l.Jitter > 0 {
		at += time.Duration(random.Int64N(int64(l.Jitter)))
	}
	if l.Delay+l.Jitter > 0 {
		at = max(at, l.last)
	}
	l.last = at
	return at, true
}

func (l *Line) timeFor(p *packet) time.Duration {
	var seconds float64
	if l.Bits > 0 {
		seconds = 8 * float64(len(p.data)+headers) / l.Bits
	} else if l.Packets > 0 {
		seconds = p.weight / l.Packets
	}
	return time.Duration(seconds * float64(time.Second))
}

// headers is the bytes of Ethernet, IP and TCP in a packet. UDP's are taken to be the same.
const headers = 66

// packet is one of UDP, unless it has a sender.
type packet struct {
	from, to         *Host
	fromPort, toPort uint16
	data             []byte
	tcpHeader

	weight   float64
	inRun    bool // it follows another datagram of the same write
	admitted bool // it has passed its destination's In
}

// send takes a packet through every line on its way.
func (h *Host) send(p *packet, now time.Duration) {
	if h.off || p.to == nil {
		return
	}
	if p.from, p.weight = h, max(h.Weight, p.to.Weight); h.Tunnel != nil {
		h.Tunnel.enter(&h.Tunnel.Out, p, now)
	} else {
		p.cross(now)
	}
}

func (p *packet) cross(now time.Duration) {
	h := p.from
	way := [...]*Line{h.Out, h.LineTo[p.to], h.Up, p.to.Down}
	if p.to.Home {
		way[1] = h.Port
	}
	for _, line := range way {
		var ok bool
		if now, ok = line.pass(p, now); !ok {
			return
		}
	}
	h.n.schedule(now+grain, p)
}

func (p *packet) fire(now time.Duration) {
	h := p.to
	if h.off {
		return
	}
	if !p.admitted {
		at, ok := h.In.pass(p, now)
		if p.admitted = true; at > now {
			h.n.schedule(at, p)
		}
		if !ok || at > now {
			return
		}
	}
	if h.Tunnel != nil {
		h.Tunnel.enter(&h.Tunnel.In, p, now)
	} else {
		p.arrive(now)
	}
}

func (p *packet) arrive(now time.Duration) {
	switch h := p.to; {
	case p.receiver != nil:
		p.receiver.receive(p, now)
	case p.sender != nil:
		h.answerSyn(p, now)
	case h.sockets[p.toPort] != nil:
		h.sockets[p.toPort].receive(p, now)
	}
}
