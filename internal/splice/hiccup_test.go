package splice_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/sim"
)

const ms = time.Millisecond

// diamond has two ways from each source to the edge, of 80 ms round trip. The
// standby is ahead, so its copy of a group is always the first to be whole.
const diamond = `links delay 20ms edge-left-a edge-right-b left-b:3 right-a:3
	groups 2s 60
	source main a skew 400ms
	source spare b cost 10
	1s watch edge
`

// lastFrame is when main finishes its n'th group.
func lastFrame(n int) time.Duration { return time.Duration(n)*2*time.Second + 367*ms }

func run(t *testing.T, script string) sim.Result {
	t.Helper()
	r, err := sim.Run(script, nil)
	if err != nil {
		t.Fatal(err)
	}
	if r.Breach != nil {
		t.Fatalf("%v:\n%s", r.Breach, script)
	}
	return r
}

func TestAPathThatHiccupsKeepsItsSource(t *testing.T) {
	for _, length := range []time.Duration{200 * ms, 400 * ms, 600 * ms} {
		for _, early := range []time.Duration{20 * ms, 100 * ms, 300 * ms, 1000 * ms} {
			// What is sent in 40 ms is lost, and holds up all that follows it.
			r := run(t, fmt.Sprint(diamond, lastFrame(8)-early, " delay left a ", length, " for 40ms\nexpect edge main"))
			if r.Lateness > 290*ms {
				t.Errorf("a hiccup of %v, %v before the group's end, made it %v late", length, early, r.Lateness)
			}
		}
	}
}

func TestOneLostPacketChangesNoPath(t *testing.T) {
	var trace strings.Builder
	if _, err := sim.Run(fmt.Sprint(diamond, lastFrame(8)-20*ms, " delay left a 300ms for 40ms"), &trace); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(trace.String(), " at group ") {
		t.Error("a switch was reported")
	}
}

// hiccups has main stall for 350 ms at the end of a group, so many times, 30 s apart.
func hiccups(count int) string {
	var script strings.Builder
	for i := range count {
		fmt.Fprintln(&script, lastFrame(8+15*i)-20*ms, "stall main for 350ms")
	}
	return diamond + script.String()
}

func TestASourceThatHiccupsIsLeftOnlyOnce(t *testing.T) {
	run(t, hiccups(6)+"expect edge main spare main")
}

func TestAFalseAlarmIsSeenByAnotherPath(t *testing.T) {
	// The path that was left drops out of the plan before its source is on time again.
	run(t, fmt.Sprint(hiccups(3), lastFrame(8)+300*ms, " crash left for 5s\nexpect edge main spare main"))
}

func TestARealFailureIsStillMetAfterAFalseAlarm(t *testing.T) {
	r := run(t, fmt.Sprint(hiccups(1), lastFrame(30)-20*ms, " stall main for 5s\nexpect edge main spare main spare main"))
	if r.Lateness > 600*ms {
		t.Errorf("a group was %v late", r.Lateness)
	}
}

func TestASlowSourceIsLeftBeforeItsGroupIsDue(t *testing.T) {
	// It slows down in one group, which it finishes nearly in time. The next is the standby's.
	r := run(t, fmt.Sprint(diamond, lastFrame(8)-100*ms, " halve main for 8s\nexpect edge main spare main"))
	if r.Lateness > 200*ms {
		t.Errorf("a group was %v late", r.Lateness)
	}
}
