package core_test

import (
	"strings"
	"testing"
	"time"
)

func TestAStallOfBothSourcesLeavesNoEdgeOnTheStandby(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second, 9 * time.Second} {
		for at := time.Duration(0); at < 2*time.Second; at += 400 * time.Millisecond {
			m, main, backup, viewer := onAir(t, manual)
			m.run(at)
			main.stall()
			backup.stallFor(stall)
			m.run(400 * time.Millisecond)
			main.resume()
			if m.run(time.Minute); !strings.HasSuffix(viewer.sources(), "main") {
				t.Errorf("after a stall of %v at %v, the viewer stays on the standby", stall, at)
			}
		}
	}
}

func TestAnOutageOfBothSourcesLeavesNoEdgeOnTheStandby(t *testing.T) {
	for _, later := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
		m, main, backup, viewer := onAir(t, manual)
		main.leave(false)
		backup.leave(false)
		m.run(10 * time.Second)
		m.encodeNews("in2", "backup", 5)
		m.run(later)
		m.encodeNews("in1", "main", 0)
		if m.run(time.Minute); !strings.HasSuffix(viewer.sources(), "main") {
			t.Errorf("main was back %v after the standby, and the viewer has seen %q", later, viewer.sources())
		}
	}
}

// From the third on, both sources stay listed while they are away, and only their records go.
func TestRepeatedOutagesOfBothSourcesCostNeitherItsPlace(t *testing.T) {
	m, main, backup, viewer := onAir(t, manual)
	m.take("in1", "backup")
	for range 4 {
		m.run(11 * time.Second)
		backup.leave(false)
		m.run(100 * time.Millisecond)
		main.leave(false)
		m.run(7 * time.Second)
		main, backup = m.encodeNews("in1", "main", 0), m.encodeNews("in2", "backup", 5)
	}
	if m.run(6 * time.Second); !strings.HasSuffix(viewer.sources(), "backup") {
		t.Errorf("the viewer has seen %q", viewer.sources())
	}
	m.mustKnowNoFailure()
}
