package viewer_test

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// Viewers choose the other names, and could swell a site's reports past what a link takes.
func TestNeighboursAreToldOnlyOfTracksThatHaveBroughtGroups(t *testing.T) {
	inRig(t, viewer.Options{Crowded: 2}, func(r *rig) {
		r.connect(0, false).subscribe("video", lite.Terms{})
		play(r.sinks["video"], 0, 0)
		r.junkSessions(10)
		if got, want := r.hub.Popular(), []site.Track{{Channel: "news", Name: "video", Viewers: 1}}; !slices.Equal(got, want) {
			r.Errorf("they are told of %v", got)
		}
	})
}
