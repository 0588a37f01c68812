package fanout_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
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

// The edge fetches a cue of 7 s ago when a viewer with a long budget joins.
func TestAnOldCueThatComesForALongerBudgetBringsOthersNoSignal(t *testing.T) {
	for name, c := range map[string]struct {
		hadOne       bool
		born         time.Duration
		signal, gets string
	}{
		"from before the viewer's last": {true, 2 * time.Second, "", "900:fin@4s"},
		"from before it subscribed":     {false, -time.Second, "", ""},
		"one that it has missed":        {false, 2 * time.Second, lite.CodeUnavailable.String(), ""},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				sink := r.Sink(catalog.CueTrack)
				sink.Info(media.Info{Timescale: 1000, Timing: media.Timing{Basis: media.Events}})
				cue := func(seq media.Seq, born time.Duration) {
					sink.Open(seq, r.Start.Add(born))
					sink.Append(hubtest.Frame)
					hubtest.Sleep(0)
					sink.Deliver(&media.Group{Seq: seq, Born: r.Start.Add(born), Source: "main", Frames: []media.Frame{hubtest.Frame}, Size: len(hubtest.Frame)})
				}
				usual := r.Connect(0, false)
				request := usual.Watch(catalog.CueTrack, lite.Terms{})
				if hubtest.Sleep(4 * time.Second); c.hadOne {
					cue(900, 4*time.Second)
				}
				hubtest.Sleep(time.Until(r.Start.Add(c.born + 7*time.Second)))
				r.Connect(0, false).Watch(catalog.CueTrack, lite.Terms{MaxLatency: 8 * time.Second})
				cue(901, c.born)
				hubtest.Sleep(20 * time.Second)
				if usual.Expect(c.gets); request.Ending() != c.signal {
					t.Errorf("its subscription ended with %q, want %q", request.Ending(), c.signal)
				}
			})
		})
	}
}
