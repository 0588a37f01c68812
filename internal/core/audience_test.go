package core_test

import (
	"testing"
	"time"
)

func TestAnIngressKnowsWhetherItsSideWatchesASource(t *testing.T) {
	for _, relay := range []string{"in1", "edge"} {
		m := pair(t)
		main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
		expect := func(when string, want bool) {
			t.Helper()
			if m.run(3 * time.Second); m.at("in1").Watched("news", "main") != want {
				t.Errorf("viewer at %s: %s, watched is not %v", relay, when, want)
			}
		}
		expect("at first", false)
		s := m.watch(relay, "news", "video")
		expect("with a viewer", true)
		s.watch.Close(m.now)
		expect("once it has left", false)
		main.gone = true // it sends nothing, as to a side that it has left
		m.run(20 * time.Second)
		m.watch(relay, "news", "video")
		for range 5 {
			expect("with a viewer who waits", true)
		}
	}
}
