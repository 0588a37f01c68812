package supply

import (
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A publisher sends a copy to each side of a partition. If its line has no room for that, it chooses a side.

// askedWithin is how long a side's viewers take to ask for a source that has just come, and its relay to say so.
const askedWithin = 3 * time.Second

// seekFor is how long the search for another side may slow a burst to this one.
const seekFor = 600 * time.Millisecond

// sideState is what is known of a connection's side of a partition.
type sideState struct {
	side      string
	found     string   // the side for which it was let announce the channel
	forgone   []string // other sides, for which the line has no room beside this one
	preceded  bool     // the side has a source of the channel that was there first
	watched   bool     // it has a viewer
	unwatched bool     // it has none. Neither is set until the relay has said.
	resting   bool     // it is sent no media, and is kept only to tell of a viewer
	seeks     bool     // its side has no viewers, so other sides are dialled again
}

// Preceded says whether the relay reaches a source of the channel that was there before this one.
func (c *Conn) Preceded(preceded bool) { c.preceded = preceded }

// Watched says whether the channel has a viewer in the relay's reach.
func (c *Conn) Watched(watched bool) {
	if c.seeks = c.watched && !watched && len(c.forgone) > 0; c.seeks {
		c.forgone = nil // they may still have viewers
	}
	c.watched, c.unwatched = watched, !watched
}

// Spans reports whether the relay is cut off, and the publisher reaches another side too.
// A relay that took its loss for a crash then tells its other sources sooner.
func (c *Conn) Spans() bool {
	return c.state == cutOff && slices.ContainsFunc(c.p.conns, func(other *Conn) bool { return other.works() && other.side != c.side })
}

// hasSide reports whether the connection is kept for one side of a partition.
func (c *Conn) hasSide() bool { return c.state == cutOff || c.resting || c.seeks }

// reach is the number of relays on the connection's side.
func (c *Conn) reach() int {
	count, _, _ := strings.Cut(c.side, "-")
	n, _ := strconv.Atoi(count)
	return n
}

// sides returns the sides of a partition that are being served or are about to be, or for which the line has no room.
func (p *Policy) sides() (sides []string) {
	for _, c := range p.conns {
		switch {
		case c.hasSide() && c.drains: // its side needs another relay
			sides = append(sides, c.forgone...)
		case c.hasSide():
			sides = append(append(sides, c.side), c.forgone...)
		case c.state == dialling && c.found != "":
			sides = append(sides, c.found)
		}
	}
	return sides
}

// seeksSide reports whether a cut is news, and a connection to another side is being opened. Each of its round trips would wait in the line's queue.
func (p *Policy) seeksSide(now time.Time) bool {
	return now.Sub(p.cutAt) < seekFor && slices.ContainsFunc(p.conns, func(c *Conn) bool { return c.state == dialling })
}

// leaveNeedless gives up a connection that reaches nobody whom another does not.
func (p *Policy) leaveNeedless(c *Conn, side string, now time.Time) {
	p.needless[c.Relay] = side
	p.leave(c, now)
}

// leaving returns Conn.Leaving. The publisher would go back and forth between two draining relays of one side, and a spare copy can wait.
func (p *Policy) leaving(spare bool) string {
	var sides []string
	for _, c := range p.conns {
		if c.drains && !c.overdue {
			sides, spare = append(sides, c.answer.Side), spare || !c.answer.CutOff && c.state == draining
		}
	}
	if spare {
		return "1"
	}
	return strings.Join(sides, ",")
}

// settleDrain keeps a draining relay while the publisher's others are all beyond a cut from it. To leave would darken its side.
func (p *Policy) settleDrain(c *Conn, now time.Time) {
	beyond := func(other *Conn) bool { return other.state == cutOff && other.side != c.answer.Side }
	replaces := func(other *Conn) bool { return other != c && other.works() && !other.drains && !beyond(other) }
	next, side := draining, ""
	if c.confirming && !c.overdue && !c.starting() && slices.ContainsFunc(p.conns, func(other *Conn) bool { return other != c && beyond(other) }) && !slices.ContainsFunc(p.conns, replaces) {
		next, side = cutOff, c.answer.Side
	}
	if next != c.state || side != c.side {
		p.enter(c, next, side, now)
	}
}

// settleSides turns to a relay that is cut off if there is no better, and keeps only one on each side.
func (p *Policy) settleSides(now time.Time) {
	for _, c := range slices.Clone(p.conns) {
		if c.drains {
			p.settleDrain(c, now)
		}
	}
	if c := find(p.conns, func(c *Conn) bool { return c.hasSide() && c.works() }); c != nil && (p.current == nil || !p.current.works()) {
		c.seeks = c.resting // the side that was served may have another relay
		p.turnTo(c, now)
	}
	// A side that gains a viewer is served, unless that would take the channel from others. Of a pair, the later source goes.
	switch c := find(p.conns, func(c *Conn) bool { return c.resting && c.works() && c.watched }); {
	case c == nil, c.side == p.current.side: // the cut has healed
	case c.preceded && p.current.preceded: // its partner may be resting there too, and about to leave
	case now.Sub(c.confirmed) < askedWithin: // it had the viewer all along
		p.leaveSide(c, prefers(c, p.current), now)
	default:
		p.leaveSide(c, (p.current.unwatched || p.current.preceded) && !c.preceded, now)
	}
	// The mesh changed while the current one was dialled, and its relay has not seen what the first has lost.
	// A first one that has been silent since may only be catching up, and edges have left it.
	if c := p.current; c != nil && c.state == up && now.Sub(c.confirmed) < linger {
		if first := find(p.conns, func(o *Conn) bool {
			return o.state == cutOff && o.side == c.side && later(o.dialled, o.resumed).Before(c.dialled)
		}); first != nil {
			p.turnTo(first, now)
			p.leaveNeedless(c, c.side, now)
		}
	}
	for _, c := range slices.Clone(p.conns) {
		beside := func(other *Conn) bool { return other != c && other.works() && other.side == c.side }
		if c != p.current && c.state == cutOff && !c.bypasses && slices.ContainsFunc(p.conns, beside) {
			p.leaveNeedless(c, c.side, now)
		}
	}
}

// prefers reports whether c's side should be served, if the line has no room for current's as well. The newer
// connection gives way if its side has another source; then one with no viewers, if the other has some; then the smaller side.
func prefers(c, current *Conn) bool {
	turn := current.state == cutOff && c.reach() > current.reach()
	if c.watched && current.unwatched || c.unwatched && current.watched {
		turn = c.watched
	}
	if current.dialled.After(c.dialled) {
		return turn || current.preceded
	}
	return turn && !c.preceded
}

// leads reports whether c's side gets the primary copy, and not current's. Those who are watching keep theirs
// until the line is known to have no room for both.
func leads(c, current *Conn) bool {
	if current.dialled.After(c.dialled) {
		return !c.unwatched || current.preceded || current.unwatched && prefers(c, current)
	}
	return current.unwatched && !c.preceded && (!c.unwatched || prefers(c, current))
}

// leaveSide stops sending to c's side, or turns to it and stops sending to the current one.
func (p *Policy) leaveSide(c *Conn, turn bool, now time.Time) {
	kept := p.current
	if turn {
		kept, c = c, kept
		p.turnTo(kept, now)
	}
	p.log(slog.LevelWarn, c, "the line has no room for a copy to each side of the cut; leaving this one")
	if kept.seeks, c.seeks = false, false; c.unwatched && (!c.preceded || kept.preceded) {
		c.resting = true
		return
	}
	kept.forgone = append(append(kept.forgone, c.side), c.forgone...)
	p.remove(c, now)
}
