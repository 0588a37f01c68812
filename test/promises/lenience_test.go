package promises

import (
	"slices"
	"testing"
)

func isBreached(r *Record) bool {
	return slices.ContainsFunc(Judge(r), func(f Finding) bool { return f.Promise != "target" && !f.Void })
}

func TestTheJudgeHoldsEveryFailoverToThreeSeconds(t *testing.T) {
	const ms, fault = sec / 1000, 10*sec + sec/100
	for name, c := range map[string]struct {
		budget, lag, secondFault Time
	}{
		"a plain failover":               {budget: 4 * sec, lag: 450 * ms},
		"a short budget":                 {budget: 3 * sec, lag: 450 * ms},
		"a standby that lags":            {budget: 4 * sec, lag: 520 * ms},
		"a second fault changes nothing": {budget: 4 * sec, secondFault: 500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			var worst Time
			for skip := range 2 {
				for late := 15 * ms; late < 2*sec; late += 20 * ms {
					r, w := healthy()
					w.Budget, r.Faults, r.Lives[0].To = c.budget, []Fault{{At: fault, Struck: []string{"main"}}}, fault
					if c.secondFault > 0 {
						r.Faults = append(r.Faults, Fault{At: fault + c.secondFault, Struck: []string{"main"}})
					}
					sent := slices.Clone(r.Lives[1].Sent["video"])
					for i := range sent {
						if sent[i].To += c.lag; i >= 5 {
							w.Events[i].Life, w.Events[i].At = 1, sent[i].To+50*ms
						}
					}
					r.Lives[0].Sent, r.Lives[1].Sent = map[string][]Sent{"video": r.Lives[0].Sent["video"][:5]}, map[string][]Sent{"video": sent}
					w.Events = slices.Delete(w.Events, 5, 5+skip)
					if w.Events[5].At = sent[5+skip].To + late; !isBreached(r) {
						worst = max(worst, w.Events[5].At-fault)
					}
				}
			}
			if worst > resume {
				t.Errorf("the judge accepts %v", worst)
			}
		})
	}
}

func TestAShortHiccupDoesNotExcuseTwoSkippedGroups(t *testing.T) {
	r, w := healthy()
	w.Events = slices.Delete(w.Events, 5, 7)
	if r.Hiccups = []Span{{12900 * sec / 1000, 13020 * sec / 1000}}; !isBreached(r) {
		t.Error("a hiccup of 120 ms voids a gap of 4 s")
	}
}

func TestManyShortHiccupsDoNotExcuseALongDelay(t *testing.T) {
	r, w := healthy()
	w.Events[5].At = 12*sec + margin + sec*9/10
	for i := range Time(5) {
		r.Hiccups = append(r.Hiccups, Span{11*sec + i*sec/5, 11*sec + i*sec/5 + sec/20})
	}
	if !isBreached(r) {
		t.Error("five hiccups of 50 ms void a delay of 0.9 s")
	}
}

func TestAHiccupExcusesTwiceItsLength(t *testing.T) {
	for over, want := range map[Time]bool{sec * 39 / 100: false, sec * 41 / 100: true} {
		r, w := healthy()
		w.Events[5].At = 12*sec + margin + over
		r.Hiccups = slices.Repeat([]Span{{12 * sec, 12*sec + sec/5}}, 3) // as three readers saw it
		if isBreached(r) != want {
			t.Errorf("%v late after a hiccup of 200 ms: %v", over, Judge(r))
		}
	}
}

func TestOnlyASecondFaultInAGroupsWayMakesALateResumptionAKnownBug(t *testing.T) {
	for struck, known := range map[string]bool{"main": false, "edge-backup": true} {
		r, w := healthy()
		r.Faults = []Fault{{At: 10*sec + sec/10, Struck: []string{"main"}}, {At: 11 * sec, Struck: []string{struck}}}
		r.Lives[0].Sent = map[string][]Sent{"video": r.Lives[0].Sent["video"][:5]}
		for i := 5; i < len(w.Events); i++ {
			w.Events[i].Life = 1
		}
		w.Events[5].At = 13*sec + sec/2
		if found := Judge(r); !slices.ContainsFunc(found, func(f Finding) bool { return f.Promise == "P2" && f.Known == known }) {
			t.Errorf("with a second fault of %s: %v", struck, found)
		}
	}
}
