package core_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// onABusyMachine holds a sender up again and again, for up to longest, until some time. It then sends what it has at once.
func onABusyMachine(dice *rand.Rand, longest, until time.Duration) func(time.Duration) time.Duration {
	var holds [][2]time.Duration
	for at := 22 * time.Second; at < until; {
		from := at + time.Duration(dice.Int64N(int64(time.Second)))
		at = from + time.Duration(dice.Int64N(int64(longest)))
		holds = append(holds, [2]time.Duration{from, at})
	}
	return func(at time.Duration) time.Duration {
		for _, hold := range holds {
			if at >= hold[0] && at < hold[1] {
				return hold[1]
			}
		}
		return at
	}
}

// lostAfterABusySpell has a pair on a busy machine, whose earlier source crashes as that ends. The other trails it by 0.4 s.
// It returns how many of the next five groups don't reach a viewer with a budget of 3 s, though each is 2.5 s old.
func lostAfterABusySpell(t *testing.T, seed uint64, p programme, longest time.Duration) (lost int) {
	const skew, budget = 400 * time.Millisecond, 3 * time.Second
	dice := rand.New(rand.NewPCG(seed, 0))
	crashes := 28*time.Second + time.Duration(dice.IntN(800))*10*time.Millisecond
	m := pair(t)
	busy := onABusyMachine(dice, longest, crashes)
	p.sent = func(at time.Duration) time.Duration { return busy(at + skew) }
	m.airVideo("in1", "main", 0, p)
	p.sent = onABusyMachine(dice, longest, crashes)
	backup := m.airVideo("in2", "backup", 100, p)
	s := m.view("video", media.DefaultBudget)
	m.run(crashes - m.clock())
	backup.leave(false)
	m.run(20 * time.Second)
	first := media.Seq(1000 + (crashes+time.Second+longest)/(2*time.Second) + 1)
	lost = 5
	for i, g := range s.groups {
		if age := s.times[i] - g.Born.Sub(m.start); g.Seq >= first && g.Seq < first+5 && age+media.Margin(g.Doubt, budget, 2*time.Second) <= budget {
			lost--
		}
	}
	return lost
}

func TestASurvivorIsServedAfterItsPartnerWasHeldUpAndCrashed(t *testing.T) {
	for name, p := range map[string]programme{
		"library": {declared: byLibrary}, "media time": {captured: true}, "no clock": {unstamped: true},
		"a period": {unstamped: true, declared: media.Declaration{Period: 2 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "no clock" {
				knownbug.Always(t, `5 groups were lost`)
			}
			for _, seed := range []uint64{3, 7, 10, 21, 33, 60, 309} {
				for _, longest := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
					if lost := lostAfterABusySpell(t, seed, p, longest); lost > 0 {
						t.Errorf("seed %d, held up for up to %v: %d groups were lost", seed, longest, lost)
					}
				}
			}
		})
	}
}

// The sender is held up as it should begin the next group, so that the cut one seems to be the last before a rest.
func TestAShortGroupIsSkippedThoughItsSourceIsThenHeldUp(t *testing.T) {
	for name, d := range map[string]media.Declaration{"a period": {Period: 2 * time.Second}, "none": {}} {
		t.Run(name, func(t *testing.T) {
			if d.Period == 0 {
				knownbug.Always(t, `delivered with 15 of its 50 frames`)
			}
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{declared: d, frames: cutting(22, 15), sent: heldUp(46*time.Second, 46500*time.Millisecond)})
			s := m.view("video", media.DefaultBudget)
			m.run(32 * time.Second)
			s.wantOnlyWholeGroups(t)
			s.wantUnbroken(t, 1)
		})
	}
}

// sentBy returns a source of each kind that states no count of frames, whose frames are sent at the given times.
func sentBy(sent func(time.Duration) time.Duration) map[string]programme {
	period := media.Declaration{Period: 2 * time.Second}
	return map[string]programme{
		"undeclared":              {sent: sent},
		"times of sending":        {sent: sent, stamp: sent},
		"no timestamps":           {sent: sent, unstamped: true},
		"media time":              {sent: sent, captured: true},
		"a period":                {sent: sent, declared: period},
		"a period, no timestamps": {sent: sent, declared: period, unstamped: true},
	}
}

func wantShortGroupSkipped(t *testing.T, how string, sent func(time.Duration) time.Duration) {
	for name, p := range sentBy(sent) {
		t.Run(name+"/"+how, func(t *testing.T) {
			t.Parallel()
			m := pair(t)
			p.frames = cutting(19, 26)
			m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			m.run(24 * time.Second)
			s.wantOnlyWholeGroups(t)
			s.wantUnbroken(t, 1)
		})
	}
}

func TestAShortGroupIsSkippedThoughItsFramesComeUnevenly(t *testing.T) {
	for _, longest := range []time.Duration{120 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		for seed := range uint64(50) {
			wantShortGroupSkipped(t, fmt.Sprint(longest, "/", seed), onABusyMachine(rand.New(rand.NewPCG(seed, 0)), longest, time.Minute))
		}
	}
}

// The short group runs from 38 to 39 s.
func TestAShortGroupIsSkippedThoughItsSourceHasOneHiccup(t *testing.T) {
	for at := 37800 * time.Millisecond; at <= 40*time.Second; at += 100 * time.Millisecond {
		wantShortGroupSkipped(t, at.String(), heldUp(at, at+300*time.Millisecond))
	}
}

// Each group comes a little sooner than the last, so the eleventh that is late comes just under 20 s after the first.
func TestASourceOfWholeGroupsIsServedAsSoonAsItIsLateForGood(t *testing.T) {
	for name, p := range sentBy(func(at time.Duration) time.Duration {
		at = at.Truncate(2*time.Second) + 2*time.Second
		return stepAt(40*time.Second, 5*time.Second)(at) - at/1000
	}) {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			m.run(64500*time.Millisecond - m.clock())
			before := len(s.groups)
			if m.run(3 * time.Second); s.times[before-1] > 40*time.Second || len(s.groups) == before {
				t.Errorf("it was late from 45 s on, and groups came at %v", s.times)
			}
		})
	}
}
