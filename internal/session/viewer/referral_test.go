package viewer_test

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// Viewers choose the other names, and could swell a site's reports past what a link takes.
func TestNeighboursAreToldOnlyOfTracksThatHaveBroughtGroups(t *testing.T) {
	hubtest.Run(t, viewer.Options{Crowded: 2}, func(r *hubtest.Rig) {
		r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Play(r.Sinks["video"], 0, 0)
		r.JunkSessions(10)
		if got, want := r.Hub.Popular(), []site.Track{{Channel: "news", Name: "video", Viewers: 1}}; !slices.Equal(got, want) {
			r.Errorf("they are told of %v", got)
		}
	})
}
