package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/client"
)

// A slate keeps a channel's boundaries through an outage. An encoder that restarts has others, so its first group
// would overlap the slate's last, or leave a hole at which players stop. See journal/returning-from-the-slate.md.

// returning is an input that is back from an outage, and has yet to meet the slate.
type returning struct {
	on bool
	// exact says that its times have kept to the clock, and are no estimate. They then move only if its keyframes have.
	exact bool
	left  time.Duration // the time that it had reached, if it took no step
}

// meetSlate puts the first keyframe after an outage on the slate's next boundary. It reports false if the input must wait a little longer.
// A boundary that has only just passed will do, but from an earlier one every group would come too late for players.
func (l *timeline) meetSlate(channel client.Timeline, now time.Time) bool {
	r := &l.returning
	r.on = r.on && channel.Slate && channel.At != 0
	if r.on && channel.Live {
		r.on = false
		l.demote(channel, now)
		return false // the next fragment follows that partner, if it has this feed
	}
	left := max(l.steps.left, r.left)
	first := slices.IndexFunc(l.keys, func(key time.Duration) bool { return !l.released || key >= left-rounding })
	if !r.on || first < 0 {
		return true
	}
	if r.exact && slices.ContainsFunc(l.keys[first:], func(key time.Duration) bool { return l.onBeat(key + l.total() - channel.At) }) {
		r.on = false
		return true
	}
	key, clock, justPassed := l.keys[first], ownPast(channel).Reached, l.group/8
	came := clock - (l.reached() - key)
	boundary := channel.At + (came - justPassed + l.group/2 - channel.At).Round(l.group)
	// A partner that has the feed sooner may have chosen the boundary before. There is time to hear of that.
	if l.held.catchingUp(now) || clock < boundary+l.group/2 && !l.held.full() {
		return false
	}
	if r.exact && l.released {
		l.steps.left, l.steps.stepped, l.cut = left, now, true
		l.demote(channel, now)
	}
	l.base, r.on = (boundary - key - wrapTime(l.wraps)).Round(time.Microsecond), false
	return true
}
