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

func TestStateIsDroppedWhenItsChannelStartsAgain(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink(catalog.Track)
		sink.Deliver(hubtest.Open(sink, 0, 1))
		sink.Signal(contract.Ended, "")
		sink.Signal(contract.Flowing, "")
		joiner := r.Connect(0, false)
		joiner.Watch(catalog.Track, lite.Terms{})
		hubtest.Sleep(time.Second)
		joiner.Expect("")
	})
}

func TestAJoinerGetsEveryFreshCue(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink(catalog.CueTrack)
		sink.Deliver(hubtest.Open(sink, 900, 1))
		sink.Deliver(hubtest.Open(sink, 901, 1))
		hubtest.Sleep(time.Until(r.Start.Add(time.Second)))
		joiner := r.Connect(0, false)
		joiner.Watch(catalog.CueTrack, lite.Terms{})
		hubtest.Sleep(time.Second)
		joiner.Expect("900:fin@1s 901:fin@1s")
	})
}
