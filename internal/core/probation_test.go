package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// slipsAndCatchesUp has a source fall 10 s behind at 41 s, keep pace until it is the live edge, and send its backlog from 91 s on, so many times faster than real time.
func slipsAndCatchesUp(speed time.Duration) func(time.Duration) time.Duration {
	const slips, late, bursts = 41 * time.Second, 10 * time.Second, 91 * time.Second
	return func(made time.Duration) time.Duration {
		return max(made, min(stepAt(slips, late)(made), bursts+max(made+late-bursts, 0)/speed))
	}
}

func TestTheBacklogOfASourceThatWasCalledLiveAgainIsNotReplayed(t *testing.T) {
	for name, p := range map[string]programme{
		"library": {declared: byLibrary}, "early library": {declared: byLibrary},
		"URL": {declared: media.Declaration{Period: 2 * time.Second}}, "media time": {captured: true}, "no clock": {},
	} {
		for _, period := range []time.Duration{40 * time.Millisecond, 2 * time.Second} {
			for _, speed := range []time.Duration{2, 100} {
				t.Run(fmt.Sprintf("%s/groups of %v/%d times", name, period, speed), func(t *testing.T) {
					if name == "no clock" {
						knownbug.Always(t, `came at the age of`)
					}
					m, p := pair(t), p
					if p.period, p.sent = period, slipsAndCatchesUp(speed); p.declared.Period > 0 {
						p.declared.Period = period
					}
					if name == "early library" { // it never takes a pardon back
						p.born = func(n int) time.Duration {
							if made := time.Duration(n) * period; made < 62*time.Second {
								return made
							}
							return m.clock()
						}
					}
					m.airVideo("in1", "main", 0, p)
					s := m.view("video", media.DefaultBudget)
					if m.run(90*time.Second - m.clock()); m.clock()-s.times[len(s.times)-1] > period {
						t.Fatal("the source has not become the live edge")
					}
					m.run(30 * time.Second)
					for i, g := range s.groups {
						// Nothing shows the backlog until it has gained more than jitter explains.
						began := time.Duration(g.Seq-1000) * period
						if age := s.times[i] - began; began > 81800*time.Millisecond && age > media.DefaultBudget {
							t.Fatalf("group %d came at the age of %v", g.Seq, age)
						}
					}
					if m.clock()-s.times[len(s.times)-1] > period {
						t.Errorf("playback has not returned; signals: %v", s.signals)
					}
				})
			}
		}
	}
}
