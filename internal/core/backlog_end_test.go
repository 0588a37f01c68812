package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// The source makes group 1012 from 24 s on, and stalls at its end. It opens with that group when it is first heard, at 28.3 s.
func TestAStalledSourcesLastGroupIsNotServedAsFresh(t *testing.T) {
	knownbug.Always(t, `group 1012 was delivered at the age of`)
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{sent: func(made time.Duration) time.Duration {
		if made < 26*time.Second {
			return 28300 * time.Millisecond
		}
		return max(made, 29300*time.Millisecond)
	}})
	s := m.view("video", media.DefaultBudget)
	if m.run(16 * time.Second); len(s.groups) < 3 {
		t.Errorf("only %d groups came", len(s.groups))
	}
	for i, g := range s.groups {
		if age := s.times[i] - time.Duration(g.Seq-1000)*2*time.Second; age > media.DefaultBudget {
			t.Errorf("group %d was delivered at the age of %v", g.Seq, age)
		}
	}
}
