package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/wire"
)

// Hears reports whether any route is bringing frames, and whether one that keeps up with the live edge is.
func (s *Splicer) Hears(now time.Time) (frames, inTime bool) {
	for _, c := range s.candidates {
		if c.Want.Carry && c.answered && (!c.longSilent(now) || c.Report.Gap == 0 && c.healthy()) { // a new source's gaps are not known
			frames, inTime = true, inTime || c.healthy()
		}
	}
	return frames, inTime
}

// LastFrame returns when any route last brought one, or the zero time.
func (s *Splicer) LastFrame() time.Time { return s.framed }

// HasLiveRoute reports whether any source supplies the track.
func (s *Splicer) HasLiveRoute() bool { return slices.ContainsFunc(s.candidates, (*candidate).Live) }

// HasNewSource reports whether a source has connected since the track began, and may be about to send. A publisher
// waits up to a period for a keyframe, and holds its first group until the next.
func (s *Splicer) HasNewSource(now time.Time) bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.Planned() && !c.answered && c.Created.Sub(s.created) > workingSlack && now.Sub(c.Created) < 2*s.edge.LikelyPeriod()+workingSlack
	})
}

// IsRefused reports whether the channel has sources, and all have said that they lack the track.
func (s *Splicer) IsRefused() bool {
	return len(s.candidates) > 0 && !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Report.State != wire.Away })
}

// IsStranded reports whether the track is unavailable, and another relay may reach a source that this one cannot.
func (s *Splicer) IsStranded(now time.Time) bool {
	return s.condition.now == contract.Unavailable && s.stranded(now)
}

// Budget returns the largest among the viewers.
func (s *Splicer) Budget() time.Duration { return s.budget }

// HasEvents reports whether the track is one of events.
func (s *Splicer) HasEvents() bool { return s.edge.Events() }

// HasPictures reports whether the track is video.
func (s *Splicer) HasPictures() bool { return s.edge.Kind() == dating.Video }

// IsLeftBehind reports whether the only sources that keep their own time can't go on from what the track has had.
// For slates that means that they have followed their channel to other numbers or times.
func (s *Splicer) IsLeftBehind(now time.Time) bool {
	left := false
	for _, c := range s.candidates {
		if !c.Progressing(now) || c.Report.Doubt || now.Sub(c.Report.Born) > c.Report.Period+lateAllowance {
			continue
		}
		if left = !c.Aligned() || s.edge.Trails(c.Feed) > workingSlack; !left {
			return false
		}
	}
	return left && now.Sub(s.created) > workingSlack
}
