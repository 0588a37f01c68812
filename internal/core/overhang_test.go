package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// bySegments sends each picture once the segment with the next is over, as ffmpeg does if it reads HLS unpaced.
func bySegments(at time.Duration) time.Duration {
	return (at + 40*time.Millisecond).Truncate(2*time.Second) + 2*time.Second
}

// It stalls from 70 to 77 s, and then sends its backlog.
func TestAFeedOfSegmentsIsServedOnceItIsLateForGood(t *testing.T) {
	const overhang = 2 * time.Second
	for name, p := range map[string]programme{"library": {declared: byLibrary}, "media time": {captured: true}} {
		for _, paired := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/paired=", paired), func(t *testing.T) {
				m := pair(t)
				p.sent = func(at time.Duration) time.Duration { return heldUp(70*time.Second, 77*time.Second)(bySegments(at)) }
				if m.airVideo("in1", "main", 0, p); paired {
					m.airVideo("in2", "backup", 100, p)
				}
				s := m.view("video", media.DefaultBudget)
				m.run(120*time.Second - m.clock())
				before, after := 0, 0
				for i, g := range s.groups {
					switch at := s.times[i]; {
					case at-time.Duration(g.Seq-1000)*2*time.Second > media.DefaultBudget+overhang || at > 30*time.Second && at < 46*time.Second:
						t.Errorf("group %d came at %v", g.Seq, at)
					case at >= 50*time.Second && at < 70*time.Second:
						before++
					case at >= 102*time.Second:
						after++
					}
				}
				if before < 10 || after < 9 {
					t.Errorf("groups came at %v", s.times)
				}
			})
		}
	}
}
