package mpegts

import "slices"

// unknownLoss is a loss that a counter of four bits may not show.
const unknownLoss = counterMask + 1

// continuity tells whether one PID has lost packets. Its counter says so, unless that has gone all the way round or may jump.
// Then any other sign of a loss since the PID's last packet counts against it.
type continuity struct {
	last    packet // with a payload
	counter byte
	counted bool // it has had a packet
	loose   bool // there has been stuffing within a PES packet, so stuffing shows no end

	since signs // since last

	starts int    // PES packets since the latest programme table,
	tabled bool   // if there has been one
	spans  [4]int // and between the latest few
}

// signs are what the rest of the feed shows between two packets of a PID.
type signs struct {
	missed  int  // packets of any PID that were lost or cannot be read, at most
	freed   bool // the counter was allowed to jump
	torn    bool // no packet began where the first of the two ended
	jumped  bool // another counter has
	spliced bool // the programme table's counter has begun again, and no table is missing
}

// miss notes that up to some packets are missing here, which may have been the PID's.
func (c *continuity) miss(packets int) { c.since.missed = min(c.since.missed+packets, unknownLoss) }

// skip takes what the framer has left out before a packet.
func (c *continuity) skip(s skipped, pid int) {
	c.miss(s.packets())
	if s.bytes == 0 || s.after != pid {
		return
	}
	// Stray bytes prove a loss, unless the feed has them all the time, as at the end of each datagram.
	if c.since.torn = true; s.row == proof {
		c.miss(unknownLoss)
	}
}

// other takes a packet of another PID, and whether its counter has jumped.
func (c *continuity) other(p *packet, jumped bool) {
	if c.since.jumped = c.since.jumped || jumped; p.pid() != tablePID {
		return
	}
	if c.since.spliced = jumped && p.counter() == 0 && !c.mayLackTable(); !jumped && c.tabled {
		copy(c.spans[1:], c.spans[:])
		c.spans[0] = c.starts
	}
	c.tabled, c.starts = true, 0
}

// mayLackTable reports whether this table has come later than those before it did, or they come too often for the pictures to tell.
func (c *continuity) mayLackTable() bool {
	const least = 3
	usual := slices.Max(c.spans[:])
	return usual > 0 && (usual < least || c.starts > usual)
}

// brings takes an undamaged packet of the PID, and reports whether it has a payload that is new and can be read.
func (c *continuity) brings(p *packet) bool {
	switch {
	case !p.hasPayload():
		if p.discontinuity() {
			c.counter, c.since.freed = p.counter(), true
		}
		return false
	case p.scrambled():
		c.miss(unknownLoss)
		return false
	}
	return !p.copies(&c.last)
}

// lostBefore reports whether anything is missing before a packet that brings something.
func (c *continuity) lostBefore(p *packet) bool {
	// Only the start of a picture or a block can follow a true discontinuity (H.222.0, 2.4.3.5).
	free, s := p.discontinuity() && p.starts(), c.since
	return c.counted && (!free && !p.follows(c.counter) || s.missed == unknownLoss || s.missed > 0 && (free || s.freed) || s.torn && s.jumped)
}

// ended reports whether the last packet shows by its stuffing that it ends a PES packet.
func (c *continuity) ended() bool { return c.last.stuffed() && !c.loose && !c.since.torn }

// splicedAt reports whether the counter jumps at p only because another muxer's output begins there.
func (c *continuity) splicedAt(p *packet) bool {
	return c.since.spliced && c.since.missed == 0 && p.starts() && p.counter() == 0
}

// advance makes p the last packet.
func (c *continuity) advance(p *packet, lost bool) {
	c.loose = c.loose || !lost && !p.starts() && c.last.stuffed()
	if c.counter, c.counted, c.last, c.since = p.counter(), true, *p, (signs{}); p.starts() {
		c.starts++
	}
}
