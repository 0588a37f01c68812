package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// The source connects 11 s behind, and catches up at so many times its pace.
func TestABacklogThatOpensAListedTrackIsOld(t *testing.T) {
	for _, stamps := range []string{"media", "sending", "none"} {
		for _, speed := range []float64{1.05, 1.25, 1.5, 3, 6, 10, 100} {
			t.Run(fmt.Sprint(stamps, "/", speed), func(t *testing.T) {
				if speed < 1.1 || stamps != "media" && speed < 2 {
					knownbug.Always(t, "came at the age of")
				}
				m, p := listed(t, everyTwoSeconds), cutBy(func(int) int { return 50 })
				p.sent = func(at time.Duration) time.Duration {
					return max(at, 35*time.Second+time.Duration(float64(at-24*time.Second)/speed))
				}
				if p.captured, p.unstamped = stamps == "media", stamps == "none"; stamps == "sending" {
					p.stamp = p.sent
				}
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", 0)
				m.run(150 * time.Second)
				s.wantWithinBudget(t, p)
			})
		}
	}
}

func TestABacklogThatOpensATrackIsOldWithNoLineup(t *testing.T) {
	for name, declared := range map[string]media.Declaration{"media time": {}, "and a period": {Period: 2 * time.Second}} {
		for speed, behind := range map[float64]time.Duration{1.1: 5 * time.Second, 1.25: 11 * time.Second, 1.5: 11 * time.Second, 2: 30 * time.Second} {
			t.Run(fmt.Sprint(name, "/", speed), func(t *testing.T) {
				m, p := pair(t), cutBy(func(int) int { return 50 })
				p.declared, p.captured, p.sent = declared, true, func(at time.Duration) time.Duration {
					return max(at, 24*time.Second+behind+time.Duration(float64(at-24*time.Second)/speed))
				}
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", 0)
				m.run(90 * time.Second)
				s.wantWithinBudget(t, p)
			})
		}
	}
}

// The source made its first group 4 s before it is heard, and sends no more for a time.
func TestAStalledSourcesLastBriefGroupIsNotServedAsFresh(t *testing.T) {
	const heard = 28300 * time.Millisecond
	for _, track := range []string{"video", "audio"} {
		for _, period := range []time.Duration{40 * time.Millisecond, 400 * time.Millisecond} {
			for _, declared := range []time.Duration{0, period} {
				for _, silent := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
					t.Run(fmt.Sprintf("%s/%v/declared %v/silent for %v", track, period, declared, silent), func(t *testing.T) {
						m := pair(t)
						m.run(24*time.Second - period - m.clock())
						p := programme{period: period, captured: true, declared: media.Declaration{Period: declared}}
						p.sent = func(made time.Duration) time.Duration {
							return max(heard, heldUp(24*time.Second+period, heard+silent)(made))
						}
						m.encode("in1", "news", "main", 0, nil).air(track, p)
						s := m.view(track, media.DefaultBudget)
						if m.run(10 * time.Second); len(s.groups) < 5 {
							t.Errorf("only %d groups came", len(s.groups))
						}
						s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * period })
					})
				}
			}
		}
	}
}

func TestAPeriodThatIsStatedTooLongDoesNotStopASourceThatPlays(t *testing.T) {
	for _, length := range []time.Duration{time.Second, 1800 * time.Millisecond} {
		t.Run(length.String(), func(t *testing.T) {
			m := listed(t, everyTwoSeconds)
			m.airVideo("in1", "main", 0, programme{period: length, gap: 100 * time.Millisecond, unstamped: true})
			s := m.view("video", 0)
			m.run(20 * time.Second)
			s.wantUnbroken(t, 0)
		})
	}
}
