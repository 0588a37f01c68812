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
