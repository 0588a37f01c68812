package core_test

import (
	"fmt"
	"testing"
	"time"
)

// A cheap source works for 9 s and is away for 3 s, for ten minutes. A new name has to be advertised, but ranks last all the same.
func TestFlappingSourceIsDampedWhateverItsName(t *testing.T) {
	for kind, c := range map[string]struct {
		name    func(run int) string
		updates uint64
	}{
		"fixed": {func(int) string { return "main" }, 10},
		"none":  {func(int) string { return "" }, 10},
		"new":   {func(run int) string { return fmt.Sprint("run", run) }, 110},
	} {
		t.Run(kind, func(t *testing.T) {
			m := pair(t)
			m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true}})
			s := m.watch("edge", "news", "video")
			for run := range 50 {
				e := m.encode("in1", "news", c.name(run), 0, map[string]*encoded{"video": {declared: true}})
				m.run(9 * time.Second)
				if best := m.at("edge").Routes.Routes("news")[0]; run >= 3 && best.Source != "backup" {
					t.Fatalf("after %d flaps %s still ranks first", run, best.Source)
				}
				e.leave(false)
				m.run(3 * time.Second)
			}
			edge := m.at("edge")
			if changes, updates := len(edge.switches), edge.Routes.Stats().Received.Records; changes > 10 || updates > c.updates || len(s.groups) < 299 {
				t.Errorf("%d groups, %d changes of source, %d route updates", len(s.groups), changes, updates)
			}
		})
	}
}
