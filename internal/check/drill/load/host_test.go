package load

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// withholding returns what cores.Stolen would at a host that withholds a share of the cores for a time.
func withholding(clock plan.Clock, share float64, during record.Period) func() time.Duration {
	return func() time.Duration {
		return time.Hour + time.Duration(share*float64(record.Periods{during}.Within(0, clock.Now())))
	}
}

func TestAProcessIsLateWhileItsHostWithholdsAThirdOfTheCores(t *testing.T) {
	during := record.Period{From: 3 * time.Second, To: 7 * time.Second}
	for share, want := range map[float64]record.Periods{0.3: nil, 0.75: {during}} {
		synctest.Test(t, func(t *testing.T) {
			m := &Mesh{Plan: &plan.Plan{Scenario: new(scenario.Scenario)}, Clock: plan.NewClock(time.Now())}
			m.Plan.Duration, m.readStolen = 10*time.Second, withholding(m.Clock, share, during)
			var told record.Periods
			lag, _ := m.takePulse(t.Context(), 0, nil, func(p record.Period) { told = told.With(p) })
			if !slices.Equal(lag.Late, want) || !slices.Equal(told, want) || lag.Withheld != share {
				t.Errorf("with %v withheld it was late in %v, told of %v, and saw %v", share, lag.Late, told, lag.Withheld)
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
