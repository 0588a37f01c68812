package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

// count returns how many groups a source has supplied.
func (s *screen) count(source string) (n int) {
	for _, g := range s.groups {
		if g.Source == source {
			n++
		}
	}
	return n
}

func TestUnderManualFailbackATakenSourceIsBackSoonAfterItsPath(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{Manual: true})
	m.take("in1", "backup")
	viewer.mustSee(10*time.Second, "main backup")
	before := viewer.count("main")
	m.unlink("edge", "in2")
	m.run(1300 * time.Millisecond)
	m.link("edge", "in2")
	if m.run(20 * time.Second); viewer.count("main") > before+3 {
		t.Errorf("%d groups came from the source that the operator had left", viewer.count("main")-before)
	}
}

func TestAnEdgesOwnPauseShowsNothingOfTheSourceThatWasLeft(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{})
	m.take("in1", "backup")
	viewer.mustSee(10*time.Second+200*time.Millisecond, "main backup")
	all := m.relays
	m.unlink("edge", "in1")
	m.unlink("edge", "in2")
	m.relays = all[1:]
	m.run(1500 * time.Millisecond)
	m.relays = all
	m.link("edge", "in1")
	m.run(150 * time.Millisecond)
	m.link("edge", "in2")
	if viewer.mustSee(10*time.Second, "main backup"); viewer.skipped() > 0 {
		t.Errorf("%d groups were skipped", viewer.skipped())
	}
}

func TestManualFailbackHoldsAfterACrashJustAfterTheStandbysRestart(t *testing.T) {
	m, main, backup, viewer := onAir(t, lineup.Entry{Manual: true})
	backup.leave(true)
	m.run(2500 * time.Millisecond)
	m.encodeNews("in2", "backup", 5)
	m.run(3800 * time.Millisecond)
	main.leave(false)
	m.run(2 * time.Second)
	m.encodeNews("in1", "main", 0)
	viewer.mustSee(30*time.Second, "main backup")
	m.joinLate().mustSee(10*time.Second, "backup")
}

func TestUnderManualFailbackAShortStallLeavesAllEdgesOnOneSource(t *testing.T) {
	const from, until = 41300 * time.Millisecond, 42300 * time.Millisecond
	m, p := pair(t), programme{declared: byLibrary}
	m.add("late")
	m.listNews(lineup.Entry{Manual: true}, "in1", "in2")
	m.airVideo("in2", "backup", 5, p)
	p.sent = func(at time.Duration) time.Duration {
		if at >= from {
			return max(at, until)
		}
		return at
	}
	m.airVideo("in1", "main", 0, p)
	m.run(9 * time.Second)
	viewer := m.watch("edge", "news", "video")
	viewer.mustSee(30*time.Second, "main backup")
	m.joinLate().mustSee(10*time.Second, "backup")
}

func TestUnderManualFailbackATakenSourceIsBackSoonAfterAFaultThatCostsItNoPlace(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{Manual: true})
	m.take("in1", "backup")
	viewer.mustSee(10*time.Second, "main backup")
	before := viewer.count("main")
	m.heldUp[[2]string{"in2", "edge"}] = m.now.Add(2 * time.Second) // and the link stays up
	if viewer.mustSee(30*time.Second, "main backup main backup"); viewer.count("main") > before+3 {
		t.Errorf("%d groups came from the source that the operator had left", viewer.count("main")-before)
	}
}

func TestManualFailbackHoldsAfterACrashInTheStandbysFirstGroup(t *testing.T) {
	m, main, backup, viewer := onAir(t, lineup.Entry{Manual: true})
	backup.leave(true)
	m.run(2900 * time.Millisecond)
	m.encodeNews("in2", "backup", 5)
	m.run(1500 * time.Millisecond)
	main.leave(false)
	m.run(300 * time.Millisecond)
	m.encodeNews("in1", "main", 0)
	viewer.mustSee(30*time.Second, "main backup")
	m.joinLate().mustSee(10*time.Second, "backup")
}

func TestAFailoverOutlastsARestartInWhichTheFailedSourcesRelayIsFirst(t *testing.T) {
	m, main, _, _ := onAir(t, manual)
	main.stallFor(10 * time.Second)
	saved := m.at("edge").Routes.Choices()

	m = newMesh(t, "in1")
	m.listNews(manual, "in1")
	m.at("in1").Routes.Restore(m.now, saved)
	m.encodeNews("in1", "main", 0)
	m.run(30 * time.Second)
	m.add("edge")
	m.add("in2")
	m.listNews(manual, "in2")
	m.link("edge", "in1")
	m.link("edge", "in2")
	m.run(500 * time.Millisecond)
	m.encodeNews("in2", "backup", 5)
	m.run(10 * time.Second)
	m.watch("edge", "news", "video").mustSee(40*time.Second, "backup")
}

// A record's times count from when it was made, and the slate and a new source place themselves by them.
func TestATakeDoesNotMakeItsSourcesRecordSeemNewer(t *testing.T) {
	m, _, _, viewer := onAir(t, lineup.Entry{Manual: true})
	m.run(20 * time.Second)
	routes := m.at("edge").Routes
	before := routes.Health(routes.Routes("news")[0])
	m.take("in1", "main")
	viewer.mustSee(2*time.Second, "main")
	if after := routes.Health(routes.Routes("news")[0]); after.Record == before.Record || after.Made.Sub(before.Made).Abs() > 100*time.Millisecond {
		t.Errorf("the record was made at %v, and once it says that the source keeps its place, at %v", before.Made, after.Made)
	}
}
