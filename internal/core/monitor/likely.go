package monitor

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
)

// holdLikely keeps groups of tracks that the source has not named, for viewers who may come from beyond a cut.
// It sends nothing until it is asked, and they would skip what it made before. These tracks say nothing of its health.
func (s *source) holdLikely(now time.Time, names []string) {
	s.likely = slices.DeleteFunc(s.likely, func(h feed.Hold) bool {
		unwanted := !slices.Contains(names, h.Track().Name)
		if unwanted {
			h.Release()
		}
		return unwanted
	})
	for _, name := range names {
		if !slices.ContainsFunc(s.likely, func(h feed.Hold) bool { return h.Track().Name == name }) {
			s.likely = append(s.likely, s.hold(now, name, media.DefaultBudget, s))
		}
	}
}
