package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// Every frame is on time and every number in order. Only the timestamps leap.
func TestALeapInTheTimestampsCostsNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, d := range declarations {
		for _, gap := range []time.Duration{40 * ms, time.Second} {
			if d.Frames > 0 {
				d.Frames = int(d.Period / gap)
			}
			for _, leap := range []time.Duration{0, 400 * ms, 800 * ms, 1500 * ms, 3000 * ms, 8000 * ms, time.Hour, -800 * ms, -1500 * ms, -5000 * ms} {
				for _, into := range []time.Duration{0, 300 * ms, 1700 * ms} {
					t.Run(fmt.Sprintf("%s/a frame every %v/%v at %v", name, gap, leap, into), func(t *testing.T) {
						m := pair(t)
						p := programme{declared: d, gap: gap, stamp: stepAt(40*time.Second+into, leap)}
						m.airVideo("in1", "main", 0, p)
						m.airVideo("in2", "backup", 100, p)
						s := m.view("video", 3*time.Second)
						m.run(46 * time.Second)
						s.wantUnbroken(t, 0)
					})
				}
			}
		}
	}
}

func TestABacklogIsOldThoughItsTimestampsLeap(t *testing.T) {
	for name, d := range declarations {
		for at, leap := range map[time.Duration]time.Duration{40300 * time.Millisecond: 3 * time.Second, 44 * time.Second: 1500 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s/%v at %v", name, leap, at), func(t *testing.T) {
				if d.Period == 0 && leap < 2*time.Second {
					knownbug.Always(t, "3 s late")
				}
				m := pair(t)
				m.airVideo("in1", "main", 0, programme{declared: d, sent: stepAt(40*time.Second, 3*time.Second), stamp: stepAt(at, leap)})
				s := m.view("video", media.DefaultBudget)
				if m.run(36 * time.Second); s.groups[len(s.groups)-1].Seq != 1019 {
					t.Errorf("group %d was delivered, 3 s late", s.groups[len(s.groups)-1].Seq)
				}
			})
		}
	}
}

// After a splice the keyframes come 120 ms earlier. Numbers go by the timestamps, so one group is missed and the rest begin late in their periods.
func TestBoundariesThatMoveAreNoLateness(t *testing.T) {
	m := pair(t)
	p := programme{declared: byLibrary, begins: func(n int) time.Duration {
		return stepAt(40*time.Second, 1880*time.Millisecond)(time.Duration(n) * 2 * time.Second)
	}}
	m.airVideo("in1", "main", 0, p)
	m.airVideo("in2", "backup", 100, p)
	s := m.view("video", 3*time.Second)
	m.run(time.Minute)
	s.wantUnbroken(t, 0)
}

// The main source is sound. The standby has the same numbers, and timestamps that run at another rate.
func TestAStandbysTimescaleDisturbsNoSoundSource(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 2 * time.Second} {
		main := media.Declaration{Period: period, Whole: true}
		for name, d := range map[string]media.Declaration{"library": main, "URL": {Period: period}, "undeclared": {}} {
			for _, rate := range []float64{1, 0.01, 0.5, 44100.0 / 48000, 0.965, 0.98, 1.02, 1.035, 48000.0 / 44100, 2, 1e6 / 90000.0} {
				t.Run(fmt.Sprintf("%v/%s/%.3f", period, name, rate), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, programme{declared: main, period: period})
					m.airVideo("in2", "backup", 100, programme{declared: d, period: period, stamp: func(at time.Duration) time.Duration { return time.Duration(float64(at) * rate) }})
					s := m.view("video", period+time.Second)
					m.run(90 * time.Second)
					s.wantUnbroken(t, 0)
				})
			}
		}
	}
}

func TestAStandbyThatIsNumberedAheadDisturbsNoSoundSource(t *testing.T) {
	for name, d := range declarations {
		for _, ahead := range []int{0, 1, 3, 20} {
			// begin has the standby restart ahead, or join for the first time.
			begin := func(t *testing.T, restarts bool) (m *mesh, main, backup *encoder, s *screen) {
				m = pair(t)
				main, s = m.airVideo("in1", "main", 0, programme{declared: d}), m.view("video", media.DefaultBudget)
				if restarts {
					backup = m.airVideo("in2", "backup", 100, programme{declared: d})
					m.run(10 * time.Second)
					backup.leave(false)
				} else {
					m.run(25 * time.Second)
				}
				backup = m.airVideo("in2", "backup", 100, programme{declared: d, ahead: ahead})
				m.run(11 * time.Second)
				return m, main, backup, s
			}
			for _, restarts := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s/%d/restarts=%v", name, ahead, restarts), func(t *testing.T) {
					m, _, backup, s := begin(t, restarts)
					m.link("in1", "in2")
					joiner := m.watch("in2", "news", "video")
					m.run(10 * time.Second)
					backup.leave(false)
					m.run(30 * time.Second)
					s.wantUnbroken(t, 0)
					joiner.wantUnbroken(t, 0)
				})
			}
			t.Run(fmt.Sprintf("%s/%d/it still stands by", name, ahead), func(t *testing.T) {
				m, main, _, s := begin(t, true)
				main.leave(false)
				m.run(10 * time.Second)
				if s.wantUnbroken(t, ahead); s.longestGap() > 3*time.Second {
					t.Errorf("playback stopped for %v", s.longestGap())
				}
			})
		}
	}
}

// Without timestamps, half speed arrives just as longer groups would.
func TestASlowSourceWithoutTimestampsIsNotServedStale(t *testing.T) {
	for name, p := range map[string]programme{
		"a period in its URL":            {declared: media.Declaration{Period: 2 * time.Second}, period: 2 * time.Second},
		"a period and a frame a group":   {declared: media.Declaration{Period: 100 * time.Millisecond}, period: 100 * time.Millisecond, gap: 100 * time.Millisecond},
		"undeclared, a frame a group":    {period: 100 * time.Millisecond, gap: 100 * time.Millisecond},
		"undeclared, a frame of sound":   {period: 20 * time.Millisecond, gap: 20 * time.Millisecond},
		"undeclared, a picture a second": {period: time.Second, gap: time.Second},
		"undeclared, many frames":        {period: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			p.unstamped, p.sent = true, func(at time.Duration) time.Duration { return max(at, 2*at-36*time.Second) }
			m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			if m.run(50 * time.Second); p.declared.Period > 0 {
				m.run(time.Minute) // any other may by now have lowered its frame rate
			}
			last := len(s.groups) - 1
			if age := s.times[last] - time.Duration(s.groups[last].Seq-1000)*p.period; age > media.DefaultBudget {
				t.Errorf("at %v a group was delivered at the age of %v", s.times[last], age)
			}
		})
	}
}
