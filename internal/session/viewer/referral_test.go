package viewer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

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

func TestADrainingRelayNamesItsNeighboursAgain(t *testing.T) {
	var near []lite.Neighbour
	refer := func(bool) (lite.Referral, bool) { return lite.Referral{Near: near}, len(near) > 0 }
	hubtest.Run(t, viewer.Options{Refer: refer}, func(r *hubtest.Rig) {
		c := r.ConnectAs(0, viewer.Config{Near: true})
		c.WatchWithNotices(lite.Terms{})
		hubtest.Sleep(5 * time.Second)
		near = []lite.Neighbour{{Address: "back:4443", Public: true}}
		c.Move()
		if !slices.ContainsFunc(c.Notices(), func(n lite.Notice) bool { return n.Kind == lite.NoticeNear && strings.Contains(n.Text, "back:4443") }) {
			r.Errorf("it was told %v", c.Notices())
		}
	})
}
