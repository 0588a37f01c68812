package fanout_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// The Go library of dcde4000 asks again after an end, with no start, and takes any cue but the last for a new count.
func TestARequestJustAfterTheEndGetsNoEarlierCue(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink(catalog.CueTrack)
		sink.Deliver(hubtest.Open(sink, 900, 1))
		sink.Deliver(hubtest.Open(sink, 901, 1))
		hubtest.Sleep(time.Until(r.Start.Add(time.Second)))
		sink.Signal(contract.Ended, "")
		again := r.Connect(0, false)
		again.Watch(catalog.CueTrack, lite.Terms{})
		hubtest.Sleep(time.Second)
		again.Expect("901:fin@1s")
	})
}
