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
	for name, p := range map[string]programme{"undeclared": {}, "no timestamps": {unstamped: true}, "only a period": {declared: media.Declaration{Period: 2 * time.Second}}} {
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

func TestAnUndeclaredLoneSourcesShortGroupIsSkipped(t *testing.T) {
	knownbug.Always(t, "delivered with 15 of its 50 frames")
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{frames: cutting(22, 15)})
	s := m.view("video", media.DefaultBudget)
	m.run(30 * time.Second)
	s.wantOnlyWholeGroups(t)
	s.wantUnbroken(t, 1)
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
