package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/client"
)

// A slate keeps a channel's boundaries through an outage. An encoder that restarts has others, so its first group
// would overlap the slate's last, or leave a hole at which players stop. See journal/returning-from-the-slate.md.

// meetSlate puts the first keyframe after an outage on the slate's next boundary. It reports false if the input must wait a little longer.
// A boundary that has only just passed will do, but from an earlier one every group would come too late for players.
func (l *timeline) meetSlate(channel client.Timeline, now time.Time) bool {
	l.returning = l.returning && channel.Slate && channel.At != 0
	if l.returning && channel.Live {
		l.returning = false
		l.demote(channel, now)
		return false // the next fragment follows that partner, if it has this feed
	}
	first := slices.IndexFunc(l.keys, func(key time.Duration) bool { return !l.released || key >= l.steps.left-rounding })
	if !l.returning || first < 0 {
		return true
	}
	key, clock, justPassed := l.keys[first], ownPast(channel).Reached, l.group/8
	came := clock - (l.steps.reached() - key)
	boundary := channel.At + (came - justPassed + l.group/2 - channel.At).Round(l.group)
	// A partner that has the feed sooner may have chosen the boundary before. There is time to hear of that.
	if l.held.catchingUp(now) || clock < boundary+l.group/2 && !l.held.full() {
		return false
	}
	l.base, l.returning = (boundary - key - wrapTime(l.wraps)).Round(time.Microsecond), false
	return true
}
