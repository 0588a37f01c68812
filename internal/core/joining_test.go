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
