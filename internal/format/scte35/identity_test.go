package scte35_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/format/scte35"
)

func TestACueIsKnownByWhatItSaysAndWhen(t *testing.T) {
	for name, c := range map[string]struct {
		a, b  []byte
		apart time.Duration
		same  bool
	}{
		"on another encoder's timeline": {cuetest.Break(1, 900), cuetest.Break(1, 77000), 40 * time.Millisecond, true},
		"another event":                 {cuetest.Break(1, 900), cuetest.Break(2, 900), 0, false},
		"its id, used again":            {cuetest.Break(1, 900), cuetest.Break(1, 450900), 5 * time.Second, false},
		"an immediate one's repeat":     {cuetest.BreakNow(1), cuetest.BreakNow(1), 5 * time.Second, true},
		"an immediate one, much later":  {cuetest.BreakNow(1), cuetest.BreakNow(1), time.Minute, false},
	} {
		a, _ := scte35.Identify(c.a)
		if b, ok := scte35.Identify(c.b); !ok || a.Same(b, c.apart) != c.same {
			t.Errorf("%s: same is not %v", name, c.same)
		}
	}
	whole := cuetest.Break(1, 900)
	for n := range 18 {
		if _, ok := scte35.Identify(whole[:n]); ok {
			t.Errorf("%d bytes pass for a cue", n)
		}
	}
}
