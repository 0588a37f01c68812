package admit_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAMoverWhomAFullSiteRefusesAsksAgainInTime(t *testing.T) {
	t.Run("alone", func(t *testing.T) { refuseAMoverAfter(t, 0) })
	t.Run("after thousands", func(t *testing.T) {
		knownbug.Always(t, `it must stay away for [3-6](\.\d+)?s`)
		refuseAMoverAfter(t, 10_000)
	})
}

func refuseAMoverAfter(t *testing.T, others int) {
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(390 * hubtest.Bitrate), Cores: 2}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 0)
		for range 240 {
			r.WatchAhead(0, lite.Terms{})
		}
		hubtest.Play(sink, 1, 6)
		r.Hub.SetShortage(site.OfAll)
		for range others {
			r.Hub.Retry(true)
		}
		if wait := r.Hub.Retry(true); wait > fanout.ResumePromise {
			r.Errorf("it must stay away for %v", wait)
		}
	})
}
