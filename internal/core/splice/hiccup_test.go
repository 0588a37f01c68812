package splice_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim"
)

const ms = time.Millisecond

// diamond has two ways from each source to the edge, of 80 ms round trip. The
// standby is ahead, so its copy of a group is always the first to be whole.
func diamond(expect string, faults ...string) string {
	if expect != "" {
		expect = "expect: " + expect
	}
	return fmt.Sprintf(`
mesh:
  links:
    - {between: [edge, left, a], rtt: 40ms}
    - {between: [edge, right, b], rtt: 40ms}
    - {between: [left, b], cost: 3, rtt: 40ms}
    - {between: [right, a], cost: 3, rtt: 40ms}
channels:
  - {path: news/one, sources: [{name: main, at: [a], skew: 400ms, guessed: true}, {name: spare, at: [b], cost: 10, guessed: true}]}
viewers: [{at: [edge], join: 1s, %s}]
faults: [%s]`, expect, strings.Join(faults, ", "))
}

func fault(at time.Duration, keys ...any) string {
	return fmt.Sprintf("{at: %v, %s}", at, fmt.Sprint(keys...))
}

// The starts of faults.
const (
	delayPath = "do: slow, links: [[left, a]], for: 40ms, by: "
	stallMain = "do: stall, sources: {name: main}, for: "
)

// lastFrame is when main finishes its n'th group.
func lastFrame(n int) time.Duration { return time.Duration(n)*2*time.Second + 367*ms }

func run(t *testing.T, text string) sim.Result {
	t.Helper()
	r, err := sim.Run("", text, nil)
	if err != nil {
		t.Fatal(err)
	}
	if r.Breach != nil {
		t.Fatalf("%v:\n%s", r.Breach, text)
	}
	return r
}

func TestAPathThatHiccupsKeepsItsSource(t *testing.T) {
	for _, length := range []time.Duration{200 * ms, 400 * ms, 600 * ms} {
		for _, early := range []time.Duration{20 * ms, 100 * ms, 300 * ms, 1000 * ms} {
			// What is sent in 40 ms is lost, and holds up all that follows it.
			r := run(t, diamond("main", fault(lastFrame(8)-early, delayPath, length)))
			if r.Lateness() > 290*ms {
				t.Errorf("a hiccup of %v, %v before the group's end, made it %v late", length, early, r.Lateness())
			}
		}
	}
}

func TestOneLostPacketChangesNoPath(t *testing.T) {
	var trace strings.Builder
	if _, err := sim.Run("", diamond("", fault(lastFrame(8)-20*ms, delayPath, 300*ms)), &trace); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(trace.String(), " at group ") {
		t.Error("a switch was reported")
	}
}

// hiccups has main stall for 350 ms at the end of a group, so many times, 30 s apart.
func hiccups(count int) string {
	return fault(lastFrame(8)-20*ms, stallMain, "350ms, every: 30s, until: ", lastFrame(8+15*(count-1))-20*ms)
}

func TestASourceThatHiccupsIsLeftOnlyOnce(t *testing.T) {
	run(t, diamond("main spare main", hiccups(6)))
}

func TestAFalseAlarmIsSeenByAnotherPath(t *testing.T) {
	// The path that was left drops out of the plan before its source is on time again.
	run(t, diamond("main spare main", hiccups(3), fault(lastFrame(8)+300*ms, "do: kill, relays: [left], for: 5s")))
}

func TestARealFailureIsStillMetAfterAFalseAlarm(t *testing.T) {
	r := run(t, diamond("main spare main spare main", hiccups(1), fault(lastFrame(30)-20*ms, stallMain, "5s")))
	if r.Lateness() > 600*ms {
		t.Errorf("a group was %v late", r.Lateness())
	}
}

func TestASlowSourceIsLeftBeforeItsGroupIsDue(t *testing.T) {
	// It slows down in one group, which it finishes nearly in time. The next is the standby's.
	r := run(t, diamond("main spare main", fault(lastFrame(8)-100*ms, "do: slow, sources: {name: main}, for: 8s")))
	if r.Lateness() > 200*ms {
		t.Errorf("a group was %v late", r.Lateness())
	}
}
