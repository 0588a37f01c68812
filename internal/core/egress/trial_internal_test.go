package egress

import (
	"testing"
	"time"
)

func TestATrialThatDelaysEveryProbeEndsThoughMostAreUsuallyLate(t *testing.T) {
	p := pacer{usuallyLate: 0.65}
	for range trialLength / probeInterval {
		p.noteAnswer(Probe{inTrial: true, Late: true}, time.Unix(0, 0))
	}
	if !p.failed {
		t.Error("it ran to its end")
	}
}
