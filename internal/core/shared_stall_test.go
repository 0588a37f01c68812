package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAStallOfBothSourcesLeavesNoEdgeOnTheStandby(t *testing.T) {
	knownbug.Always(t, "the viewer stays on the standby")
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
