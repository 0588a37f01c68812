package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const fullRate = 40 * time.Millisecond

// paced returns a programme of 2 s groups whose frames are each sent when the time that they cover is over, and so much later.
func paced(d media.Declaration, gap, later time.Duration) programme {
	return programme{declared: d, gap: gap, sent: func(at time.Duration) time.Duration { return at + gap + later }}
}

// wantDated fails unless each group from some time on is dated by the start of the time that it covers, which is so much after its boundary.
func (s *screen) wantDated(t *testing.T, from, later time.Duration) {
	t.Helper()
	for i, g := range s.groups {
		off := g.Born.Sub(s.m.start) - time.Duration(g.Seq-1000)*2*time.Second - later
		if s.times[i] >= from && off.Abs() > 100*time.Millisecond {
			t.Errorf("the group that came at %v is misdated by %v", s.times[i], off)
		}
	}
}

func TestAScreenThatGoesStillKeepsItsDates(t *testing.T) {
	for sources := 1; sources <= 2; sources++ {
		t.Run(fmt.Sprint(sources, " sources"), func(t *testing.T) {
			m := pair(t)
			still := func(at time.Duration) bool { return at >= 40*time.Second && at < 80*time.Second }
			p := programme{
				declared: byLibrary,
				frames:   func(n int) int { return map[bool]int{true: 1, false: 50}[still(time.Duration(n)*2*time.Second)] },
				sent: func(at time.Duration) time.Duration {
					return at + map[bool]time.Duration{true: 2 * time.Second, false: fullRate}[still(at)]
				},
			}
			for i := range sources {
				m.airVideo(fmt.Sprint("in", i+1), fmt.Sprint("source", i), uint32(100*i), p)
			}
			viewer := m.view("video", media.DefaultBudget)
			m.run(80 * time.Second)
			viewer.wantUnbroken(t, 0)
			viewer.wantDated(t, 0, 0)
			for _, g := range viewer.groups {
				if g.Source != "source0" || g.Slip > 100*time.Millisecond {
					t.Errorf("group %d came from %s, with a slip of %v", g.Seq, g.Source, g.Slip)
				}
			}
		})
	}
}

func TestAJoinerIsServedAScreenThatHasJustGoneStill(t *testing.T) {
	m := pair(t)
	p := programme{declared: byLibrary, frames: func(n int) int { return map[bool]int{true: 1, false: 50}[n >= 20] }}
	p.sent = func(at time.Duration) time.Duration {
		return at + map[bool]time.Duration{true: 2 * time.Second, false: fullRate}[at >= 40*time.Second]
	}
	m.airVideo("in1", "main", 0, p)
	m.watch("in1", "news", "video")
	m.run(25 * time.Second)
	joiner := m.view("video", media.DefaultBudget)
	m.run(30 * time.Second)
	joiner.wantUnbroken(t, 0)
	joiner.wantDated(t, 0, 0)
}

func TestAStandbyOfAnotherFrameRateIsDatedLikeMain(t *testing.T) {
	for _, name := range []string{"library", "undeclared"} {
		for _, gaps := range [][2]time.Duration{{fullRate, 2 * time.Second}, {fullRate, time.Second}, {time.Second, fullRate}} {
			for _, lead := range []time.Duration{0, 400 * time.Millisecond} {
				t.Run(fmt.Sprint(name, gaps, lead), func(t *testing.T) {
					m := pair(t)
					main := m.airVideo("in1", "main", 0, paced(declarations[name], gaps[0], lead))
					m.airVideo("in2", "backup", 100, paced(declarations[name], gaps[1], 0))
					m.watch("in1", "news", "video")
					m.run(16 * time.Second)
					viewer := m.view("video", media.DefaultBudget)
					m.run(15 * time.Second)
					if got := viewer.groups[len(viewer.groups)-1].Source; got != "main" {
						t.Errorf("with no fault, groups come from %s", got)
					}
					main.leave(false)
					m.run(30 * time.Second)
					viewer.wantUnbroken(t, 0)
					viewer.wantDated(t, 0, 0)
				})
			}
		}
	}
}

// By its ends it leads by a whole frame, which is more than sources may.
func TestASlateThatSendsEachFrameAtOnceDoesNotAgeMain(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			m := pair(t)
			main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
			m.airVideo("in2", "backup", 100, programme{declared: byLibrary, gap: gap})
			m.watch("in1", "news", "video")
			m.run(10 * time.Second)
			viewer := m.view("video", media.DefaultBudget)
			m.run(15 * time.Second)
			viewer.wantDated(t, 0, 0)
			main.leave(false)
			m.run(30 * time.Second)
			viewer.wantUnbroken(t, 0)
		})
	}
}

// changingRate returns a programme like paced's, whose frames are one gap apart until some time, and then another.
func changingRate(before time.Duration, when time.Duration, after time.Duration) programme {
	const period = 2 * time.Second
	gap := func(at time.Duration) time.Duration {
		return map[bool]time.Duration{true: before, false: after}[at < when]
	}
	stamp := func(at time.Duration) time.Duration {
		frame := int(at % period / fullRate)
		return at.Truncate(period) + time.Duration(frame)*gap(at)
	}
	return programme{
		declared: byLibrary, stamp: stamp,
		frames: func(n int) int { return int(period / gap(time.Duration(n)*period)) },
		sent:   func(at time.Duration) time.Duration { return stamp(at) + gap(at) },
	}
}

func TestAStillScreenThatMovesAgainKeepsItsDates(t *testing.T) {
	for name, sent := range map[string]func(programme) func(time.Duration) time.Duration{
		"frames are sent as they end":   func(p programme) func(time.Duration) time.Duration { return p.sent },
		"frames are sent as they begin": func(p programme) func(time.Duration) time.Duration { return p.stamp },
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			p := changingRate(2*time.Second, 40*time.Second, fullRate)
			p.sent = sent(p)
			m.airVideo("in1", "main", 0, p)
			viewer := m.view("video", media.DefaultBudget)
			m.run(50 * time.Second)
			viewer.wantUnbroken(t, 0)
			viewer.wantDated(t, 43*time.Second, 0)
		})
	}
}

func TestALateSourceThatRaisesItsFrameRateIsStillLate(t *testing.T) {
	m := pair(t)
	p := changingRate(2*time.Second, 44*time.Second, fullRate)
	onTime := p.sent
	p.sent = func(at time.Duration) time.Duration { return stepAt(39*time.Second, 2800*time.Millisecond)(onTime(at)) }
	m.airVideo("in1", "main", 0, p)
	viewer := m.view("video", media.DefaultBudget)
	m.run(35 * time.Second) // it has yet to be late for good
	viewer.wantDated(t, 0, 0)
	m.run(8 * time.Second)
	if last := viewer.times[len(viewer.times)-1]; last < m.clock()-3*time.Second {
		t.Errorf("it has kept pace since 43 s, and at %v the last group is of %v", m.clock(), last)
	}
}

func TestAScreenThatHasJustGoneStillKeepsItsDatesAtANewIngress(t *testing.T) {
	m := pair(t)
	e := m.airVideo("in1", "main", 0, changingRate(fullRate, 40*time.Second, 2*time.Second))
	viewer := m.view("video", media.DefaultBudget)
	m.run(22*time.Second + 100*time.Millisecond)
	e.Leave(m.now, false)
	var err error
	if e.Source, err = m.at("in2").Sources.Attach(m.now, "news", "main", 0, e); err != nil {
		t.Fatal(err)
	}
	e.Declare("video", byLibrary)
	m.run(30 * time.Second)
	viewer.wantUnbroken(t, 0)
	viewer.wantDated(t, 0, 0)
}

func TestTheFirstGroupsOfAnUndeclaredSlowSourceAreDatedByItsLead(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, paced(media.Declaration{}, time.Second, 0))
	m.airVideo("in2", "backup", 100, paced(media.Declaration{}, 200*time.Millisecond, 400*time.Millisecond))
	m.watch("in1", "news", "video")
	m.run(7 * time.Second)
	viewer := m.view("video", media.DefaultBudget)
	m.run(10 * time.Second)
	viewer.wantDated(t, 0, 0)
}

func TestAnUndeclaredSourceThatStallsAsItsFrameRateRisesKeepsItsDates(t *testing.T) {
	for name, declared := range map[string]media.Declaration{"undeclared": {}, "library": byLibrary} {
		for _, gap := range []time.Duration{200 * time.Millisecond, fullRate} {
			for _, resumes := range []time.Duration{38600 * time.Millisecond, 39500 * time.Millisecond, 40880 * time.Millisecond, 41700 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s/%v/until %v", name, gap, resumes), func(t *testing.T) {
					m := pair(t)
					p := changingRate(2*time.Second, 38*time.Second, gap)
					onTime := p.sent
					p.declared = declared
					p.sent = func(at time.Duration) time.Duration {
						return heldUp(38175*time.Millisecond, resumes)(onTime(at))
					}
					m.airVideo("in1", "main", 0, p)
					m.watch("in1", "news", "video")
					m.run(12 * time.Second)
					viewer := m.view("video", media.DefaultBudget)
					m.run(20 * time.Second)
					viewer.wantDated(t, 0, 0)
				})
			}
		}
	}
}

func TestAnUndeclaredScreenThatFallsToAFewPicturesAGroupLosesNone(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 500 * time.Millisecond} {
		t.Run(gap.String(), func(t *testing.T) {
			m, p := pair(t), changingRate(fullRate, 40*time.Second, gap)
			p.declared, p.sent = media.Declaration{}, p.stamp
			m.airVideo("in1", "main", 0, p)
			viewer := m.view("video", media.DefaultBudget)
			m.run(50 * time.Second)
			viewer.wantUnbroken(t, 0)
		})
	}
}
