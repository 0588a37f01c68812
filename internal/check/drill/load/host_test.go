package load

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// withholding returns what machine.Stolen would at a host that withholds a share of the cores for a time.
func withholding(clock plan.Clock, share float64, during record.Period) func() time.Duration {
	return func() time.Duration {
		return time.Hour + time.Duration(share*float64(record.Periods{during}.Within(0, clock.Now())))
	}
}

func TestAProcessIsLateOnlyIfItsHostWithholdsCoresAndHoldsItUp(t *testing.T) {
	const ms = time.Millisecond
	during := record.Period{From: 3 * time.Second, To: 7 * time.Second}
	for name, c := range map[string]struct {
		share       float64
		stop, every time.Duration // how the process is stopped meanwhile
		want        record.Periods
	}{
		"withheld, and on time":      {0.75, 0, time.Second, nil},
		"withheld in short slices":   {0.5, 25 * ms, 50 * ms, nil},
		"withheld, with one hiccup":  {0.5, 200 * ms, time.Second, nil},
		"held up, but not by a host": {0.3, 170 * ms, 200 * ms, nil},
		"withheld and held up":       {0.75, 170 * ms, 200 * ms, record.Periods{during}},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &Mesh{Plan: &plan.Plan{Scenario: new(scenario.Scenario)}, Clock: plan.NewClock(time.Now())}
			m.Plan.Duration = 10 * time.Second
			wait := func(ctx context.Context, at time.Duration) bool {
				if into := at % c.every; during.From < at && at < during.To && into > 0 && into < c.stop {
					at += c.stop - into
				}
				return m.Clock.Wait(ctx, at)
			}
			var told record.Periods
			lag, _ := m.probe(t.Context(), wait, withholding(m.Clock, c.share, during), 0, nil, func(p record.Period) { told = told.With(p) })
			if !slices.Equal(lag.Late, c.want) || !slices.Equal(told, c.want) || lag.Withheld != c.share {
				t.Errorf("%s: it was late in %v, told of %v, and saw %v withheld", name, lag.Late, told, lag.Withheld)
			}
		})
	}
}

func TestAMachineIsUnfitIfItsHostWithholdsItsCores(t *testing.T) {
	for share, fit := range map[float64]bool{0.05: true, 0.5: false} {
		f := measure(t.Context(), time.Second, withholding(plan.NewClock(time.Now()), share, record.Period{To: time.Hour}))
		if (f.Check() == nil) != fit || f.Speed <= 0 {
			t.Errorf("with %v withheld: %v, %v", share, f, f.Check())
		}
	}
}
