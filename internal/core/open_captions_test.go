package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// These show bugs that journal/known-issues.md lists. A standby that counts lower looks like one that is late, and the reverse.

func TestACaptionOfAStandbyThatCountsLowerFillsAGapBeforeTheTwoHaveOneInCommon(t *testing.T) {
	knownbug.Always(t, `"a c"`)
	m := eventful(t)
	s := m.view("captions", media.DefaultBudget)
	main, backup := m.airPair(0)
	m.tell([]line{{main, 0, 10, 0, "a"}, {backup, 2 * time.Second, 3, 0, "b"}, {main, 8 * time.Second, 11, 0, "c"}, {backup, 8 * time.Second, 4, 0, "c"}})
	s.wantStory(t, "a b c")
}

func TestLateCaptionsInOtherWordsComeOnce(t *testing.T) {
	knownbug.Always(t, `came twice`)
	for seed := range uint64(20) {
		r, m := rand.New(rand.NewPCG(seed, 3)), eventful(t)
		s := m.view("captions", media.DefaultBudget)
		main, backup := m.airPair(0)
		var lines []line
		for n, at := 0, time.Second; n < 12; n, at = n+1, at+time.Duration(5+r.IntN(25))*100*time.Millisecond {
			lines = append(lines, line{main, at, 10 + n, at, fmt.Sprint("c", n)}, line{backup, at + 2*time.Second, 10 + n, at + time.Hour, fmt.Sprint("C", n)})
		}
		m.tell(lines)
		if got := strings.Fields(strings.ToLower(s.story())); len(slices.Compact(slices.Sorted(slices.Values(got)))) < len(got) {
			t.Errorf("some came twice: %s", s.story())
		}
	}
}
