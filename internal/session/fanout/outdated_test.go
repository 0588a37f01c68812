package fanout_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAnOutdatedTrackKeepsItsViewersAndTakesNoMore(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		old, before := r.Connect(0, false), r.Sink("audio")
		old.Watch("audio", lite.Terms{})
		hubtest.Play(before, 0, 1)
		if sink, ok := before.(contract.Outdater); ok {
			sink.Outdated()
		}
		r.Mu.Lock()
		delete(r.Sinks, "audio")
		r.Mu.Unlock()
		newcomer := r.Connect(0, false)
		newcomer.Watch("audio", lite.Terms{})
		hubtest.Play(before, 2, 3)
		hubtest.Sleep(time.Second)
		if len(old.Finished(2)) != 2 || len(newcomer.Finished(0)) != 0 {
			r.Errorf("the old viewer got %v, and the new one %v", old.Finished(0), newcomer.Finished(0))
		}
	})
}
