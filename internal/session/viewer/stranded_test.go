package viewer_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestASessionThatAskedForAFutureGroupIsNotInUseForEver(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.ConnectAs(0, viewer.Config{})
		r.ConnectAs(0, viewer.Config{}).Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		c.Watch("video", lite.Terms{Start: lite.At(12)})
		hubtest.Play(sink, 2, 60)
		if watching, _, requests := c.Use(); watching && requests == 0 {
			r.Errorf("it counts as watching with no request, though its channel plays")
		}
	})
}
