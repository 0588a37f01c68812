package guess

import "time"

// A subscription's opening burst is dated by its newest frame, which a source that has stalled made long ago.
// So the groups that it holds whole wait for one more frame. If that doesn't come when it is due, they can't be dated.

// opening follows the burst with which a subscription began.
type opening struct {
	ends time.Time // zero before the first data
	due  time.Time // the frame that should follow, if the burst ended with a whole group
	// awaited: the source had no group when it was asked, so the burst is as new as it seems.
	awaited bool
	counted bool          // its numbers date it
	gaining time.Time     // until when a burst that has outlasted its window may go on
	resumed time.Time     // the end of a silence that followed the burst
	gained  time.Duration // the clock's, at the frame before
	// See Track.noteBlindBacklog.
	leader   *Group
	segment  time.Time // when its segment began, if it leads one
	segments segments
}

// silent takes a frame of g, and reports whether it is the first since the burst and is overdue. What comes then is an opening burst too.
func (o *opening) silent(now, heard time.Time, g *Group) bool {
	return heard.Before(o.ends) && (!o.due.IsZero() && !now.Before(o.due) || g.frames > 0 && now.Sub(heard) > minSilence)
}

// longestBurst bounds the wait for the end of an opening burst, and longestBacklog if its source was seen to be stalled.
const longestBurst, longestBacklog = time.Second, 10 * time.Second

// noteGain takes a frame that the clock has seen. A burst goes on while its frames come far sooner than their timestamps say.
func (k *Track) noteGain(now time.Time) {
	o := &k.opening
	gain := k.clock.gained - min(o.gained, 0)
	patient := now.Sub(k.firstData) < longestBurst || k.firstData.Equal(o.resumed) && now.Sub(o.resumed) < longestBacklog
	if o.gained = k.clock.gained; gain > edgeSlack && (k.Opening(now) || now.Before(o.gaining)) && patient {
		o.gaining = now.Add(backlogWindow)
	}
}

// noteBlindBacklog takes a group that begins. Several that come out of a silence together are a backlog, which
// nothing dates if there are neither timestamps nor a pace yet. The first waits to see whether others follow.
// If that repeats at even intervals, the source sends segments, which have dates of their own.
func (k *Track) noteBlindBacklog(now time.Time, g *Group) {
	c, o := &k.clock, &k.opening
	switch {
	case !k.unstamped() || k.cadence.steady || c.early.period >= minNumberPeriod || c.early.owed <= minSilence:
		o.leader = nil
	case now.Sub(c.heardAt) >= minSilence:
		o.leader, o.segment = g, o.segments.begin(now, g.seq, now.Sub(c.heardAt), c.latest.backlog)
	case now.Sub(c.resumed) < longestBurst || c.stillRushing(now):
		if o.flag(g); o.leader != nil {
			o.flag(o.leader)
			o.leader = nil
		}
	}
}

// stillRushing reports whether a backlog has gone on without a break, and for no longer than its silence explains.
func (c *clock) stillRushing(now time.Time) bool {
	return c.latest.backlog && c.latest.rushed() && now.Sub(c.heardAt) < seamSlack && now.Sub(c.resumed) < c.early.owed/2
}

func (o *opening) flag(g *Group) { g.backlog, g.segment = true, o.segment }

// rushedStep is less than a picture lasts at 120 a second.
const rushedStep = 8 * time.Millisecond

// rushed reports whether g's frames came faster than they are likely to be made.
func (g *Group) rushed() bool {
	return g.frames > fewFrames && g.last-g.first < time.Duration(g.frames-1)*rushedStep
}

// Await says that the subscription's first group, which has yet to begin, is new.
func (k *Track) Await() { k.opening.awaited = true }

// Awaited reports whether that was said.
func (k *Track) Awaited() bool { return k.opening.awaited }

// Unheard reports whether nothing has shown that the source runs, or dated what it has sent.
func (k *Track) Unheard() bool {
	o := &k.opening
	return !o.awaited && !o.counted && k.clock.heardAt.Before(o.ends)
}

// endsOpening reports whether the burst held all of g, and nothing has followed. Captions, and sound of a few frames, are sent when they are made and then rest.
func (k *Track) endsOpening(g *Group) bool {
	return !k.opening.awaited && g.arrived.Before(k.opening.ends) && !g.counted && k.clock.heardAt.Before(k.opening.ends) && (g.frames > fewFrames || k.Video) && g.last-g.first > minSilence
}

// AwaitLive follows End for a group that no other source can date.
func (k *Track) AwaitLive(g *Group) {
	if k.endsOpening(g) {
		g.liveBy = k.opening.due
	}
}

// Ready reports whether a group that has ended can be judged.
func (k *Track) Ready(now time.Time, g *Group) bool {
	if k.Opening(now) || now.Before(k.opening.gaining) || now.Before(g.heldUntil) || k.flood.holds(now, g) {
		return false
	}
	if g == k.opening.leader && g.rushed() && now.Sub(k.clock.heardAt) < floodGap {
		return false
	}
	if g.liveBy.IsZero() || !k.clock.heardAt.Before(k.opening.ends) {
		return true
	}
	g.undatable = !now.Before(g.liveBy)
	return g.undatable
}
