package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/status"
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

// When the source in use dies, the edge looks for the damped one by other paths. Asking is no sign that it is there.
func TestADampedSourceThatIsAwayIsNeverShownAsActive(t *testing.T) {
	for wait := time.Second; wait < 8*time.Second; wait += 700 * time.Millisecond {
		m := newMesh(t, "edge", "t1", "t2", "in1", "in2")
		for _, transit := range []string{"t1", "t2"} {
			for _, other := range []string{"edge", "in1", "in2"} {
				m.link(transit, other)
			}
		}
		m.run(22 * time.Second)
		backup := m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true}})
		m.watch("edge", "news", "video")
		for range 3 {
			m.run(2 * time.Second)
			e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
			m.run(6 * time.Second)
			e.leave(false)
		}
		m.run(wait)
		backup.leave(false)
		edge, listed := m.at("edge"), false
		for end := m.clock() + 2*time.Second; m.clock() < end; m.run(core.TickEvery) {
			for _, r := range edge.Routes.Routes("news") {
				state := edge.Held(status.Route{Channel: "news", Source: r.Source, Hops: r.Hops, State: "unstable"}).State
				if r.Source == "main" && state != "unstable" {
					t.Fatalf("%v after it left, and %v after the backup did, main is %s", wait+2*time.Second-(end-m.clock()), 2*time.Second-(end-m.clock()), state)
				}
				listed = listed || r.Source == "main" && r.Unstable
			}
		}
		if !listed {
			t.Fatalf("main was not listed %v after it left", wait)
		}
	}
}
