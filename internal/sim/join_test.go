package sim

import (
	"fmt"
	"testing"
	"time"
)

// joins runs a script for a viewer who joins at each tenth of a group.
func joins(t *testing.T, script string, from time.Duration) {
	t.Helper()
	for at := from; at < from+2*time.Second; at += 190 * time.Millisecond {
		pass(t, fmt.Sprintf("links delay 20ms edge-left-a edge-right-b left-right a-b:5\n%s\n%v watch edge", script, at))
	}
}

func TestAJoinerStartsOnTheCheaperSourceHoweverItBatches(t *testing.T) {
	for _, declares := range []string{"", "declares"} {
		for _, batch := range []int{1, 5, 20} {
			for _, skew := range [][2]string{{"0s", "0s"}, {"0s", "450ms"}, {"450ms", "0s"}} {
				t.Run(fmt.Sprint(declares, batch, skew), func(t *testing.T) {
					t.Parallel()
					joins(t, fmt.Sprintf("groups 2s 20\nsource main a skew %s batch %d %s\nsource spare b cost 9 skew %s batch %[2]d %[3]s\nexpect edge main",
						skew[0], batch, declares, skew[1]), 10*time.Second)
				})
			}
		}
	}
}

func TestAJoinerPassesOverACheaperSourceThatIsBehind(t *testing.T) {
	for _, declares := range []string{"", "declares"} {
		joins(t, fmt.Sprintf("source main a skew 700ms %s\nsource spare b cost 9 %[1]s\n1s watch left\nexpect edge spare", declares), 10*time.Second)
	}
}

// The judge holds a viewer to the earlier source's time for as long as its relay has known that source.
func TestSkewIsRememberedAfterTheEarlierSourceFails(t *testing.T) {
	for _, fault := range []string{"kill main", "exit main", "stall main", "lag main 3s", "poweroff a"} {
		for _, declares := range []string{"", "declares"} {
			t.Run(fault+declares, func(t *testing.T) {
				t.Parallel()
				joins(t, fmt.Sprintf("source main a %s\nsource spare b cost 9 skew 500ms %[1]s\n10s %s", declares, fault), 60*time.Second)
			})
		}
	}
}

func TestAgeIncludesTheTimeThatTheFirstFrameCovers(t *testing.T) {
	for _, declares := range []string{"", "declares"} {
		joins(t, fmt.Sprintf("groups 2s 2\nsource main a %s\nsource spare b cost 9 skew 450ms %[1]s", declares), 20*time.Second)
	}
}
