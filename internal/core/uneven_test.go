package core_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const unevenSkew = 450 * time.Millisecond

// cutBy returns an undeclared programme whose n-th group, counted from 0 s, has so many frames.
func cutBy(frames func(n int) int) programme {
	starts := []time.Duration{0}
	for n := range 400 {
		starts = append(starts, starts[n]+time.Duration(frames(n))*fullRate)
	}
	return programme{frames: frames, begins: func(n int) time.Duration { return starts[n] }}
}

// sceneCuts has groups of 0.5 to 2 s.
func sceneCuts(seed uint64) programme {
	return cutBy(func(n int) int { return 13 + rand.New(rand.NewPCG(seed, uint64(n))).IntN(38) })
}

// loseTheEarlier airs a programme twice, and kills the earlier source at a time on the mesh's clock.
func loseTheEarlier(t *testing.T, p programme, at time.Duration) *screen {
	m := pair(t)
	main := m.airVideo("in1", "main", 0, p)
	p.sent = stepAt(0, unevenSkew)
	m.airVideo("in2", "backup", 100, p)
	viewer := m.view("video", media.DefaultBudget)
	m.run(at - m.clock())
	main.leave(false)
	m.run(50 * time.Second)
	if n := len(viewer.times); n == 0 || m.clock()-viewer.times[n-1] > 3*time.Second {
		t.Fatalf("groups came at %v, and no more", viewer.times)
	}
	return viewer
}

func TestAStandbyWhoseGroupsGetLongerPlaysOn(t *testing.T) {
	for _, frames := range [][2]int{{25, 50}, {12, 50}, {50, 62}} {
		for _, unstamped := range []bool{false, true} {
			t.Run(fmt.Sprint(frames, " unstamped ", unstamped), func(t *testing.T) {
				p := cutBy(func(n int) int {
					return map[bool]int{false: frames[0], true: frames[1]}[time.Duration(n*frames[0])*fullRate >= 50*time.Second]
				})
				p.unstamped = unstamped
				loseTheEarlier(t, p, 49*time.Second).wantUnbroken(t, 1)
			})
		}
	}
}

func TestASourceWhoseGroupsChangeLengthAfterAMovePlaysOn(t *testing.T) {
	for _, frames := range [][2]int{{50, 25}, {50, 12}, {25, 50}} {
		for _, after := range []time.Duration{2 * time.Second, 6 * time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(frames, " after ", after), func(t *testing.T) {
				p := cutBy(func(n int) int {
					return map[bool]int{false: frames[0], true: frames[1]}[time.Duration(n*frames[0])*fullRate >= 40*time.Second+after]
				})
				m := pair(t)
				first := m.airVideo("in1", "main", 0, p)
				viewer := m.view("video", media.DefaultBudget)
				m.run(17900 * time.Millisecond)
				first.leave(false)
				m.airVideo("in2", "main", 0, p)
				m.run(40 * time.Second)
				viewer.wantUnbroken(t, 3) // the one that was open, and the first two that seem to have been cut short
			})
		}
	}
}

func TestUnevenGroupsKeepTheirAgeWhenTheEarlierSourceDies(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := sceneCuts(seed)
			viewer := loseTheEarlier(t, p, 32*time.Second+time.Duration(seed%12)*2*time.Second)
			for i, g := range viewer.groups {
				if late := g.Born.Add(-g.Doubt).Sub(viewer.m.start) - p.begins(int(g.Seq-1000)); late > 50*time.Millisecond {
					t.Errorf("the group that came at %v may count as %v younger than it is", viewer.times[i], late)
				}
			}
			viewer.wantUnbroken(t, 1)
		})
	}
}

func TestALateStandbyCostsNoGroupThatASceneCutShortens(t *testing.T) {
	for _, frames := range []int{10, 22, 37} {
		for _, unstamped := range []bool{false, true} {
			t.Run(fmt.Sprint(frames, " unstamped ", unstamped), func(t *testing.T) {
				p := cutBy(func(n int) int { return map[bool]int{false: 50, true: frames}[n >= 22 && n%4 == 2] })
				p.unstamped = unstamped
				m := pair(t)
				m.airVideo("in1", "main", 0, p)
				p.sent = stepAt(38*time.Second, 3*time.Second)
				m.airVideo("in2", "backup", 100, p)
				viewer := m.view("video", media.DefaultBudget)
				m.run(34 * time.Second)
				viewer.wantUnbroken(t, 0)
				for i, g := range viewer.groups {
					if late := viewer.times[i] - p.begins(int(g.Seq-1000)+1); late > 800*time.Millisecond {
						t.Errorf("group %d came %v after its end", g.Seq, late)
					}
				}
			})
		}
	}
}

// The standby has begun the short group when the main source ends it. Its copy is worth the wait only if the main source left a hole.
func TestAStandbyThatIsLessThanAGroupLateHoldsUpOnlyAGroupThatLacksFrames(t *testing.T) {
	for _, frames := range []int{22, 37, 46} {
		for _, lag := range []time.Duration{1200 * time.Millisecond, 1800 * time.Millisecond} {
			for _, unstamped := range []bool{false, true} {
				for _, sceneCut := range []bool{false, true} {
					t.Run(fmt.Sprint(frames, " ", lag, " unstamped ", unstamped, " scene cut ", sceneCut), func(t *testing.T) {
						main, backup, want, wait := programme{frames: func(n int) int { return map[bool]int{false: 50, true: frames}[n == 22] }}, programme{}, 50, lag
						if sceneCut {
							main = cutBy(main.frames)
							backup, want, wait = main, frames, 600*time.Millisecond
						}
						main.unstamped, backup.unstamped, backup.sent = unstamped, unstamped, stepAt(38*time.Second, lag)
						m := pair(t)
						m.airVideo("in1", "main", 0, main)
						m.airVideo("in2", "backup", 100, backup)
						viewer := m.view("video", media.DefaultBudget)
						m.run(34 * time.Second)
						viewer.wantUnbroken(t, 0)
						i := 1022 - viewer.groups[0].Seq
						if got, late := len(viewer.groups[i].Frames), viewer.times[i]-44*time.Second-time.Duration(want)*fullRate; got != want || late > wait+100*time.Millisecond {
							t.Errorf("the group has %d frames, and came %v after its end", got, late)
						}
					})
				}
			}
		}
	}
}

func TestQuickSceneCutsDoNotCostTheGroupBeforeThem(t *testing.T) {
	p := cutBy(func(n int) int { return map[bool]int{false: 50, true: 5}[n == 20 || n == 21] })
	m := pair(t)
	m.airVideo("in2", "backup", 100, p)
	p.sent = stepAt(0, unevenSkew)
	m.airVideo("in1", "main", 0, p)
	viewer := m.view("video", media.DefaultBudget)
	m.run(30 * time.Second)
	viewer.wantUnbroken(t, 0)
}

// wantWithinBudget fails if a group of p came more than the default budget after it began.
func (s *screen) wantWithinBudget(t *testing.T, p programme) {
	t.Helper()
	if len(s.groups) < 10 {
		t.Fatalf("only %d groups came", len(s.groups))
	}
	s.wantNoOlderThan(t, p, media.DefaultBudget)
}

func (s *screen) wantNoOlderThan(t *testing.T, p programme, budget time.Duration) {
	t.Helper()
	for i, g := range s.groups {
		if age := s.times[i] - p.begins(int(g.Seq-1000)); age > budget {
			t.Errorf("group %d of %s came at the age of %v", g.Seq, g.Source, age)
		}
	}
}

// The standby has fallen behind, so it is no heir, and the main source's period misdates what follows the scene cut.
func TestASceneCutAfterTheEarlierSourceHasDiedDoesNotHideItsLead(t *testing.T) {
	for _, frames := range []int{10, 21, 30, 40} {
		t.Run(fmt.Sprint(frames), func(t *testing.T) {
			p := cutBy(func(n int) int { return map[bool]int{false: 50, true: frames}[n == 26] })
			m := pair(t)
			main := m.airVideo("in1", "main", 0, p)
			late := stepAt(43*time.Second, 1850*time.Millisecond)
			p.sent = func(at time.Duration) time.Duration { return late(at) + unevenSkew }
			m.airVideo("in2", "backup", 100, p)
			viewer := m.view("video", media.DefaultBudget)
			m.run(49*time.Second - m.clock())
			main.leave(false)
			m.run(12 * time.Second)
			viewer.wantWithinBudget(t, p)
		})
	}
}

// For one group, the usual number of frames is the new one while the period is still the old.
func TestALateSourceWhoseGroupsGetShorterKeepsItsAge(t *testing.T) {
	for _, frames := range []int{12, 25} {
		for from := 42 * time.Second; from < 52*time.Second; from += 700 * time.Millisecond {
			t.Run(fmt.Sprint(frames, " ", from), func(t *testing.T) {
				p := cutBy(func(n int) int { return map[bool]int{false: 50, true: frames}[n >= 23] })
				p.sent = func(at time.Duration) time.Duration { return at + max(at-from, 0)/3 }
				m := pair(t)
				m.airVideo("in1", "main", 0, p)
				viewer := m.view("video", media.DefaultBudget)
				m.run(42 * time.Second)
				viewer.wantWithinBudget(t, p)
			})
		}
	}
}

// Without timestamps only the numbers show lateness.
func TestALateSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge(t *testing.T) {
	failsIfGuessed(t, `of main came at the age of`)
	p := cutBy(func(n int) int { return map[bool]int{false: 50, true: 25}[n >= 23] })
	p.unstamped, p.sent = true, stepAt(46100*time.Millisecond, 4130*time.Millisecond)
	m := pair(t)
	m.airVideo("in1", "main", 0, p)
	viewer := m.view("video", media.DefaultBudget)
	m.run(40 * time.Second)
	viewer.wantWithinBudget(t, p)
}

// A slow source's frames don't show their usual pace, and its shorter groups take about as long as the old ones.
func TestASlowSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge(t *testing.T) {
	failsIfGuessed(t, `of main came at the age of`)
	p := cutBy(func(n int) int { return map[bool]int{false: 50, true: 25}[n >= 23] })
	p.unstamped, p.sent = true, func(at time.Duration) time.Duration { return at + max(at-43*time.Second, 0)/3 }
	m := pair(t)
	m.airVideo("in1", "main", 0, p)
	viewer := m.view("video", media.DefaultBudget)
	m.run(39 * time.Second)
	viewer.wantWithinBudget(t, p)
}

// The standby stamps its pictures as it sends them, so its ingress can't tell a delay from a longer group.
func TestALateStandbyOfSinglePicturesIsNoHeir(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			p := programme{period: period, gap: period, begins: func(n int) time.Duration { return time.Duration(n) * period }}
			m := pair(t)
			main := m.airVideo("in1", "main", 0, p)
			if p.sent = stepAt(53*time.Second, 5*time.Second); !hasMediaTime(t) {
				p.stamp = p.sent
			}
			m.airVideo("in2", "backup", 100, p)
			viewer := m.view("video", media.DefaultBudget)
			m.run(49*time.Second - m.clock())
			main.leave(false)
			m.run(18 * time.Second)
			viewer.wantWithinBudget(t, p)
		})
	}
}

// Its timestamps are times of sending, and as even as a camera's, so its own ingress sees only a lower frame rate.
func TestAStandbyThatSlowsIsNoHeir(t *testing.T) {
	for _, percent := range []int{125, 150, 175} {
		for _, from := range []time.Duration{50 * time.Second, 53 * time.Second} {
			t.Run(fmt.Sprint(percent, " from ", from), func(t *testing.T) {
				p := cutBy(func(int) int { return 50 })
				m := pair(t)
				main := m.airVideo("in1", "main", 0, p)
				p.sent = func(at time.Duration) time.Duration {
					return min(at, from) + max(at-from, 0)*time.Duration(percent)/100
				}
				if !hasMediaTime(t) {
					p.stamp = p.sent
				}
				m.airVideo("in2", "backup", 100, p)
				viewer := m.view("video", media.DefaultBudget)
				m.run(49*time.Second - m.clock())
				main.leave(false)
				m.run(18 * time.Second)
				viewer.wantWithinBudget(t, p)
			})
		}
	}
}

func TestCaptionsGoOnAfterAFailoverAndAPause(t *testing.T) {
	const every = 2500 * time.Millisecond
	lines := programme{period: every, gap: every, begins: func(n int) time.Duration { return stepAt(51*time.Second, 5*time.Second)(time.Duration(n) * every) }}
	m := pair(t)
	main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	main.air("captions", lines)
	m.airVideo("in2", "backup", 100, programme{declared: byLibrary}).air("captions", lines)
	m.view("video", media.DefaultBudget)
	viewer := m.view("captions", media.DefaultBudget)
	m.run(49*time.Second - m.clock())
	main.leave(false)
	m.run(30 * time.Second)
	if len(viewer.groups) < 19 || viewer.skipped() > 0 || len(viewer.signals) > 0 {
		t.Errorf("%d captions came and %d were skipped; signals: %v", len(viewer.groups), viewer.skipped(), viewer.signals)
	}
}
