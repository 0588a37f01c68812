package supply

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// All of a publisher's connections share its uplink. Each group is primary on one of them, and spare on the rest.
// Spare bytes are written only while no primary byte waits, and so few at a time that they keep the line's queue short.

const (
	// Budget is the latency budget that a publisher takes its viewers to have.
	Budget = media.DefaultBudget
	// Recent is how long before a move a group may have ended, and still be offered to the next relay.
	// Viewers who left the last relay with the publisher may lack it, though that relay had it.
	Recent = 1500 * time.Millisecond
	// Recheck is how long a Transfer that has to wait may sleep, if nothing happens.
	Recheck = 40 * time.Millisecond

	// passedOn is how long a relay takes to pass on what it has received.
	passedOn = 300 * time.Millisecond
	// A group should have toViewer of the budget left when it is whole at the relay. Once half of a primary one
	// has been sent, lastMargin will do: to give it up then would make the next one late too.
	toViewer, lastMargin = 300 * time.Millisecond, 80 * time.Millisecond
	// spentAfter is the age from which a group is not worth beginning to send.
	spentAfter = Budget - 700*time.Millisecond
	// How long spare bytes may queue on the line, and those of a whole group that is primary.
	spareQueue, burstQueue = 60 * time.Millisecond, 300 * time.Millisecond
	// handoverAfter is how long after a draining relay's successor is up its groups become primary.
	// That is time enough to catch up, if the line has room for both.
	handoverAfter = time.Second
	// A spare group holds up the primary ones behind it until headStart after the announcement, or for overlap.
	headStart, overlap = 600 * time.Millisecond, 100 * time.Millisecond
	// narrowAfter is how long a spare copy must fall behind to show that the line has no room for it.
	narrowAfter = time.Second
	// largestWrite lets a probe in between the parts of a burst.
	largestWrite = 32 << 10
)

// copyState is what a connection has of the channel's media.
type copyState struct {
	gauge     gauge
	transfers []*Transfer
	delivered time.Time // earlier connections have delivered the groups that were finished by then
	troubled  time.Time // when the fault that it was dialled for was first known, here or at its relay
	handover  time.Time // if it is left while it works, the groups that begin before then stay primary here
	behind    bool      // it has yet to catch up with the source
	alone     time.Time // when it last had a primary group that the current connection could not keep up with

	// Since when its spare bytes have been waiting, and what it and the lead had had acknowledged then.
	starved             time.Time
	ownAcked, leadAcked int
}

// Group describes a group of a media track, as it is now.
type Group struct {
	Born     time.Time // the start of the time that it covers
	Begun    time.Time
	Written  time.Time // its latest frame
	Size     int
	Finished bool
}

// Fresh reports whether a new connection could still be offered the group.
func (g Group) Fresh(now time.Time) bool {
	return now.Sub(g.Written) < Recent || now.Sub(g.Begun) < spentAfter
}

// pours reports whether the source has only just begun to write the group all at once, after its time.
// It may not be finished yet, nor have a transfer on every connection.
func (g Group) pours(now time.Time) bool {
	return now.Sub(g.Begun) < Recheck && g.Begun.Sub(g.Born) > burstQueue
}

// Transfer is one group on one connection.
type Transfer struct {
	c     *Conn
	group Group
	sent  int
	burst bool // the group was whole while much of it was still to be written
}

// Grant is what a Transfer is to do next. If all is zero, it waits for a change, or for Recheck.
type Grant struct {
	Bytes   int    // write up to this many, and call Wrote
	Probe   uint64 // send this probe
	Abandon bool   // reset the group's stream
}

// Offers reports whether a connection that follows another is to be offered a group that has ended.
// Nothing older than Recent is safe unless the relay is told when each group began.
func (c *Conn) Offers(now time.Time, g Group, dated bool) bool {
	return c.moved && now.Sub(c.opened) < Budget &&
		(now.Sub(g.Written) < Recent || dated && c.troubled.Sub(g.Written) < Recent && g.Fresh(now))
}

// Transfer begins one. It must be followed by End.
func (c *Conn) Transfer() *Transfer {
	t := &Transfer{c: c}
	c.transfers = append(c.transfers, t)
	return t
}

// End follows a group's last write, or its abandonment.
func (t *Transfer) End() { t.c.transfers = without(t.c.transfers, t) }

func (t *Transfer) unsent() int { return t.group.Size - t.sent }

// Next says what to do with the bytes of g that have not been written. following are the track's later groups.
func (t *Transfer) Next(now time.Time, g Group, following []Group) Grant {
	c, p := t.c, t.c.p
	t.group = g
	primary := c.isPrimary(g)
	if c.resting {
		return Grant{Abandon: true}
	}
	if t.sent == 0 && c.withholds(g, now) {
		return Grant{}
	}
	if current := p.current; primary && current != nil && current != c && !current.starved.IsZero() {
		c.alone = now
	}
	var deadline time.Time
	if !primary || c.behind {
		deadline = t.deadline(primary, following)
	}
	var window int
	switch {
	case !deadline.IsZero() && t.misses(now, deadline, primary, following):
		return Grant{Abandon: true}
	case !primary && g.pours(now):
		return Grant{}
	case !primary:
		window = c.gauge.window(now, spareQueue)
	case !deadline.IsZero(), c.behind && g.Finished && g.Written.Before(c.announced): // little is queued, so that it can still be given up; but a busy relay's late answers must not starve it
		window = max(c.gauge.window(now, spareQueue+c.gauge.minRTT), g.Size/10)
	case p.roster.Len() > 1 && c.gauge.stalled(now): // the next relay may be about to need the line
		return Grant{}
	case p.roster.Len() > 1 && (g.Finished && (t.unsent() > max(g.Size/3, largestWrite) || t.burst) || g.pours(now) && t.sent >= largestWrite): // and so a burst goes in thirds, at the least
		t.burst = true
		if window = max(c.gauge.window(now, burstQueue+c.gauge.minRTT), g.Size/3); p.seeksSide(now) {
			window = c.gauge.window(now, 0) / 2
		}
	default:
		return Grant{Bytes: min(t.unsent(), largestWrite)}
	}
	if room := window - c.gauge.inFlight(); room >= min(t.unsent(), window/4) && (primary || !p.primaryWaits(now)) {
		return Grant{Bytes: min(t.unsent(), room, window/3, largestWrite)}
	}
	p.excused = now.Add(catchUp)
	if g := &c.gauge; len(g.marks) == 0 && g.unmarked() > 0 && g.allowance.AllowN(now, 1) {
		return Grant{Probe: c.mark(now)}
	}
	return Grant{}
}

// Wrote counts bytes that Next granted. It returns a probe to send after them, or 0.
func (t *Transfer) Wrote(now time.Time, bytes int) (probe uint64) {
	c, g := t.c, &t.c.gauge
	t.sent += bytes
	g.wrote(now, bytes)
	shared := c.behind || t.burst || slices.ContainsFunc(c.p.conns, func(other *Conn) bool { return other != c && len(other.transfers) > 0 && !other.resting })
	if c.unsent() == 0 && now.Sub(c.announced) > headStart && now.Sub(t.group.Written) < overlap {
		c.behind = false
	}
	if shared && g.unmarked() >= min(g.window(now, spareQueue)/4, largestWrite*8) && g.allowance.AllowN(now, 1) {
		return c.mark(now)
	}
	return 0
}

// deadline returns when the transfer must have arrived, lest it hold up a later group in vain. It is the zero time if there is none.
func (t *Transfer) deadline(primary bool, following []Group) (deadline time.Time) {
	g := &t.group
	if (len(following) > 0 || !primary && g.Finished) && g.Written.Sub(g.Born) < spentAfter { // a longer one's viewers have a longer budget
		if deadline = g.Born.Add(Budget - toViewer); primary && t.sent > g.Size/2 {
			deadline = g.Born.Add(Budget - lastMargin)
		}
	}
	if i := slices.IndexFunc(following, t.c.isPrimary); i >= 0 && !primary {
		return earlier(deadline, later(t.c.announced.Add(headStart), following[i].Begun.Add(overlap)))
	}
	return deadline
}

// misses reports whether to give the group up. The longer it is sent, the better the line is known. So a primary
// one goes on for as long as the next, if it is of the same size and length, could still be whole as soon as it ends.
func (t *Transfer) misses(now, deadline time.Time, primary bool, following []Group) bool {
	if len(following) == 0 { // it holds up nothing yet, and may become primary
		return now.After(deadline)
	}
	c, next := t.c, following[0].Born
	size, unsent := c.backlog()
	if primary && now.Before(deadline) && now.Add(c.gauge.takes(size)).Before(next.Add(next.Sub(t.group.Born))) {
		return false
	}
	return now.Add(c.gauge.takes(unsent)).After(deadline)
}

// lead returns the connection whose copy comes first, or nil.
func (p *Policy) lead() *Conn {
	lead := p.current
	for _, c := range p.conns {
		if lead != nil && lead.works() && c != p.current && (c.servesSide() && leads(c, lead) || c.bypasses && c.works() && p.bypass.all) {
			lead = c
		}
	}
	return lead
}

// servesSide reports whether the connection brings the channel to a side of a partition.
func (c *Conn) servesSide() bool { return c.state == cutOff && !c.resting && !c.bypasses }

// isPrimary reports whether the mesh depends on this connection for g.
func (c *Conn) isPrimary(g Group) bool {
	owner := find(c.p.conns, func(last *Conn) bool {
		return (last.state == draining || last.state == up && last != c.p.current) && !last.overdue && g.Begun.Before(last.handover)
	})
	if owner == nil {
		owner = c.p.lead()
	}
	if owner == nil || owner.overdue {
		owner = c
	}
	return owner == c && (!g.Finished || !g.Written.Before(c.delivered))
}

// primaryWaits reports whether primary bytes wait to be written, or in the line's queue. Those of a relay that has stalled take none of the line.
func (p *Policy) primaryWaits(now time.Time) bool {
	return slices.ContainsFunc(p.conns, func(c *Conn) bool {
		return !c.gauge.stalled(now) && slices.ContainsFunc(c.transfers, func(t *Transfer) bool {
			return (t.unsent() > 0 || c.gauge.queued > 3*spareQueue) && c.isPrimary(t.group)
		})
	})
}

func (c *Conn) unsent() (bytes int) {
	for _, t := range c.transfers {
		bytes += t.unsent()
	}
	return bytes
}

// backlog returns the size of the finished groups that are being written, and how much of that is left.
func (c *Conn) backlog() (size, unsent int) {
	for _, t := range c.transfers {
		if t.group.Finished {
			size, unsent = size+t.group.Size, unsent+t.unsent()
		}
	}
	return size, unsent
}

// mark numbers a probe. It vouches for no group that is still being written.
func (c *Conn) mark(now time.Time) uint64 {
	covers := now
	for _, t := range c.transfers {
		if t.unsent() > 0 {
			covers = earlier(covers, t.group.Begun)
		}
	}
	return c.gauge.mark(now, covers)
}

// shedCopies gives up a lasting second copy that falls behind the first, which shows that the line has no room for both.
func (p *Policy) shedCopies(now time.Time) {
	lead := p.lead()
	for _, c := range slices.Clone(p.conns) {
		switch {
		case lead == nil || lead.over:
		case c.unsent() == 0 || c.resting || c.gauge.stalled(now) || lead.gauge.stalled(now):
			c.starved = time.Time{}
		case c.starved.IsZero():
			if lead == c || lead.unsent() == 0 {
				c.starved, c.ownAcked, c.leadAcked = now, c.gauge.acked, lead.gauge.acked
			}
		case c == lead || lead.unsent() > 0 || now.Sub(c.starved) < narrowAfter:
		case c.gauge.acked-c.ownAcked >= lead.gauge.acked-c.leadAcked:
			c.starved = time.Time{}
		case c.bypasses, lead.bypasses && c == p.current:
			p.keepOneCopy(lead, c, now)
		case c == p.current:
			p.leaveSide(lead, prefers(lead, c), now)
		case c.servesSide() && p.current.works():
			p.leaveSide(c, prefers(c, p.current), now)
		}
	}
}

// delivered returns a time by which every finished group has gone into the mesh, as far as is known.
// What went to a relay that is cut off doesn't count acrossCut. It has been so for a while before it says it.
func (p *Policy) delivered(now time.Time, acrossCut bool) (at time.Time) {
	for _, c := range slices.Concat(p.conns, p.past) {
		received := c.gauge.received
		if acrossCut && c.answer.CutOff && now.Sub(received) < Budget && !c.confirmed.IsZero() {
			return time.Time{}
		}
		if !c.confirmed.IsZero() && !c.resting && received.Sub(c.confirmed) > Budget { // before that it may have left groups out
			at = later(at, received.Add(-passedOn))
		}
	}
	return at
}
