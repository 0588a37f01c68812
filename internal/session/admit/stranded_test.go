package admit_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAFullRelayTakesAFewStockViewersWhileItsSiteHasRoom(t *testing.T) {
	for shortage, want := range map[site.Shortage]int{site.Unknown: 0, site.OfNewcomers: 0, site.None: 3} {
		hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(252 * hubtest.Bitrate), Cores: 2}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			hubtest.Play(sink, 0, 0)
			for range 170 {
				r.WatchAhead(0, lite.Terms{})
			}
			hubtest.Play(sink, 1, 6)
			r.Hub.SetShortage(shortage)
			before := r.Hub.Viewers()
			for range 10 {
				r.Connect(0, false).Watch("video", lite.Terms{})
			}
			if hubtest.Play(sink, 7, 10); int(r.Hub.Viewers()-before) != want {
				r.Errorf("with shortage %d, %d stock viewers joined %d others", shortage, r.Hub.Viewers()-before, before)
			}
		})
	}
}
