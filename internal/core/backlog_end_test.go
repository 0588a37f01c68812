package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// stalledUntil makes group 1012 from 24 s on, and stalls at its end. It opens with that group when it is first heard, and later sends its backlog.
func stalledUntil(heard, silent time.Duration) programme {
	return programme{sent: func(made time.Duration) time.Duration {
		if made < 26*time.Second {
			return heard
		}
		return max(made, heard+silent)
	}}
}

func TestAStalledSourcesLastGroupIsNotServedAsFresh(t *testing.T) {
	for _, heard := range []time.Duration{28300 * time.Millisecond, 33 * time.Second} {
		for _, silent := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
			for _, standby := range []bool{false, true} {
				t.Run(fmt.Sprintf("heard at %v/silent for %v/standby=%v", heard, silent, standby), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, stalledUntil(heard, silent))
					if standby {
						m.airVideo("in2", "backup", 100, programme{})
					}
					s := m.view("video", media.DefaultBudget)
					if m.run(26 * time.Second); len(s.groups) < 3 {
						t.Errorf("only %d groups came", len(s.groups))
					}
					s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
				})
			}
		}
	}
}

// The standby's first frame comes 0.2 s after the main source's burst.
func TestAStalledSourcesLastGroupWaitsForItsStandbysAnswer(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, stalledUntil(29800*time.Millisecond, time.Second))
	m.airVideo("in2", "backup", 100, programme{frames: func(n int) int { return 50 * min(max(n-14, 0), 1) }})
	s := m.view("video", media.DefaultBudget)
	m.run(16 * time.Second)
	s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
}

func TestAStalledSourcesLastGroupIsNotServedBeforeItsStandbyAnswers(t *testing.T) {
	for _, silent := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
		for _, answers := range []time.Duration{29 * time.Second, 32 * time.Second, time.Hour} {
			t.Run(fmt.Sprintf("silent for %v/standby answers at %v", silent, answers), func(t *testing.T) {
				m := pair(t)
				m.airVideo("in1", "main", 0, stalledUntil(28300*time.Millisecond, silent))
				m.airVideo("in2", "backup", 100, programme{sent: heldUp(0, answers)})
				s := m.view("video", media.DefaultBudget)
				if m.run(16 * time.Second); len(s.groups) < 3 {
					t.Errorf("only %d groups came", len(s.groups))
				}
				s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
			})
		}
	}
}

// wantFreshFromAStalledPair has both sources stalled when they are first heard: the main one after group 1012, and the standby at some time.
func wantFreshFromAStalledPair(t *testing.T, stalls time.Duration) {
	t.Helper()
	const heard, silent = 28300 * time.Millisecond, 2 * time.Second
	m := pair(t)
	m.airVideo("in1", "main", 0, stalledUntil(heard, silent))
	m.airVideo("in2", "backup", 100, programme{sent: func(made time.Duration) time.Duration {
		return max(heard, heldUp(stalls, heard+silent)(made))
	}})
	s := m.view("video", media.DefaultBudget)
	if m.run(16 * time.Second); len(s.groups) < 3 {
		t.Errorf("only %d groups came", len(s.groups))
	}
	s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
}

func TestTheLastGroupOfAPairThatHasStalledIsNotServedAsFresh(t *testing.T) {
	wantFreshFromAStalledPair(t, 26*time.Second)
}

func TestAStandbyThatHasStalledWithinAGroupDoesNotVouchForIt(t *testing.T) {
	for _, stalls := range []time.Duration{24100 * time.Millisecond, 25 * time.Second, 26500 * time.Millisecond} {
		t.Run(fmt.Sprint(stalls), func(t *testing.T) { wantFreshFromAStalledPair(t, stalls) })
	}
}

// A period in the URL says nothing of when the group was made.
func TestAStalledSourcesLastGroupIsNotServedForItsDeclaredPeriod(t *testing.T) {
	m, main := pair(t), stalledUntil(28300*time.Millisecond, 2*time.Second)
	main.declared = byURL
	m.airVideo("in1", "main", 0, main)
	m.airVideo("in2", "backup", 100, programme{declared: byURL, sent: heldUp(0, 32*time.Second)})
	s := m.view("video", media.DefaultBudget)
	if m.run(16 * time.Second); len(s.groups) < 3 {
		t.Errorf("only %d groups came", len(s.groups))
	}
	s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
}

func TestAHealthySourceOfWholeGroupsIsServedFromItsFirst(t *testing.T) {
	const period = 2 * time.Second
	p := programme{awaited: true, sent: func(made time.Duration) time.Duration { return made.Truncate(period) + period }}
	for _, standby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby=", standby), func(t *testing.T) {
			m := pair(t)
			if m.airVideo("in1", "main", 0, p); standby {
				m.airVideo("in2", "backup", 100, p)
			}
			s := m.view("video", media.DefaultBudget)
			if m.run(10 * time.Second); s.groups[0].Seq != 1012 {
				t.Errorf("the first group is %d", s.groups[0].Seq)
			}
		})
	}
	t.Run("if it answers no pings", func(t *testing.T) {
		knownbug.Always(t, `the first group is 1013`)
		m := pair(t)
		m.airVideo("in1", "main", 0, programme{sent: p.sent})
		s := m.view("video", media.DefaultBudget)
		if m.run(10 * time.Second); s.groups[0].Seq != 1012 {
			t.Errorf("the first group is %d", s.groups[0].Seq)
		}
	})
}

func TestAStalledSourcesLastFewPicturesAreNotServedAsFresh(t *testing.T) {
	for _, frames := range []time.Duration{2, 4} {
		for _, standby := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d frames/standby=%v", frames, standby), func(t *testing.T) {
				m, main := pair(t), stalledUntil(28300*time.Millisecond, 2*time.Second)
				main.gap = 2 * time.Second / frames
				if m.airVideo("in1", "main", 0, main); standby {
					m.airVideo("in2", "backup", 100, programme{gap: main.gap, sent: heldUp(0, 32*time.Second)})
				}
				s := m.view("video", media.DefaultBudget)
				if m.run(16 * time.Second); len(s.groups) < 3 {
					t.Errorf("only %d groups came", len(s.groups))
				}
				s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
			})
		}
	}
}

// It is the same as a slide that has just been put up, which may be the only one for minutes.
func TestAStalledSourcesLastSinglePictureIsNotServedAsFresh(t *testing.T) {
	failsIfGuessed(t, `group 1012 was delivered at the age of`)
	m, main := pair(t), stalledUntil(28300*time.Millisecond, 2*time.Second)
	main.gap = 2 * time.Second
	m.airVideo("in1", "main", 0, main)
	s := m.view("video", media.DefaultBudget)
	m.run(16 * time.Second)
	s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
}

// wantDatedBacklog has a source stalled within group 1012 when it is first heard. From 35.2 s on it sends its backlog, at so much a frame.
func wantDatedBacklog(t *testing.T, unstamped bool, perFrame time.Duration) {
	const stalls = 25 * time.Second
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{unstamped: unstamped, sent: func(at time.Duration) time.Duration {
		if at < stalls {
			return 28300 * time.Millisecond
		}
		return max(at, 35200*time.Millisecond+time.Duration(int64((at-stalls)/fullRate)*int64(perFrame)))
	}})
	s := m.view("video", media.DefaultBudget)
	if m.run(24 * time.Second); len(s.groups) < 4 {
		t.Errorf("only %d groups came", len(s.groups))
	}
	s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
}

func TestTheBacklogOfASourceThatWasStalledWhenFirstHeardIsOld(t *testing.T) {
	for _, perFrame := range []time.Duration{0, 200 * time.Microsecond, 2 * time.Millisecond} {
		t.Run(perFrame.String(), func(t *testing.T) { wantDatedBacklog(t, false, perFrame) })
	}
	t.Run("without timestamps", func(t *testing.T) { wantDatedBacklog(t, true, 0) })
}

func TestASlowBacklogWithoutTimestampsIsOldThoughNoGroupCameBefore(t *testing.T) {
	wantDatedBacklog(t, true, 500*time.Microsecond)
}

func TestABacklogWithoutTimestampsAtTenTimesItsPaceIsOldThoughNoGroupCameBefore(t *testing.T) {
	wantDatedBacklog(t, true, 4*time.Millisecond)
}

func TestABacklogWithoutTimestampsThatTakesOverASecondIsOldThoughNoGroupCameBefore(t *testing.T) {
	wantDatedBacklog(t, true, 7*time.Millisecond)
}

func TestASourceWithoutTimestampsPlaysAfterAnOpeningBacklogAtFourTimesItsPace(t *testing.T) {
	failsIfGuessed(t, `only \d+ groups came`)
	wantDatedBacklog(t, true, 10*time.Millisecond)
}

func TestABacklogWithTimestampsThatTakesSecondsIsOldThoughNoGroupCameBefore(t *testing.T) {
	for _, perFrame := range []time.Duration{5 * time.Millisecond, 10 * time.Millisecond, 14 * time.Millisecond} {
		t.Run(perFrame.String(), func(t *testing.T) { wantDatedBacklog(t, false, perFrame) })
	}
}
