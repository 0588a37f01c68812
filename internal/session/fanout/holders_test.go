package fanout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

const ms = time.Millisecond

func TestTheCoreIsToldOfAShortBudgetOnlyIfNoViewerHasALongerOne(t *testing.T) {
	const short, usual, long = 2500 * ms, media.DefaultBudget, 10 * time.Second
	for _, c := range []struct {
		viewers []time.Duration
		want    [2]time.Duration
	}{
		{[]time.Duration{short}, [2]time.Duration{short, usual}},
		{[]time.Duration{short, ms}, [2]time.Duration{short, usual}},
		{[]time.Duration{short, 0}, [2]time.Duration{usual, usual}},
		{[]time.Duration{short, long}, [2]time.Duration{usual, long}},
		{[]time.Duration{6 * time.Second, long}, [2]time.Duration{6 * time.Second, long}},
	} {
		for _, start := range []lite.Bound{lite.At(0), 0} {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				for _, budget := range c.viewers {
					r.Connect(0, false).Watch("video", lite.Terms{MaxLatency: budget, Start: start})
				}
				hubtest.Sleep(time.Second)
				r.Mu.Lock()
				sink, first := r.Sinks["video"], r.Budgets[1]
				r.Mu.Unlock()
				if first != usual {
					r.Errorf("the first request upstream would bring %v of the past, want %v", first, usual)
				}
				sink.Info(media.Info{Timescale: 1000})
				hubtest.Sleep(time.Second)
				r.Mu.Lock()
				defer r.Mu.Unlock()
				if r.Budgets != c.want {
					r.Errorf("with viewers of %v the core was told %v, want %v", c.viewers, r.Budgets, c.want)
				}
			})
		}
	}
}

func TestAMoversFirstRequestForCaptionsBringsAllTheirPast(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Connect(0, false).Watch("captions", lite.Terms{MaxLatency: media.MaxBudget, Start: lite.At(7)})
		hubtest.Sleep(time.Second)
		r.Mu.Lock()
		defer r.Mu.Unlock()
		if r.Budgets[1] != media.MaxBudget {
			r.Errorf("it would bring %v", r.Budgets[1])
		}
	})
}

func TestTheCoreIsToldApartOfShortBudgetsAmongLongerOnes(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		for _, budget := range []time.Duration{2500 * ms, 0, ms, 2500 * ms} {
			r.Connect(0, false).Watch("video", lite.Terms{MaxLatency: budget})
		}
		hubtest.Sleep(time.Second)
		r.Mu.Lock()
		defer r.Mu.Unlock()
		if want := []time.Duration{ms, 2500 * ms}; !slices.Equal(r.ShortBudgets, want) {
			r.Errorf("the core was told %v, want %v", r.ShortBudgets, want)
		}
	})
}
