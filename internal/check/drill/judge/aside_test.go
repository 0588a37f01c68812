package judge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

func stall(at, length time.Duration) []record.Period {
	return []record.Period{{From: at, To: at + length}}
}

func TestOnlyWhatALateLoadExplainsIsSetAside(t *testing.T) {
	oscillate := func(r *run) { r.Events[r.index(10)].Source, r.Events[r.index(12)].Source = 1, 1 }
	swapOnWire := func(r *run, over plan.Transport, second int32) {
		r.Viewer.Transport = over
		for i, group := range []int32{5, second} {
			at := 12*time.Second + time.Duration(i)*52*ms
			r.Events = append(r.Events, record.Event{Kind: record.Finished, At: at, Seq: uint64(plan.FirstSeq + group), Group: group})
		}
	}
	for _, c := range []struct {
		name            string
		plant           func(*run)
		breached, aside string
	}{
		{"a skip while the viewer ran late", func(r *run) { r.drop(7, 7); r.viewerLate = stall(16*time.Second, time.Second) }, "", "P2"},
		{"a skip while its source ran late", func(r *run) { r.drop(7, 7); r.sourceLate = stall(16*time.Second, time.Second) }, "", "P2"},
		{"skips that a short stall can't explain", func(r *run) { r.drop(7, 8); r.viewerLate = stall(17500*ms, 250*ms) }, "P2", ""},
		{"a skip before that", func(r *run) { r.drop(6, 6); r.viewerLate = stall(16100*ms, time.Second) }, "P2", ""},
		{"a skip after that", func(r *run) { r.drop(8, 9); r.viewerLate = stall(18*time.Second, time.Second) }, "P2", "P2"},
		{"P1 is never excused", func(r *run) { r.deliver(5, 0, 12500*ms); r.viewerLate = stall(12*time.Second, time.Second) }, "P1", ""},
		{"nor is the order on TLS", func(r *run) { swapOnWire(r, plan.TLS, 4); r.viewerLate = stall(11*time.Second, time.Second) }, "P1", ""},
		{"the order on QUIC is not known in a stall", func(r *run) { swapOnWire(r, plan.QUIC, 4); r.viewerLate = stall(11*time.Second, time.Second) }, "", "P1"},
		{"but it is otherwise", func(r *run) { swapOnWire(r, plan.QUIC, 4); r.viewerLate = stall(8*time.Second, time.Second) }, "P1", ""},
		{"and a duplicate is one", func(r *run) { swapOnWire(r, plan.QUIC, 5); r.viewerLate = stall(11*time.Second, time.Second) }, "P1", ""},
		{"a false end is not excused", func(r *run) { r.add(record.Ended, 13*time.Second); r.viewerLate = stall(12*time.Second, time.Second) }, "P4", ""},
		{"an age that the process's lag explains", func(r *run) {
			r.deliver(0, 0, 4505*ms)
			r.Events[len(r.Events)-1].LagMS = 600
		}, "", "P3"},
		{"an age far beyond it", func(r *run) {
			r.deliver(10, 0, 40*time.Second)
			r.Events = append(r.Events[:r.index(10)], r.Events[len(r.Events)-1])
			r.To, r.viewerLate = 40*time.Second, stall(39*time.Second, 300*ms)
		}, "P2 P3 P4", ""},
		{"switches from a late source", func(r *run) { oscillate(r); r.sourceLate = stall(21*time.Second, 300*ms) }, "", "P5"},
		{"a late viewer switches no source", func(r *run) { oscillate(r); r.viewerLate = stall(21*time.Second, 300*ms) }, "P5", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := perfect(t, "")
			c.plant(r)
			report := r.verdict()
			var aside []string
			for _, p := range report.Promises {
				if len(p.Aside) > 0 {
					aside = append(aside, p.Name)
				}
			}
			if breached(report) != c.breached || strings.Join(aside, " ") != c.aside || strings.Contains(report.String(), "set aside:") != (c.aside != "") {
				t.Errorf("want %q breached and %q set aside:\n%v", c.breached, c.aside, report)
			}
			want := judge.Failed
			if c.breached == "" {
				want = judge.Inconclusive
			}
			if report.Outcome != want {
				t.Errorf("the outcome is %q, want %q", report.Outcome, want)
			}
		})
	}
}

func TestFreezeIsSetAsideOnlyIfTheStallCoversIt(t *testing.T) {
	for late, froze := range map[time.Duration]int{1400 * ms: 0, 1600 * ms: 1} {
		r := perfect(t, "")
		r.Events[r.index(10)].At += late
		r.viewerLate = stall(22*time.Second, 250*ms)
		if report := r.verdict(); report.Froze != froze || report.Aside.Froze != 1-froze || report.Outcome == judge.Held {
			t.Errorf("for a group %v late, want %d frozen:\n%v", late, froze, report)
		}
	}
}

func TestRunIsVoidIfTooMuchIsSetAside(t *testing.T) {
	// A stall of 250 ms spoils 1.5 s, which is 2.7% of this viewer's time. The end of the drill cuts that short.
	for name, c := range map[string]struct {
		faults string
		late   []record.Period
		void   string
	}{
		"a little":      {killA, stall(59*time.Second, 250*ms), ""},
		"over the time": {killA, stall(40*time.Second, 250*ms), "2.7% of the viewers' time"},
		"a fault":       {"  - {do: kill, sources: {}, at: 55s}\n", stall(59*time.Second, 250*ms), "1 of the 1 hits"},
	} {
		r := perfect(t, c.faults)
		r.deliver(29, 1, 59990*ms)
		r.viewerLate = c.late
		report := r.verdict()
		if void := strings.Join(report.Void, "; "); !strings.Contains(void, c.void) || c.void == "" && void != "" || report.Aside.ViewerTime == 0 {
			t.Errorf("%s: want void for %q:\n%v", name, c.void, report)
		}
	}
}

func TestRefusalsAreBreachesUnlessDeclared(t *testing.T) {
	waits := func(r *run) {
		r.drop(0, 9)
		r.add(record.Refused, 4600*ms)
		r.add(record.Unavailable, 12500*ms)
		r.add(record.Asked, 21*time.Second)
	}
	for _, c := range []struct {
		name     string
		declared bool
		plant    func(*run)
		want     string
		refused  int
	}{
		{"undeclared", false, waits, "P4", 1},
		{"declared", true, waits, "", 1},
		{"taken in elsewhere at once", false, func(r *run) { r.add(record.Refused, 4505*ms) }, "", 0},
		{"left without a signal", true, func(r *run) { r.drop(0, 30); r.add(record.Refused, 4600*ms) }, "P4", 1},
		{"a skip after getting in", true, func(r *run) { waits(r); r.drop(15, 15) }, "P2", 1},
		{"one who was watching", true, func(r *run) { r.add(record.Refused, 21*time.Second); r.drop(10, 11) }, "P2", 0},
		{"one who changed channel", true, func(r *run) { waits(r); r.Newcomer = false }, "P2 P4", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := perfect(t, "")
			r.plan.OverCapacity = c.declared
			c.plant(r)
			if report := r.verdict(); breached(report) != c.want || report.Refused != c.refused || report.Refusals != 1 {
				t.Errorf("want %q breached, 1 refusal and %d refused:\n%v", c.want, c.refused, report)
			}
		})
	}
}

func TestANewcomerWhoAsksARelayThatHasStoppedHasNotGotIn(t *testing.T) {
	for faults, owed := range map[string]bool{"": true, "  - {do: pause, relays: [edge], at: 20500ms}\n": false} {
		r := perfect(t, faults)
		r.plan.OverCapacity = true
		r.drop(0, 30)
		r.add(record.Refused, 4600*ms)
		r.add(record.Unavailable, 12500*ms)
		r.add(record.Asked, 21*time.Second)
		if report := r.verdict(); (breached(report) != "") != owed {
			t.Errorf("want a breach %v:\n%v", owed, report)
		}
	}
}

func TestTimelineShowsWhenAndWhere(t *testing.T) {
	r := perfect(t, "  - {name: crash, do: kill, relays: [edge], at: 20500ms}\n")
	for i := r.index(10); i < len(r.Events); i++ {
		r.Events[i].Relay = spare
	}
	r.drop(10, 10)
	r.Events[r.index(20)].At += 1200 * ms
	report := r.verdict()
	for i, want := range map[int]record.Tally{
		1:  {},
		9:  {Joined: 1, Playing: 1, Delivered: 1},
		11: {Joined: 1, Trouble: record.Trouble{Skipped: 1}},
		12: {Joined: 1, Playing: 1, Delivered: 1, Trouble: record.Trouble{Moves: 1}},
		21: {Joined: 1, Playing: 1, Delivered: 1, Trouble: record.Trouble{Froze: 1}},
	} {
		if got := report.Timeline[i].Tally; got != want {
			t.Errorf("step %d is %+v, want %+v", i, got, want)
		}
		if harm := report.Timeline[i].Harm; (len(harm.Story) > 0) != (want.Skipped+want.Froze > 0) {
			t.Errorf("step %d has %+v, and its example is %+v", i, want.Trouble, harm)
		}
	}
	if report.Timeline[10].Faults[0] != "crash" || report.Timeline[21].LatenessP99 < 900 ||
		report.Spots["edge"].Trouble != (record.Trouble{Skipped: 1, Moves: 1}) || report.Spots["spare"].Trouble != (record.Trouble{Froze: 1}) {
		t.Errorf("want the crash at 20 s, a skip and a move at edge, and a freeze at spare:\n%v", report)
	}
}
