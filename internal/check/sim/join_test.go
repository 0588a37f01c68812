package sim

import (
	"fmt"
	"testing"
	"time"
)

// joins runs a scenario for a viewer who joins the edge at each tenth of a group. It has more keys, and there may be other viewers.
func joins(t *testing.T, d diamond, from time.Duration, keys string, faults ...string) {
	t.Helper()
	others := d.viewers
	for at := from; at < from+2*time.Second; at += 190 * ms {
		d.viewers = fmt.Sprintf("{at: [edge], join: %v, %s}, %s", at, keys, others)
		pass(t, d.with(faults...))
	}
}

func TestAJoinerStartsOnTheCheaperSourceHoweverItBatches(t *testing.T) {
	for _, declared := range []bool{false, true} {
		for _, batch := range []int{1, 5, 20} {
			for _, skew := range [][2]string{{"0s", "0s"}, {"0s", "450ms"}, {"450ms", "0s"}} {
				t.Run(fmt.Sprint(declared, batch, skew), func(t *testing.T) {
					t.Parallel()
					joins(t, diamond{
						declared: declared, shape: "frames: 20",
						main: fmt.Sprintf("skew: %s, batch: %d", skew[0], batch), spare: fmt.Sprintf("cost: 9, skew: %s, batch: %d", skew[1], batch),
					}, 10*time.Second, "expect: main")
				})
			}
		}
	}
}

func TestAJoinerPassesOverACheaperSourceThatIsBehind(t *testing.T) {
	for _, declared := range []bool{false, true} {
		joins(t, diamond{declared: declared, shape: "frames: 50", main: "skew: 700ms", spare: "cost: 9", viewers: "{at: [left], join: 1s}"}, 10*time.Second, "expect: spare")
	}
}

// The judge holds a viewer to the earlier source's time for as long as its relay has known that source.
func TestSkewIsRememberedAfterTheEarlierSourceFails(t *testing.T) {
	for _, fault := range []string{"kill, " + main, "exit, " + main, "stall, " + main, "lag, by: 3s, " + main, "power-off, relays: [a]"} {
		for _, declared := range []bool{false, true} {
			t.Run(fmt.Sprint(fault, declared), func(t *testing.T) {
				t.Parallel()
				joins(t, diamond{declared: declared, shape: "frames: 50", spare: "cost: 9, skew: 500ms"}, 60*time.Second, "", "at: 10s, do: "+fault)
			})
		}
	}
}

func TestAgeIncludesTheTimeThatTheFirstFrameCovers(t *testing.T) {
	for _, declared := range []bool{false, true} {
		joins(t, diamond{declared: declared, shape: "frames: 2", spare: "cost: 9, skew: 450ms"}, 20*time.Second, "")
	}
}
