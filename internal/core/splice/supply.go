package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// Hears reports whether any route is bringing frames, and whether one that keeps up with the live edge is.
func (s *Splicer) Hears(now time.Time) (frames, inTime bool) {
	for _, c := range s.candidates {
		if c.Want.Carry && c.answered && !c.longSilent(now) {
			frames, inTime = true, inTime || c.healthy()
		}
	}
	return frames, inTime
}

// HasLiveRoute reports whether any source supplies the track.
func (s *Splicer) HasLiveRoute() bool { return slices.ContainsFunc(s.candidates, (*candidate).Live) }

// HasEvents reports whether the track is one of events.
func (s *Splicer) HasEvents() bool { return s.edge.Events() }

// HasPictures reports whether the track is video.
func (s *Splicer) HasPictures() bool { return s.edge.Kind() == dating.Video }
