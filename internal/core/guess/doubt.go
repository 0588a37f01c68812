package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// doubt covers the first groups after a silence that was either a rest or a stall. They are dated as after a stall.
// A stall's backlog comes faster than real time, so what follows soon tells whether they are younger than that.
type doubt struct {
	groups []*Group      // none if there is no doubt
	charge time.Duration // what the silence adds to their age
	since  time.Time     // when it ended
	until  time.Time
	kind   silenceKind
	frames int           // that have come since
	refund time.Duration // what is found to have been a rest
}

type silenceKind int

const (
	maybeMute  silenceKind = iota // between frames of sound; see debt
	maybeRest                     // between longer single frames; see slowing
	maybeStill                    // after a group that lacks many of its frames
)

const (
	// A mute shows within muteShows, unless the next has begun.
	muteShows = time.Second
	// stillShows is how long pictures must come at their usual pace.
	stillShows = 400 * time.Millisecond
)

// Doubt returns by how much the latest groups may yet prove younger than their dates. Resolve ends that.
func (k *Track) Doubt() time.Duration { return k.doubt.charge }

// Resolve reports whether a doubt has just ended. The groups from a number on are then younger by refund, which may be 0.
func (k *Track) Resolve(now time.Time) (from media.Seq, refund time.Duration, ended bool) {
	d := k.doubt
	if len(d.groups) == 0 || now.Before(d.until) {
		return 0, 0, false
	}
	k.doubt = doubt{}
	for _, g := range d.groups {
		g.born = g.born.Add(d.refund)
	}
	if c := &k.clock; d.kind == maybeStill && !c.seqAt.IsZero() {
		c.seqAt, c.reached = c.seqAt.Add(d.refund), c.reached.Add(d.refund)
	}
	return d.groups[0].seq, d.refund, true
}

// Distrust settles any doubt for the older dates, as nothing more will come to resolve it.
func (k *Track) Distrust() { k.doubt.settle(0) }

func (d *doubt) settle(refund time.Duration) { d.until, d.refund = time.Time{}, min(refund, d.charge) }

// raise begins a doubt, unless there is one.
func (k *Track) raise(now time.Time, g *Group, kind silenceKind, charge, lasts time.Duration) {
	if len(k.doubt.groups) > 0 || charge <= 0 {
		return
	}
	k.doubt = doubt{groups: []*Group{g}, charge: charge, since: now, until: now.Add(lasts), kind: kind}
	if kind != maybeMute {
		k.doubt.refund = charge // unless a backlog comes
	}
}

// is reports whether there is a doubt of some kind.
func (d *doubt) is(kind silenceKind) bool { return len(d.groups) > 0 && d.kind == kind }

// extend takes a group that has been dated.
func (d *doubt) extend(now time.Time, g *Group) {
	if now.Before(d.until) && g.seq > d.groups[0].seq {
		d.groups = append(d.groups, g)
	}
}

// noteStill takes a frame. A source that falls behind still has all its frames to send, so one that lacks many and then pauses
// has probably had a still picture. It returns for how long that has outlasted the group. alone says that no other group is open.
func (k *Track) noteStill(now time.Time, g *Group, alone bool) time.Duration {
	c, n, d := &k.clock, &k.cadence, &k.doubt
	if d.is(maybeStill) {
		if d.frames++; n.step*time.Duration(d.frames) > now.Sub(d.since)+max(k.Gap, n.step)+seamSlack {
			d.settle(0)
		}
		return 0
	}
	last := c.latest
	if g.frames > 0 || c.fresh || last == nil || g.seq != last.seq+1 || alone && n.turns.last != last || n.frames <= fewFrames || last.frames >= n.frames*9/10 {
		return 0
	}
	return now.Sub(c.heardAt) - n.step*time.Duration(n.frames-last.frames+1)
}
