package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestASourceWhosePeriodIsStatedTooLongPlaysWithoutABreak(t *testing.T) {
	m := pair(t)
	m.encode("in1", "news", "main", 0, nil).air("video", programme{period: 1800 * time.Millisecond, declared: media.Declaration{Period: 2 * time.Second}})
	s := m.view("video", media.DefaultBudget)
	if m.run(20 * time.Second); len(s.times) < 5 {
		t.Fatalf("only %d groups came", len(s.times))
	}
	for i, at := range s.times[1:] {
		if wait := at - s.times[i]; wait > 3*time.Second {
			t.Errorf("playback stopped for %v", wait)
		}
	}
}
