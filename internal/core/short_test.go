package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// cutting returns a count of frames that is 50 but for one group.
func cutting(group, frames int) func(int) int {
	return func(n int) int {
		if n == group {
			return frames
		}
		return 50
	}
}

func (s *screen) wantOnlyWholeGroups(t *testing.T) {
	t.Helper()
	if i := slices.IndexFunc(s.groups, func(g *media.Group) bool { return len(g.Frames) < 50 }); i >= 0 {
		t.Errorf("group %d was delivered with %d of its 50 frames", s.groups[i].Seq, len(s.groups[i].Frames))
	}
}

func TestAGroupWithFewerThanItsDeclaredFramesIsSkipped(t *testing.T) {
	for _, frames := range []int{1, 15, 48, 49} {
		for _, group := range []int{12, 13, 20} {
			t.Run(fmt.Sprintf("%d frames in group %d", frames, group), func(t *testing.T) {
				m := pair(t)
				m.airVideo("in1", "main", 0, programme{declared: byURL, frames: cutting(group, frames)})
				s := m.view("video", media.DefaultBudget)
				m.run(30 * time.Second)
				s.wantOnlyWholeGroups(t)
				s.wantUnbroken(t, 1)
			})
		}
	}
}

// One group in 17 lacks a frame at 29.97 frames a second, if keyframes go by the clock.
func TestACountOfFramesThatVariesIsContradictedAndCostsOneGroupAtMost(t *testing.T) {
	for _, every := range []int{17, 5} {
		for _, seamless := range []bool{false, true} {
			t.Run(fmt.Sprintf("every %d/seamless=%v", every, seamless), func(t *testing.T) {
				m := pair(t)
				p, skips := programme{declared: byURL, frames: func(n int) int { return 50 - max(1-n%every, 0) }}, 1
				if seamless {
					skips, p.begins = 0, func(n int) time.Duration { return time.Duration(50*n-(n-1)/every) * 40 * time.Millisecond }
				}
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				m.run(200 * time.Second)
				s.wantUnbroken(t, skips)
				if _, alarm := m.at("in1").Sources.Timing("news", "main", "video"); alarm == "" {
					t.Error("there is no alarm")
				}
			})
		}
	}
}

func TestAShortGroupAmongASourcesFirstIsTakenFromTheStandby(t *testing.T) {
	for name, p := range withoutACount {
		for _, skew := range []time.Duration{-400 * time.Millisecond, 0, 400 * time.Millisecond} {
			for _, group := range []int{12, 13, 14} {
				for _, frames := range []int{5, 12, 36} {
					t.Run(fmt.Sprintf("%s/skew %v/%d frames in group %d", name, skew, frames, group), func(t *testing.T) {
						m := pair(t)
						main, backup := p, p
						main.frames, backup.sent = cutting(group, frames), stepAt(0, skew)
						m.airVideo("in1", "main", 0, main)
						m.airVideo("in2", "backup", 100, backup)
						s := m.view("video", media.DefaultBudget)
						m.run(16 * time.Second)
						s.wantOnlyWholeGroups(t)
						s.wantUnbroken(t, 0)
					})
				}
			}
		}
	}
}

// Both sources are first asked in mid-group, which shows no period without timestamps.
func TestAShortGroupAfterOneThatWasJoinedIsTakenFromTheStandby(t *testing.T) {
	for _, skew := range []time.Duration{-400 * time.Millisecond, 0, 80 * time.Millisecond, 400 * time.Millisecond} {
		for _, frames := range []int{13, 30} {
			t.Run(fmt.Sprintf("skew %v/%d frames", skew, frames), func(t *testing.T) {
				m := pair(t)
				asked := heldUp(0, 24700*time.Millisecond)
				m.airVideo("in1", "main", 0, programme{unstamped: true, sent: asked, frames: cutting(13, frames)})
				m.airVideo("in2", "backup", 100, programme{unstamped: true, sent: func(at time.Duration) time.Duration { return asked(at + skew) }})
				s := m.view("video", media.DefaultBudget)
				m.run(12 * time.Second)
				s.wantOnlyWholeGroups(t)
				s.wantUnbroken(t, 0)
			})
		}
	}
}

func TestAJoinerIsNotStartedOnAShortFirstGroup(t *testing.T) {
	for _, after := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond, 1100 * time.Millisecond, 1600 * time.Millisecond} {
		for _, skew := range []time.Duration{-400 * time.Millisecond, 0, 400 * time.Millisecond} {
			t.Run(fmt.Sprintf("%v after its end/skew %v", after, skew), func(t *testing.T) {
				m := pair(t)
				m.link("in1", "in2")
				m.airVideo("in1", "main", 0, programme{frames: cutting(12, 25)})
				m.airVideo("in2", "backup", 100, programme{sent: stepAt(0, skew)})
				m.watch("in1", "news", "video") // so that both are being asked for it
				m.run(3*time.Second + after)
				s := m.view("video", media.DefaultBudget)
				m.run(6 * time.Second)
				s.wantOnlyWholeGroups(t)
				s.wantUnbroken(t, 0)
			})
		}
	}
}

// withoutACount are the sources that don't say how many frames a group has.
var withoutACount = map[string]programme{"undeclared": {}, "no timestamps": {unstamped: true}, "only a period": {declared: media.Declaration{Period: 2 * time.Second}}}

func TestAnUndeclaredLoneSourcesShortGroupIsSkipped(t *testing.T) {
	for name, p := range withoutACount {
		for _, frames := range []int{1, 15, 46} {
			t.Run(fmt.Sprintf("%s/%d frames", name, frames), func(t *testing.T) {
				m := pair(t)
				p.frames = cutting(22, frames)
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				m.run(32 * time.Second)
				s.wantOnlyWholeGroups(t)
				s.wantUnbroken(t, 1)
			})
		}
	}
}

// Such are a screen that often goes still, captions, and sound that is muted between words.
func TestASourceThatOftenFinishesGroupsEarlyIsBelieved(t *testing.T) {
	for name, c := range map[string]struct {
		period      time.Duration
		every, lost int
	}{
		"every 20 s":               {2 * time.Second, 10, 2},
		"sound in groups of 0.2 s": {200 * time.Millisecond, 100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{period: c.period, gap: 20 * time.Millisecond, frames: func(n int) int {
				if n%c.every == 0 {
					return 3
				}
				return int(c.period / (20 * time.Millisecond))
			}})
			s := m.view("video", media.DefaultBudget)
			m.run(400 * time.Second)
			s.wantUnbroken(t, c.lost)
		})
	}
}

func TestRareShortGroupsOfAnUndeclaredSourceAreAllSkipped(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{frames: func(n int) int { return cutting(22, 15)(n % 90) }})
	s := m.view("video", media.DefaultBudget)
	m.run(600 * time.Second)
	s.wantOnlyWholeGroups(t)
	s.wantUnbroken(t, 4)
}

func TestAnUndeclaredLoneSourcesShortSecondGroupIsSkipped(t *testing.T) {
	for name, p := range withoutACount {
		for _, group := range []int{13, 14} {
			t.Run(fmt.Sprintf("%s/group %d", name, group), func(t *testing.T) {
				m := pair(t)
				p.frames = cutting(group, 15)
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				m.run(12 * time.Second)
				s.wantOnlyWholeGroups(t)
				s.wantUnbroken(t, 1)
			})
		}
	}
}

func TestAnUndeclaredLoneSourcesShortGroupIsSkippedIfItThenCrashes(t *testing.T) {
	knownbug.Always(t, "delivered with 15 of its 50 frames")
	m := pair(t)
	p := programme{frames: cutting(22, 15)}
	e := m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(23900 * time.Millisecond)
	e.leave(false)
	m.airVideo("in1", "main", 0, p)
	m.run(8 * time.Second)
	s.wantOnlyWholeGroups(t)
	s.wantUnbroken(t, 1)
}

// The picture goes still within two groups, and each is finished straight after its last frame.
func TestTheFirstGroupsThatAreMeantToBeShortAreDelivered(t *testing.T) {
	knownbug.Always(t, "groups came and 2 were skipped")
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{frames: func(n int) int { return cutting(2, 15)(n % 20) }})
	s := m.view("video", media.DefaultBudget)
	m.run(150 * time.Second)
	s.wantUnbroken(t, 0)
}

// Group 1022 has 15 frames, and that is all that there was to send.
func TestAGroupThatIsMeantToBeShortIsDelivered(t *testing.T) {
	cut := cutting(22, 15)
	for name, c := range map[string]struct {
		programme
		leaves, clean bool
	}{
		"a change of scene": {programme: programme{frames: cut, begins: func(n int) time.Duration {
			return stepAt(46*time.Second, -1400*time.Millisecond)(time.Duration(n) * 2 * time.Second)
		}}},
		"a pause for breath": {programme: programme{frames: cut, begins: func(n int) time.Duration {
			return stepAt(46*time.Second, -700*time.Millisecond)(time.Duration(n) * 2 * time.Second)
		}}},
		"the last before a rest": {programme: programme{frames: func(n int) int {
			if n == 23 {
				return 0
			}
			return cut(n)
		}}},
		"a count that varies":       {programme: programme{frames: func(n int) int { return []int{50, 50, 15, 50, 30}[n%5] }}},
		"the end of a programme":    {programme: programme{frames: cut}, leaves: true, clean: true},
		"the last before a hang-up": {programme: programme{frames: cut}, leaves: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			e := m.airVideo("in1", "main", 0, c.programme)
			s := m.view("video", media.DefaultBudget)
			if m.run(23 * time.Second); c.leaves {
				e.leave(c.clean)
			}
			m.run(1500 * time.Millisecond)
			if !slices.ContainsFunc(s.groups, func(g *media.Group) bool { return g.Seq == 1022 }) || s.skipped() > 0 {
				t.Errorf("%d groups were skipped, and the last was %d", s.skipped(), s.groups[len(s.groups)-1].Seq)
			}
		})
	}
}

// The other source takes longer over the group, but has no more frames for it.
func TestASourceThatSlowsInItsFirstGroupsMakesNoOthersLookShort(t *testing.T) {
	for _, slows := range []string{"main", "backup"} {
		for _, skew := range []time.Duration{0, 400 * time.Millisecond} {
			for at := 24100 * time.Millisecond; at < 30*time.Second; at += 400 * time.Millisecond {
				t.Run(fmt.Sprintf("%s at %v/skew %v", slows, at, skew), func(t *testing.T) {
					m := pair(t)
					sent := map[string]func(time.Duration) time.Duration{"main": unchanged, "backup": stepAt(0, skew)}
					usual := sent[slows]
					sent[slows] = func(made time.Duration) time.Duration { return usual(max(made, 2*made-at)) }
					m.airVideo("in1", "main", 0, programme{unstamped: true, sent: sent["main"]})
					m.airVideo("in2", "backup", 100, programme{unstamped: true, sent: sent["backup"]})
					s := m.view("video", media.DefaultBudget)
					m.run(16 * time.Second)
					s.wantUnbroken(t, 0)
					for i, g := range s.groups {
						if late := s.times[i] - time.Duration(g.Seq-999)*2*time.Second; late > 1100*time.Millisecond || s.groups[0].Seq != 1012 {
							t.Fatalf("group %d came %v after its end", g.Seq, late)
						}
					}
				})
			}
		}
	}
}

// Both encoders cut group 22 at a change of scene. Neither has more of it, which their reports show.
func TestAShortGroupThatThePartnerHasNoMoreOfIsNotFetchedAgain(t *testing.T) {
	m := pair(t)
	p := programme{captured: true, frames: cutting(22, 15), begins: func(n int) time.Duration {
		return stepAt(46*time.Second, -1400*time.Millisecond)(time.Duration(n) * 2 * time.Second)
	}}
	m.airVideo("in1", "main", 0, p)
	p.sent = stepAt(0, -200*time.Millisecond)
	m.airVideo("in2", "backup", 100, p)
	s := m.view("video", media.DefaultBudget)
	m.run(10 * time.Second)
	before := m.at("edge").Counters().Hedges
	m.run(20 * time.Second)
	s.wantUnbroken(t, 0)
	if hedges := m.at("edge").Counters().Hedges - before; hedges > 0 {
		t.Errorf("the edge asked for %d second copies", hedges)
	}
}

// The standby has half the frame rate, so its whole copy has fewer frames than the main source's cut one.
func TestCopiesAreComparedByTimeAndNotByFrames(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{captured: true, frames: cutting(12, 30)})
	m.airVideo("in2", "backup", 100, programme{captured: true, gap: 80 * time.Millisecond})
	s := m.view("video", media.DefaultBudget)
	m.run(16 * time.Second)
	s.wantUnbroken(t, 0)
	if g := s.groups[0]; g.Seq != 1012 || g.Source != "backup" {
		t.Errorf("group %d came first, from %s with %d frames", g.Seq, g.Source, len(g.Frames))
	}
}

func TestALoneSourcesGroupThatLacksOneFrameIsSkipped(t *testing.T) {
	knownbug.Always(t, "delivered with 49 of its 50 frames")
	for _, p := range withoutACount {
		m := pair(t)
		p.frames = cutting(22, 49)
		m.airVideo("in1", "main", 0, p)
		s := m.view("video", media.DefaultBudget)
		m.run(32 * time.Second)
		s.wantOnlyWholeGroups(t)
	}
}
