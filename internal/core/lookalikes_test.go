package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// In each of these, the relays get the same bytes at the same times as in another history, which needs the opposite answer.

func withMediaTime() programme {
	p := cutBy(func(int) int { return 50 })
	p.captured = true
	return p
}

// A source that began 5 s later and is on time sends the same.
func TestALoneSourceThatIsLateFromItsFirstFrameIsNotServedAtOnce(t *testing.T) {
	knownbug.Always(t, `came at the age of 6\.9`)
	m, p := pair(t), withMediaTime()
	p.sent = stepAt(0, 5*time.Second)
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(20 * time.Second)
	s.wantNoOlderThan(t, p, media.DefaultBudget)
}

// A punctual pair whose standby restarts three numbers ahead sends the same.
func TestASourceThatRestartsOnTimeShowsThatItsPairWasAlwaysLate(t *testing.T) {
	knownbug.Always(t, `of main came at the age of 7\.9`)
	m, p := pair(t), withMediaTime()
	late := p
	late.sent = stepAt(0, 6*time.Second)
	m.airVideo("in1", "main", 0, late)
	backup := m.airVideo("in2", "backup", 100, late)
	s := m.view("video", media.DefaultBudget)
	m.run(16 * time.Second)
	backup.leave(false)
	m.airVideo("in2", "backup", 100, p)
	m.run(8 * time.Second)
	s.groups, s.times = nil, nil
	m.run(22 * time.Second)
	s.wantWithinBudget(t, p)
}

// A screen that was still for 1.5 s, and fell only 1.5 s behind, sends the same.
func TestALeapInTheTimestampsDoesNotHideAStallInItsGroup(t *testing.T) {
	knownbug.Always(t, `came at the age of 4\.9`)
	m, p := pair(t), withMediaTime()
	p.sent, p.stamp = stepAt(45*time.Second, 3*time.Second), stepAt(45*time.Second, 1500*time.Millisecond)
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(40 * time.Second)
	s.wantWithinBudget(t, p)
}

// Its numbers go on where they stopped. A source that has queued those 6 s sends the same.
func TestASourceThatPausesAndReconnectsWithNewTimestampsPlaysAtOnce(t *testing.T) {
	knownbug.Always(t, `no group came`)
	m, p := pair(t), withMediaTime()
	e := m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(20 * time.Second)
	e.leave(false)
	m.run(6 * time.Second)
	p.ahead, p.stamp = -3, stepAt(0, -m.clock())
	m.airVideo("in1", "main", 0, p)
	s.groups, s.times = nil, nil
	if m.run(8 * time.Second); len(s.groups) == 0 {
		t.Errorf("no group came; signals: %v", s.signals)
	}
}

// With no clock, a source that had nothing to send for 6 s sends the same.
func TestLateSingleFramesOfSoundWithNoClockKeepTheirAge(t *testing.T) {
	knownbug.Always(t, `came at the age of 6\.`)
	m := pair(t)
	p := programme{unstamped: true, frames: oneFrame, sent: stepAt(46*time.Second, 6*time.Second)}
	p.begins = func(n int) time.Duration { return time.Duration(n) * time.Second }
	m.encode("in1", "news", "main", 0, nil).air("audio", p)
	s := m.view("audio", media.DefaultBudget)
	m.run(40 * time.Second)
	s.wantWithinBudget(t, p)
}
