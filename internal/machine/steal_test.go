package machine

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestAMostlyIdleMachineWaitsLongForEachSecondButLosesLittleOfItsTime(t *testing.T) {
	var s Steal
	s.next(procfs.CPUStat{User: 100, Idle: 100, Steal: 100})
	if ratio, share := s.next(procfs.CPUStat{User: 101, SoftIRQ: 1, Idle: 105, Steal: 103}); ratio != 1.5 || share != 0.3 {
		t.Errorf("got %v and %v", ratio, share)
	}
}
