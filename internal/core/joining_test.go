package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Group 22 begins at 44 s, and the standby's first is the one after it.
func TestAStandbyThatJoinsHoldsUpNoGroupThatASceneCutShortens(t *testing.T) {
	for _, frames := range []int{17, 30} {
		for _, unstamped := range []bool{false, true} {
			for _, wasThere := range []bool{false, true} {
				for into := 80 * time.Millisecond; into < time.Duration(frames)*fullRate; into += 200 * time.Millisecond {
					t.Run(fmt.Sprint(frames, " unstamped ", unstamped, " restarts ", wasThere, " at ", into), func(t *testing.T) {
						p := cutBy(func(n int) int { return map[bool]int{false: 50, true: frames}[n == 22] })
						p.unstamped = unstamped
						late := p
						late.sent = stepAt(0, 200*time.Millisecond)
						m := pair(t)
						m.airVideo("in1", "main", 0, p)
						viewer := m.view("video", media.DefaultBudget)
						if wasThere {
							before := m.airVideo("in2", "backup", 100, late)
							m.run(41*time.Second - m.clock())
							before.leave(false)
						}
						m.run(44*time.Second + into - m.clock())
						late.frames = func(n int) int { return map[bool]int{false: 0, true: 50}[n > 22] }
						m.airVideo("in2", "backup", 100, late)
						m.run(10 * time.Second)
						viewer.wantUnbroken(t, 0)
						for i, g := range viewer.groups[1:] {
							if late := viewer.times[i+1] - p.begins(int(g.Seq-1000)+1); late > 800*time.Millisecond {
								t.Errorf("group %d came %v after its end", g.Seq, late)
							}
						}
					})
				}
			}
		}
	}
}

// Such a viewer gets whichever source is first with a group, which may be the standby.
func TestAViewerThatJoinsAPairInItsFirstSecondsPlaysOnAndComesToTheMainSource(t *testing.T) {
	const ms = time.Millisecond
	for name, d := range declarations {
		for _, lags := range []time.Duration{-150 * ms, 0, 150 * ms} {
			for joins := time.Duration(0); joins <= 6*time.Second; joins += 750 * ms {
				for _, dies := range []string{"neither", "main", "backup"} {
					t.Run(fmt.Sprintf("%s/main lags by %v/joins at %v/%s dies", name, lags, joins, dies), func(t *testing.T) {
						m := pair(t)
						sources := map[string]*encoder{
							"main":   m.airVideo("in1", "main", 0, programme{declared: d, sent: stepAt(0, max(lags, 0))}),
							"backup": m.airVideo("in2", "backup", 100, programme{declared: d, sent: stepAt(0, max(-lags, 0))}),
						}
						m.run(joins)
						viewer := m.view("video", media.DefaultBudget)
						if m.run(5 * time.Second); len(viewer.groups) == 0 {
							t.Fatalf("no group came; signals: %v", viewer.signals)
						}
						if e := sources[dies]; e != nil {
							e.leave(false)
						}
						m.run(12 * time.Second)
						viewer.wantUnbroken(t, 0)
						if gap := viewer.longestGap(); gap > 3*time.Second {
							t.Errorf("no group came for %v", gap)
						}
						if last := viewer.groups[len(viewer.groups)-1].Source; (last == "main") == (dies == "main") {
							t.Errorf("it plays %s", last)
						}
					})
				}
			}
		}
	}
}
