package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/core/contract"
)

// countsFailovers is a viewer that notes how often its relay reports one.
type countsFailovers struct {
	*viewer
	count *int
}

func (s countsFailovers) Failover() { *s.count++ }

func TestASinkHearsOfEachFailoverAndOfNoFailback(t *testing.T) {
	for _, fault := range []string{"do: kill, " + main, "do: stall, " + main, "do: kill, relays: [left]"} {
		w, err := newWorld("scenario", diamond{declared: true}.with(fault+", at: 12.02s, for: 4s"), nil)
		if err != nil {
			t.Fatal(err)
		}
		count := 0
		w.tamper = func(v *viewer) contract.Sink {
			if v.track > 0 {
				return v
			}
			return countsFailovers{v, &count}
		}
		if w.play(); count != 1 || w.result.Breach != nil {
			t.Errorf("%s: %d failovers were reported; the judge says: %v", fault, count, w.result.Breach)
		}
	}
}
