package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A publisher whose relay drains sends to its next one too, and leaves the first 6 s later, wherever in a group that falls.
func TestAnEdgeFollowsAPublisherFromADrainingIngressAtABoundary(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 3 * time.Second} {
		for phase := time.Duration(0); phase < period; phase += 300 * time.Millisecond {
			t.Run(fmt.Sprint(period, " ", phase), func(t *testing.T) {
				p := programme{declared: media.Declaration{Period: period, Whole: true}, period: period}
				m := pair(t)
				old := m.airVideo("in1", "main", 0, p)
				viewer := m.view("video", media.DefaultBudget)
				m.run(20*time.Second + phase)
				m.at("in1").Routes.SetDraining(m.now)
				m.run(100 * time.Millisecond)
				p.resends, p.sent = true, stepAt(0, 30*time.Millisecond)
				m.airVideo("in2", "main", 0, p)
				m.run(6 * time.Second)
				old.leave(false)
				m.run(10 * time.Second)
				if switches := m.at("edge").switches; len(switches) != 1 || switches[0].Cause != "reroute" || switches[0].Hit > 50*time.Millisecond {
					t.Errorf("the switches are %+v", switches)
				}
				viewer.wantUnbroken(t, 0)
			})
		}
	}
}

// A trial would carry two copies, which a narrow link has no room for, and the drain ends whether or not one passes.
func TestAnEdgeLeavesADrainingIngressForTheStandbyWithNoTrial(t *testing.T) {
	for phase := time.Duration(0); phase < 2*time.Second; phase += 300 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{declared: byLibrary})
			m.airVideo("in2", "backup", 100, programme{declared: byLibrary, sent: stepAt(0, phase/4)})
			viewer := m.view("video", media.DefaultBudget)
			m.run(20*time.Second + phase)
			m.at("in1").Routes.SetDraining(m.now)
			m.run(5600 * time.Millisecond) // to the next boundary after a second, and one group
			viewer.wantUnbroken(t, 0)
			if switches := m.at("edge").switches; len(switches) != 1 || switches[0].Hit > phase/4+50*time.Millisecond {
				t.Errorf("the switches are %+v", switches)
			}
		})
	}
}

// A skew of several short groups is still only skew.
func TestAnEdgeLeavesADrainingIngressForAStandbyThatIsSeveralShortGroupsBehind(t *testing.T) {
	for _, period := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 240 * time.Millisecond, 400 * time.Millisecond} {
		for _, skew := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 450 * time.Millisecond} {
			for name, d := range map[string]media.Declaration{"library": {Period: period, Whole: true}, "undeclared": {}} {
				t.Run(fmt.Sprint(period, " ", skew, " ", name), func(t *testing.T) {
					p := programme{declared: d, period: period, gap: 20 * time.Millisecond}
					m := pair(t)
					m.airVideo("in1", "main", 0, p)
					p.sent = stepAt(0, skew)
					m.airVideo("in2", "backup", 100, p)
					viewer := m.view("video", media.DefaultBudget)
					m.run(20 * time.Second)
					m.at("in1").Routes.SetDraining(m.now)
					m.run(5500 * time.Millisecond) // a second, and a trial
					viewer.wantUnbroken(t, 0)
					if switches := m.at("edge").switches; len(switches) != 1 || switches[0].Cause != "failback" || switches[0].Hit > skew+50*time.Millisecond {
						t.Errorf("the switches are %+v", switches)
					}
				})
			}
		}
	}
}

// At its next ingress the source stops for 0.9 s in every 3 s. Each return to it must wait twice as long as the last.
func TestAnEdgeDoesNotKeepLeavingADrainingIngressForOneThatHasFailedIt(t *testing.T) {
	const every, stops = 3 * time.Second, 900 * time.Millisecond
	for _, period := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		for phase := time.Duration(0); phase < every; phase += 500 * time.Millisecond {
			t.Run(fmt.Sprint(period, " ", phase), func(t *testing.T) {
				p := programme{declared: media.Declaration{Period: period, Whole: true}, period: period, gap: 20 * time.Millisecond}
				m := pair(t)
				m.airVideo("in1", "main", 0, p)
				viewer := m.view("video", media.DefaultBudget)
				m.run(20 * time.Second)
				m.at("in1").Routes.SetDraining(m.now)
				p.sent = func(at time.Duration) time.Duration { return at + max(stops-(at+phase)%every, 0) }
				m.airVideo("in2", "main", 0, p)
				m.run(18 * time.Second)
				viewer.wantUnbroken(t, 0)
				if switches := m.at("edge").switches; len(switches) > 4 {
					t.Errorf("there were %d switches", len(switches))
				}
			})
		}
	}
}
