package send

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// widenBudget gives a stock viewer a budget that its track's groups can meet. To moq's own players the max latency is how
// long to wait for a group once the next has begun, so they ask for less than a group lasts. They are served whole groups,
// with the time that a failover needs. A figure that a group can meet is a budget, as it is from our libraries.
func (s *Subscription) widenBudget(v *fanout.View) {
	const way = 300 * time.Millisecond       // for a group's end to cross the mesh and the line
	const failover = media.DefaultBudget / 2 // what that leaves after a usual group
	asked := s.askedLatency
	if asked == 0 || asked != s.cursor.Terms.MaxLatency && v.Condition != contract.TooLong || s.track.IsState || s.peer.Ahead || s.peer.Notices.Taken() {
		return
	}
	var lasts time.Duration
	switch g := v.Latest(); {
	case v.Condition == contract.TooLong:
		lasts = v.Info.Period
	case g == nil && s.peer.Stream: // the track's first group is on its way
		if lasts = fanout.Span(&media.Group{Frames: v.Open.Frames}, v.Info); lasts == 0 || asked >= lasts+way {
			return
		}
		lasts = max(lasts, v.Info.Period)
	case g == nil, asked >= v.Period+way:
		return
	default:
		lasts = min(v.Period, fanout.Span(g, v.Info))
	}
	if asked < lasts+way {
		s.setBudget(max(lasts.Round(time.Second/10)+max(asked, failover), media.DefaultBudget))
	}
}
