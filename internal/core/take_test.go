package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/pattern"
)

// listNews gives some relays a line-up with one entry.
func (m *mesh) listNews(entry lineup.Entry, relays ...string) {
	for _, name := range relays {
		m.at(name).SetLineup(lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.Subtree("news"), Entry: entry}))
	}
}

func (m *mesh) unlink(a, b string) {
	m.at(a).LinkDown(m.now, b)
	m.at(b).LinkDown(m.now, a)
	m.flight = slices.DeleteFunc(m.flight, func(p parcel) bool { return p.from == a && p.to == b || p.from == b && p.to == a })
}

func (m *mesh) take(relay, source string) status.Take {
	routes := m.at(relay).Routes
	take, err := routes.Take(m.now, status.Take{Channel: "news", Source: source, Holder: "alice", Version: status.Stamp(m.now, routes.TakeOf("news"))})
	if err != nil {
		m.t.Fatal(err)
	}
	return take
}

// onAir returns a pair that a viewer is watching at edge. Only the ingresses have the entry. The relay "late" is not linked yet.
func onAir(t *testing.T, entry lineup.Entry) (m *mesh, main, backup *encoder, viewer *screen) {
	m = newMesh(t, "edge", "in1", "in2", "late")
	m.link("edge", "in1")
	m.link("edge", "in2")
	m.listNews(entry, "in1", "in2")
	m.run(22 * time.Second)
	main, backup = m.encodeNews("in1", "main", 0), m.encodeNews("in2", "backup", 5)
	m.run(5 * time.Second)
	viewer = m.watch("edge", "news", "video")
	m.run(10 * time.Second)
	return m, main, backup, viewer
}

// joinLate starts a relay that knows nothing, and a viewer there.
func (m *mesh) joinLate() *screen {
	m.link("late", "edge")
	m.run(200 * time.Millisecond)
	return m.watch("late", "news", "video")
}

func (s *screen) mustSee(after time.Duration, want string) {
	s.m.t.Helper()
	if s.m.run(after); s.sources() != want {
		s.m.t.Fatalf("at %v the viewer has seen %q, want %q", s.m.clock(), s.sources(), want)
	}
}

func TestATakenSourceComesAtOnceAndStillFailsOver(t *testing.T) {
	m, _, backup, viewer := onAir(t, lineup.Entry{})
	m.take("in1", "backup")
	viewer.mustSee(4*time.Second, "main backup")
	if left := m.at("in1").Routes.Unconfirmed("news"); left != nil {
		t.Errorf("%v sent no receipt", left)
	}
	m.joinLate().mustSee(10*time.Second, "backup")
	backup.leave(false)
	viewer.mustSee(4*time.Second, "main backup main")
	m.encodeNews("in2", "backup", 5)
	viewer.mustSee(20*time.Second, "main backup main backup")
	m.take("late", "")
	viewer.mustSee(20*time.Second, "main backup main backup main")
}

func TestARelayThatHasNotHadATakeIsNamed(t *testing.T) {
	m, _, _, _ := onAir(t, lineup.Entry{})
	m.each = append(m.each, func() {
		m.flight = slices.DeleteFunc(m.flight, func(p parcel) bool { return p.to == "in2" })
	})
	m.take("in1", "main")
	m.run(time.Second)
	if left := m.at("in1").Routes.Unconfirmed("news"); !slices.Equal(left, []string{"in2"}) {
		t.Errorf("%v sent no receipt", left)
	}
}

func TestARelayThatWasCutOffLearnsOfATakeAndRevivesNone(t *testing.T) {
	m, _, _, _ := onAir(t, lineup.Entry{})
	m.link("late", "edge")
	m.take("edge", "backup")
	m.run(time.Second)
	m.unlink("late", "edge")
	ended := m.take("edge", "")
	m.run(2 * time.Minute)
	m.link("late", "edge")
	m.run(time.Second)
	for _, n := range m.relays {
		if got := n.Routes.TakeOf("news"); got != ended {
			t.Errorf("%s has %+v, want %+v", n.name, got, ended)
		}
	}
}

func TestAKeptTakeIsRestoredUnlessTheMeshHasALaterOne(t *testing.T) {
	kept := status.Take{Channel: "news", Source: "backup", Holder: "bob", Relay: "in1", Version: 7}
	older := status.Take{Channel: "news", Source: "main", Holder: "bob", Relay: "in1", Version: 6}
	m, _, _, viewer := onAir(t, lineup.Entry{})
	for _, take := range []status.Take{older, kept, older} {
		m.at("in1").Routes.Restore(m.now, status.Choices{Takes: []status.Take{take}})
	}
	viewer.mustSee(20*time.Second, "main backup")

	m, _, _, viewer = onAir(t, lineup.Entry{})
	m.take("in1", "main") // in ignorance of it, since every relay has restarted
	m.at("in1").Routes.Restore(m.now, status.Choices{Takes: []status.Take{kept}})
	viewer.mustSee(20*time.Second, "main")
}

func TestPreferIsALastingTakeThatAnotherOutranks(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{Prefer: "backup"})
	m.take("edge", "main")
	viewer.mustSee(4*time.Second, "backup main")
	m.take("edge", "")
	viewer.mustSee(4*time.Second, "backup main backup")
	m.listNews(lineup.Entry{}, "in1", "in2")
	viewer.mustSee(20*time.Second, "backup main backup main")
}

func TestManualFailbackWaitsForTheOperator(t *testing.T) {
	for name, fail := range map[string]func(*mesh, *encoder){
		"the source crashes": func(m *mesh, main *encoder) {
			main.leave(false)
			m.run(3 * time.Second)
			m.encodeNews("in1", "main", 0)
		},
		"it finishes": func(m *mesh, main *encoder) {
			main.leave(true)
			m.run(3 * time.Second)
			m.encodeNews("in1", "main", 0)
		},
		"it stalls for a group": func(_ *mesh, main *encoder) { main.stallFor(2500 * time.Millisecond) },
		"its ingress is cut off": func(m *mesh, _ *encoder) {
			m.unlink("edge", "in1")
			m.run(10 * time.Second)
			m.link("edge", "in1")
		},
		"it is late with one group": func(m *mesh, _ *encoder) { m.heldUp[[2]string{"in1", "edge"}] = m.now.Add(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			m, main, _, viewer := onAir(t, lineup.Entry{Manual: true})
			fail(m, main)
			viewer.mustSee(time.Minute, "main backup")
			elsewhere := "backup"
			if name == "its ingress is cut off" || name == "it is late with one group" { // only the edge's link failed
				elsewhere = "main"
			}
			m.joinLate().mustSee(30*time.Second, elsewhere)
			m.take("late", "")
			viewer.mustSee(20*time.Second, "main backup main")
		})
	}
}

func TestManualFailbackNeedsNoViewerAndHoldsForATakenSourceToo(t *testing.T) {
	m, main, backup, viewer := onAir(t, lineup.Entry{Manual: true})
	viewer.watch.Close(m.now)
	main.leave(false)
	m.run(3 * time.Second)
	m.encodeNews("in1", "main", 0)
	m.run(20 * time.Second)
	viewer = m.joinLate()
	viewer.mustSee(20*time.Second, "backup")

	m.take("edge", "backup")
	m.run(time.Second)
	backup.leave(false)
	m.run(3 * time.Second)
	m.encodeNews("in2", "backup", 5)
	viewer.mustSee(time.Minute, "backup main")
}

func TestOneRelaysTroubleMovesNobodyElseUnderManualFailback(t *testing.T) {
	m, _, backup, viewer := onAir(t, lineup.Entry{Manual: true})
	m.unlink("edge", "in2") // to which the main source seems lost
	m.run(10 * time.Second)
	m.link("edge", "in2")
	m.run(20 * time.Second)
	backup.leave(false)
	m.run(5 * time.Second)
	m.encodeNews("in2", "backup", 5)
	if viewer.mustSee(20*time.Second, "main"); m.at("edge").Routes.TakeOf("news").Version > 0 {
		t.Errorf("the standby's faults made a take: %+v", m.at("edge").Routes.TakeOf("news"))
	}

	taken := m.take("edge", "backup")
	m.run(10 * time.Second)
	m.heldUp[[2]string{"in2", "edge"}] = m.now.Add(3 * time.Second)
	if viewer.mustSee(30*time.Second, "main backup main backup"); m.at("in1").Routes.TakeOf("news") != taken {
		t.Error("an edge's slow link replaced the operator's take")
	}
}

func TestARelayThatHasJustStartedWaitsAMomentForTheTakenSource(t *testing.T) {
	for after, want := range map[time.Duration]string{200 * time.Millisecond: "backup", 3 * time.Second: "main backup"} {
		m, _, _, _ := onAir(t, lineup.Entry{})
		m.take("edge", "backup")
		m.run(time.Second)
		m.add("new")
		viewer := m.watch("new", "news", "video")
		m.link("new", "in1")
		m.unlink("in1", "edge")
		m.run(after)
		m.link("new", "in2")
		viewer.mustSee(6*time.Second, want)
	}
}

func TestTheLaterTakeWinsWhenACutHeals(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{})
	for _, source := range []string{"main", "backup", ""} { // at a relay that is cut off, and whose name sorts last
		m.take("late", source)
	}
	m.run(time.Second)
	m.take("edge", "backup")
	m.link("late", "edge")
	viewer.mustSee(30*time.Second, "main backup")
}

func TestATakeThatWasHeldUpGivesWayToALaterOne(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{})
	stale := status.Take{Channel: "news", Source: "main", Holder: "bob", Version: status.Stamp(m.now, status.Take{})}
	m.run(time.Second)
	m.take("edge", "backup")
	if _, err := m.at("edge").Routes.Take(m.now, stale); !errors.Is(err, route.ErrLaterTake) {
		t.Errorf("a relay that has the later take answers %v", err)
	}
	if _, err := m.at("late").Routes.Take(m.now, stale); err != nil {
		t.Fatal(err)
	}
	m.link("late", "edge")
	viewer.mustSee(30*time.Second, "main backup")
}

func TestPreferChoosesWhileTheTakenSourceIsDead(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{Prefer: "backup"})
	third := m.encodeNews("in1", "third", 9)
	m.run(5 * time.Second)
	m.take("edge", "third")
	m.run(10 * time.Second)
	third.leave(false)
	viewer.mustSee(30*time.Second, "backup third backup")
}

func TestOnlyAnOperatorsMoveIsReportedAsATake(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{})
	m.listNews(lineup.Entry{Prefer: "backup"}, "in1", "in2")
	m.run(10 * time.Second)
	m.take("edge", "main")
	viewer.mustSee(10*time.Second, "main backup main")
	if got := m.at("edge").switches; len(got) != 2 || got[0].Cause != "failback" || got[1].Cause != "take" {
		t.Errorf("the switches are %+v", got)
	}
}

func TestATakeByARelayOfTheLastVersionCountsOnlyUnderManualFailback(t *testing.T) {
	m, _, _, viewer := onAir(t, manual)
	m.at("in1").Routes.Restore(m.now, status.Choices{Takes: []status.Take{{Channel: "news", Source: "backup", Relay: "old", Version: 1}}})
	viewer.mustSee(20*time.Second, "main backup")
	m.listNews(lineup.Entry{}, "in1", "in2")
	viewer.mustSee(20*time.Second, "main backup main")
}

func TestATakeByARelayOfTheLastVersionGivesWayToAnOperators(t *testing.T) {
	m, _, _, viewer := onAir(t, manual)
	taken := m.take("edge", "backup")
	m.at("in1").Routes.Restore(m.now, status.Choices{Takes: []status.Take{{Channel: "news", Source: "main", Relay: "old", Version: taken.Version + 1}}})
	viewer.mustSee(30*time.Second, "main backup")
}

// A take is vetted by a record's count less its delay.
func TestADelayIsNotCountedTwiceWhenItsSourceIsDatedAnew(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary, sent: stepAt(30*time.Second, 700*time.Millisecond)})
	for m.run(10 * time.Second); m.clock() < 90*time.Second; m.run(250 * time.Millisecond) {
		r := m.at("edge").RoutesOf("news")[0]
		record, _ := health.Decode(r.Record)
		k := record.Tracks[0]
		count := k.Count.After(m.now.Sub(r.Recorded) - k.Delay)
		if behind := count.Apart(health.Count{At: 1000 + m.clock().Seconds()/2}); behind > 1 {
			t.Fatalf("at %v a source that is 0.7 s late seems %.1f s behind: %+v", m.clock(), behind, k)
		}
	}
}
