package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func viewLone(t *testing.T, p programme, budget time.Duration) *screen {
	m := pair(t)
	m.airVideo("in1", "main", 0, p)
	viewer := m.view("video", budget)
	m.run(58 * time.Second)
	return viewer
}

// Every fifth keyframe comes late, and its group ends when the next is due.
func TestASourceThatMakesUpForALateKeyframePlaysOn(t *testing.T) {
	for _, gap := range []time.Duration{400 * time.Millisecond, time.Second, 1600 * time.Millisecond} {
		for _, unstamped := range []bool{false, true} {
			t.Run(fmt.Sprint(gap, " unstamped=", unstamped), func(t *testing.T) {
				lost := func(n int) time.Duration { return map[bool]time.Duration{true: gap}[n > 20 && n%5 == 0] }
				viewLone(t, programme{
					unstamped: unstamped,
					begins:    func(n int) time.Duration { return time.Duration(n)*2*time.Second + lost(n) },
					frames:    func(n int) int { return 50 - int(lost(n)/fullRate) },
				}, media.DefaultBudget).wantUnbroken(t, 0)
			})
		}
	}
}

// It falls 3 s behind, and gains 1 s with each of three groups that have half their frames. A late source whose groups are shorter sends the same.
func TestASourceThatCatchesUpByDroppingFramesIsOnTimeAgain(t *testing.T) {
	viewer := viewLone(t, programme{
		unstamped: true,
		frames:    func(n int) int { return map[bool]int{false: 50, true: 25}[n >= 25 && n < 28] },
		sent: func(at time.Duration) time.Duration {
			return stepAt(45*time.Second, time.Duration(min(max(28-int(at.Seconds())/2, 0), 3))*time.Second)(at)
		},
	}, media.DefaultBudget)
	since := 0
	for _, g := range viewer.groups {
		if g.Seq >= 1028 {
			since++
		}
	}
	if since < 10 {
		t.Errorf("only %d groups came since it caught up", since)
	}
}

// Each of its groups has the usual frames, and only their arrivals are uneven.
func TestASourceWithoutTimestampsThatStaysLateIsNotDatedEverOlder(t *testing.T) {
	jitter := func(at time.Duration) time.Duration {
		return time.Duration(int(at.Seconds())%3) * 20 * time.Millisecond
	}
	for _, late := range []time.Duration{500 * time.Millisecond, 2500 * time.Millisecond} {
		m := pair(t)
		m.airVideo("in1", "main", 0, programme{unstamped: true, sent: func(at time.Duration) time.Duration {
			return stepAt(31*time.Second, late)(at) + jitter(at)
		}})
		viewer := m.view("video", 10*time.Second)
		m.run(28 * time.Second)
		for _, g := range viewer.groups {
			if older := time.Duration(g.Seq-1000)*2*time.Second - g.Born.Sub(m.start); older > 300*time.Millisecond {
				t.Errorf("%v late: group %d is dated %v too old", late, g.Seq, older)
			}
		}
	}
}

// It sends the same as one that makes up for a late keyframe.
func TestASourceThatIsLessThanAGroupLateKeepsItsAgeAtASceneCut(t *testing.T) {
	failsIfGuessed(t, `came at the age of`)
	const budget = 3 * time.Second
	p := cutBy(func(n int) int { return map[bool]int{false: 50, true: 10}[n == 25] })
	p.unstamped, p.sent = true, stepAt(46*time.Second, 1600*time.Millisecond)
	m := pair(t)
	m.airVideo("in1", "main", 0, p)
	viewer := m.view("video", budget)
	m.run(39 * time.Second) // before it has been late for good
	viewer.wantNoOlderThan(t, p, budget)
}

// inSegments has no timestamps, and sends each segment when it is over, which takes some time.
func inSegments(period, segment, takes time.Duration) programme {
	return programme{
		unstamped: true, period: period,
		begins: func(n int) time.Duration { return time.Duration(n) * period },
		sent: func(at time.Duration) time.Duration {
			return at.Truncate(segment) + segment + time.Duration(takes.Seconds()*float64(at%segment)/segment.Seconds())
		},
	}
}

func TestSegmentsWithoutTimestampsKeepTheirAgeWhenTheirSourceFallsBehind(t *testing.T) {
	for _, c := range []struct{ segment, takes time.Duration }{
		{3 * time.Second, 0}, {3 * time.Second, 60 * time.Millisecond}, {3 * time.Second, 120 * time.Millisecond}, {2 * time.Second, 60 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(c.segment, " ", c.takes), func(t *testing.T) {
			if c.segment < 3*time.Second { // such silences are taken for rests, and such groups for live
				failsIfGuessed(t, `came at the age of`)
			}
			const falls = 44 * time.Second
			p := inSegments(time.Second, c.segment, c.takes)
			punctual := p.sent
			p.sent = func(at time.Duration) time.Duration { return stepAt(falls-time.Second/2, 5*time.Second)(punctual(at)) }
			m := pair(t)
			m.airVideo("in1", "main", 0, p)
			viewer := m.view("video", media.DefaultBudget)
			m.run(falls + 20*time.Second - m.clock())
			viewer.wantWithinBudget(t, p)
			before := len(viewer.groups)
			if m.run(15 * time.Second); len(viewer.groups) < before+6 {
				t.Errorf("%d groups came once it was late for good", len(viewer.groups)-before)
			}
		})
	}
}

func TestSegmentsOfSeveralGroupsWithoutTimestampsPlay(t *testing.T) {
	for _, c := range []struct{ period, segment, budget, takes time.Duration }{
		{time.Second, 3 * time.Second, media.DefaultBudget, 0},
		{500 * time.Millisecond, 3 * time.Second, media.DefaultBudget, 0},
		{2 * time.Second, 6 * time.Second, 10 * time.Second, 0},
		{time.Second, 3 * time.Second, media.DefaultBudget, 20 * time.Millisecond},
		{time.Second, 3 * time.Second, media.DefaultBudget, 60 * time.Millisecond},
		{time.Second, 3 * time.Second, media.DefaultBudget, 120 * time.Millisecond},
		{time.Second, 3 * time.Second, media.DefaultBudget, 400 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if c.takes > 120*time.Millisecond { // in its first 25 s
				failsIfGuessed(t, `groups came, want`)
			}
			p := inSegments(c.period, c.segment, c.takes)
			viewer := viewLone(t, p, c.budget)
			if want := int((58*time.Second - 3*c.segment) / c.period); len(viewer.groups) < want {
				t.Errorf("%d groups came, want %d", len(viewer.groups), want)
			}
			viewer.wantNoOlderThan(t, p, c.budget)
			viewLone(t, p, c.segment-c.period/2).wantNoOlderThan(t, p, c.segment-c.period/2)
		})
	}
}

// Without a clock, a standby that slows sends the same.
func TestAStandbyWhoseGroupsGetLongerWithNoMoreFramesPlaysOn(t *testing.T) {
	failsIfGuessed(t, `were skipped`)
	halved := func(at time.Duration) time.Duration { return at + max(at-52*time.Second, 0) }
	p := programme{period: time.Second, sent: halved, stamp: halved}
	m := pair(t)
	main := m.airVideo("in1", "main", 0, p)
	m.airVideo("in2", "backup", 100, p)
	viewer := m.view("video", media.DefaultBudget)
	m.run(49500*time.Millisecond - m.clock())
	main.leave(false)
	m.run(30 * time.Second)
	viewer.wantUnbroken(t, 0)
}

// The source goes at half speed for 8 s, and then sends what it has held back.
func TestTheBacklogOfSoundWithoutTimestampsIsOldThoughTheVideosCameFirst(t *testing.T) {
	const from, ends = 34 * time.Second, 50 * time.Second
	until := func(backlog time.Duration) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration { return min(at+max(at-from, 0), max(at, backlog)) }
	}
	for _, later := range []time.Duration{0, 100 * time.Millisecond, 250 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(later.String(), func(t *testing.T) {
			if later > 300*time.Millisecond {
				failsIfGuessed(t, `came at the age of`)
			}
			sound := programme{unstamped: true, period: fullRate, begins: func(n int) time.Duration { return time.Duration(n) * fullRate }, sent: until(ends + later)}
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{unstamped: true, sent: until(ends)}).air("audio", sound)
			m.view("video", media.DefaultBudget)
			viewer := m.view("audio", media.DefaultBudget)
			m.run(ends + 2*time.Second - m.clock())
			viewer.wantNoOlderThan(t, sound, media.DefaultBudget+300*time.Millisecond) // arrivals date a slow source only so well
			if last := len(viewer.groups) - 1; m.clock()-sound.begins(int(viewer.groups[last].Seq-1000)) > time.Second {
				t.Errorf("the last group is %d, and not live", viewer.groups[last].Seq)
			}
		})
	}
}
