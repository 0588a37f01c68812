package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// returnOfSingleFrames has a source without timestamps stall for 2.5 s soon after it starts, and catch up. It leaves when it
// has run so long, is away for 5 s, and comes back so late. The result is how many of its next 100 groups are delivered.
func returnOfSingleFrames(t *testing.T, stalls, leaves, late time.Duration) int {
	t.Helper()
	m := pair(t)
	p := programme{unstamped: true, period: 100 * time.Millisecond, gap: 100 * time.Millisecond}
	p.sent = heldUp(m.clock()+stalls, m.clock()+stalls+2500*time.Millisecond)
	e := m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(leaves)
	e.leave(false)
	m.run(5 * time.Second)
	p.ahead = -int(late / p.period)
	m.airVideo("in1", "main", 0, p)
	m.run(time.Second)
	n := len(s.groups)
	m.run(10 * time.Second)
	return len(s.groups) - n
}

func TestAnEarlyBacklogOfSingleFramesDoesNotMakeTheirSourceLateWhenItReturns(t *testing.T) {
	for _, stalls := range []time.Duration{0, 250 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint(stalls), func(t *testing.T) {
			if n := returnOfSingleFrames(t, stalls, 8*time.Second, 0); n != 100 {
				t.Errorf("%d groups of 100 came from a punctual source", n)
			}
			if n := returnOfSingleFrames(t, stalls, 8*time.Second, 4500*time.Millisecond); n != 0 {
				t.Errorf("%d groups came that were 4.5 s late", n)
			}
		})
	}
}

func TestSingleFramesThatHaveOnlyComeAsABacklogAreNotLateWhenTheyReturn(t *testing.T) {
	failsIfGuessed(t, "groups of 100 came")
	if n := returnOfSingleFrames(t, 0, 2550*time.Millisecond, 0); n != 100 {
		t.Errorf("%d groups of 100 came from a punctual source", n)
	}
}
