package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// joinSlack is the least of its budget that a joiner's first group must have
	// left. The line is still unknown, and with less the next group is as close.
	joinSlack = 150 * time.Millisecond
	// A track that has just been started is sent all that is within its budget, oldest first.
	// A joiner waits for the end of that for at most backlogWait, and only while groups come within backlogGap.
	backlogWait, backlogGap = time.Second, 500 * time.Millisecond
)

// HasAGroup reports whether a track that has had one has something to be sent.
func (c *Cursor) HasAGroup(v *fanout.View, now time.Time) bool {
	g := v.Latest()
	return g.Seq >= c.next && (v.WholeAt.After(c.since) || now.Before(c.Deadline(g.Born, now)))
}

// awaitsNewest returns until when a joiner of a steady track waits, rather than start on a backlog whose newest group is on its way.
func (t *Turn) awaitsNewest() (until time.Time) {
	switch v, g := &t.View, t.View.Latest(); {
	case t.placed || t.State || v.Condition > contract.CutOff:
	case g != nil && v.Steady && g.Overtaken:
		return earlier(t.since.Add(backlogWait), v.WholeAt.Add(backlogGap))
	case g == nil && v.Info.Steady && v.Open.Attempt != 0 && t.now.Sub(v.Open.Born) > 2*v.Info.Period:
		return t.since.Add(backlogWait)
	}
	return time.Time{}
}

// joinAt returns the groups from a joiner's first on. That is the newest, but one who was waiting
// for a track that keeps no time, such as captions, must not miss the start of a burst.
// Every fresh cue is wanted, since the joiner gets its pictures. After the end, whoever asks again has had them.
func (t *Turn) joinAt(groups []*media.Group) []*media.Group {
	if t.View.Cues && t.View.Condition != contract.Ended {
		return groups
	}
	i := len(groups) - 1
	for !t.View.Steady && i > 0 && groups[i-1].Size <= fanout.SmallGroup && !groups[i-1].Born.Before(t.wanted) {
		i--
	}
	return groups[i:]
}

// pick returns the next whole group that can arrive in time, and skips those that cannot.
func (t *Turn) pick() *media.Group {
	v := &t.View
	groups := v.From(t.next)
	if len(groups) == 0 || t.State && len(v.Open.Frames) > 0 {
		return nil
	}
	if !t.placed {
		groups = t.joinAt(groups)
	}
	for i, g := range groups {
		if !t.wants(g.Seq) {
			t.next = g.Seq
			return nil
		}
		t.doubt = t.doubtAbout(g)
		tooLate := t.joined && t.tooLateForLine(g.Born, g.Size)
		if t.left(g.Born) > t.needs(g, len(groups)-1-i) && !tooLate && !t.crowdsOutNext(g) {
			return g
		}
		t.next, t.failedAt = g.Seq+1, v.FailedAt
		// A group from before the subscription says nothing: the track may be resting.
		if t.left(g.Born) < 0 && (t.joined || !v.WholeAt.Before(t.since)) {
			t.noteUnfit(g.Born)
		}
		if t.joined {
			t.Result.Skipped++
		}
	}
	if !t.Line.padded {
		t.Line.latest = 0 // so that it is measured again
	}
	return nil
}

func (c *Cursor) wants(seq media.Seq) bool {
	last, bounded := c.Terms.End.Seq()
	return !bounded || seq <= last
}

// needs returns how much of its budget g must have left to be worth opening, with so many groups behind it.
// The newest is worth a try, since the line may have got faster, unless a failure would do harm.
func (t *Turn) needs(g *media.Group, behind int) (need time.Duration) {
	// A group that is whole this much later than usual has been held up, by a fault that may cost a group.
	const heldUp = 100 * time.Millisecond
	v, l := &t.View, &t.Line
	shows := !t.takesFramesBack() && g.Size > fanout.SmallGroup // a part of it, if it misses its budget
	switch {
	case !t.placed && v.WholeAt.Before(t.since):
		// QUIC has no padding that a client would take. The joiner waits for the next group, unless its last channel showed a quick line.
		if shows && behind == 0 && l.Revocable && v.Due.Sub(t.now) <= starvation {
			if need = v.Period * 5 / 8; l.Before > 0 {
				need = min(need, 2*(l.Before.of(g.Size)+l.RTT))
			}
		} else if shows && !l.Revocable {
			need = 4 * l.RTT // two each for the padding and the group. Padding that runs out of time measures nothing
		}
		return max(need, joinSlack)
	case behind > 0:
		// Groups shorter than a round trip catch up only by sharing one, which takes time to spare.
		// A few can have one each: captions come in bursts that look like such a track.
		if trip := max(l.RTT, l.trip); v.Period > 0 && v.Period < 2*trip {
			need = min(time.Duration(min(behind+1, creditRounds+2))*trip, t.Terms.MaxLatency/2)
		}
		return max(need, l.latest.of(g.Size))
	case t.Delivery == fanout.Early && !t.State: // frames are streaming behind it
		return l.latest.of(g.Size)
	case shows && t.placed && v.WholeAt.Sub(v.UsuallyWhole) > heldUp:
		return l.needs(g.Size)
	}
	return 0
}

// crowdsOutNext reports whether g is a second copy that has waited so long that the relay could no
// longer bring everybody the next group in time, where the promise to resume rests on that one.
// A failover may cost a group, but not that promise.
func (t *Turn) crowdsOutNext(g *media.Group) bool {
	const promised = 2950 * time.Millisecond // the port is not kept busy all the while
	v := &t.View
	if v.ResumesWith != lite.At(g.Seq+1) || !t.joined || g != v.Latest() {
		return false
	}
	next := t.host.ResumeTime()
	return next > 0 && t.now.Add(next+t.Line.RTT/2).Sub(v.FailedAt) > promised
}
