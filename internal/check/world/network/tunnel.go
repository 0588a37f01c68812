package network

import "time"

// bytesPerPacket cost a Tunnel as much as a packet does.
const bytesPerPacket = 2000

// Tunnel is one thread that carries all of a host's packets, as on a virtual machine. It takes the two directions in turn,
// so what comes in delays what goes out.
type Tunnel struct {
	// Packets is how many small ones it carries in a second. A run of datagrams that is written at once counts as one.
	Packets float64
	// Shared has every packet wait in In, where a run has been cut into its datagrams.
	Shared  bool
	Out, In TunnelQueue
	// Drops counts the packets that could not go out.
	Drops uint64
	// Sent counts the bytes that did.
	Sent float64
	// Counted is the packets that the host has seen, as machine.Transmitted has them: those that it sent before they queue, and those that it got after.
	Counted float64

	n    *Network
	mesh TunnelQueue   // what comes from other relays has a connection of its own, and does not wait behind the viewers'
	free time.Duration // when it will have carried the last packet that it took
	next alarm
	last *TunnelQueue
}

// TunnelQueue is one direction of a Tunnel.
type TunnelQueue struct {
	// Limit is how much work may wait before packets are dropped.
	Limit time.Duration
	// Waiting is how much does.
	Waiting time.Duration
	Traffic

	packets []queued
	full    bool // when the last write came, which passes or is dropped whole
}

// queued is a packet with what it added to Waiting, since the Tunnel's speed may change before it leaves.
type queued struct {
	*packet
	work     time.Duration
	outgoing bool
}

func (t *Tunnel) timeFor(p *packet) time.Duration {
	work := float64(len(p.data)) / bytesPerPacket
	if !p.inRun {
		work++
	}
	return time.Duration(work * p.weight / t.Packets * float64(time.Second))
}

func (t *Tunnel) enter(q *TunnelQueue, p *packet, now time.Duration) {
	traffic, outgoing := &q.Traffic, q == &t.Out
	count := &traffic.Passed
	if t.Shared {
		q, p.inRun = &t.In, false
	} else if q == &t.In && !p.from.Home {
		q, t.mesh.Limit = &t.mesh, q.Limit
	}
	if !p.inRun {
		q.full = q.Waiting > q.Limit
	}
	if q.full {
		if count = &traffic.Dropped; q == &t.Out {
			t.Drops++
		}
	} else {
		work := t.timeFor(p)
		if outgoing {
			t.Counted += work.Seconds() * t.Packets
		}
		q.packets, q.Waiting = append(q.packets, queued{p, work, outgoing}), q.Waiting+work
	}
	if !p.inRun {
		*count += p.weight
	}
	if t.next.due == 0 {
		t.n, t.next.ring, t.free = p.from.n, t.carry, max(t.free, now)
		t.next.set(t.n, t.free)
	}
}

func (t *Tunnel) carry(now time.Duration) {
	for len(t.Out.packets)+len(t.In.packets)+len(t.mesh.packets) > 0 {
		if t.free > now {
			t.next.set(t.n, t.free)
			return
		}
		q := &t.Out
		if len(t.mesh.packets) > 0 {
			q = &t.mesh
		} else if len(q.packets) == 0 || t.last == q && !q.packets[0].inRun && len(t.In.packets) > 0 {
			q = &t.In
		}
		p := shift(&q.packets)
		if t.last, t.free, q.Waiting = q, t.free+t.timeFor(p.packet), q.Waiting-p.work; p.outgoing {
			t.Sent += float64(len(p.data)) * p.weight
			p.cross(now)
		} else {
			t.Counted += t.timeFor(p.packet).Seconds() * t.Packets
			p.arrive(now)
		}
	}
}
