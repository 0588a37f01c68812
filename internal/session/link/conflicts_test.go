package link

import (
	"fmt"
	"testing"
	"time"
)

func TestARelayThatIsRefusedForItsNameIsAConflictUntilItStops(t *testing.T) {
	for _, name := range []string{"a", "z"} { // either end may be the one that decides
		simulate(t, func(t *testing.T, n *network) {
			hub := n.start("m", "m:1")
			n.start(name, "x:1", Peer{Addr: "m:1"})
			time.Sleep(time.Second)
			twin := n.start(name, "y:1", Peer{Addr: "m:1"})
			for range 12 {
				time.Sleep(5 * time.Second)
				if got := fmt.Sprint(hub.Conflicts(), twin.Conflicts()); got != fmt.Sprintf("[%s] [%[1]s]", name) {
					t.Fatalf("the neighbour and the second %s report %s", name, got)
				}
			}
			twin.Close()
			if time.Sleep(conflictFor + time.Second); len(hub.Conflicts()) > 0 {
				t.Errorf("afterwards: %v", hub.Conflicts())
			}
		})
	}
}

// Nothing tells the second that the first has gone, and viewers behind them have 3 s for a group of 2 s.
func TestARelayThatWasRefusedForItsNameLinksSoonAfterTheOtherGoes(t *testing.T) {
	for phase := time.Duration(0); phase < 2*time.Second; phase += 200 * time.Millisecond {
		simulate(t, func(_ *testing.T, n *network) {
			n.start("m", "m:1")
			first := n.start("a", "x:1", Peer{Addr: "m:1"})
			time.Sleep(time.Second)
			twin := n.start("a", "y:1", Peer{Addr: "m:1"})
			time.Sleep(2*briefOutage + phase)
			first.Close()
			time.Sleep(time.Second)
			twin.expect("up m 0")
		})
	}
}
