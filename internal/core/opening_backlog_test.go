package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// The source connects 11 s behind, and catches up at so many times its pace.
func TestABacklogThatOpensAListedTrackIsOld(t *testing.T) {
	for _, stamps := range []string{"media", "sending", "none"} {
		for _, speed := range []float64{1.05, 1.25, 1.5, 3, 6, 10, 100} {
			t.Run(fmt.Sprint(stamps, "/", speed), func(t *testing.T) {
				if speed < 1.1 || stamps != "media" && speed < 5 {
					knownbug.Always(t, "came at the age of")
				}
				m, p := listed(t, everyTwoSeconds), cutBy(func(int) int { return 50 })
				p.sent = func(at time.Duration) time.Duration {
					return max(at, 35*time.Second+time.Duration(float64(at-24*time.Second)/speed))
				}
				if p.captured, p.unstamped = stamps == "media", stamps == "none"; stamps == "sending" {
					p.stamp = p.sent
				}
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", 0)
				m.run(150 * time.Second)
				s.wantWithinBudget(t, p)
			})
		}
	}
}
