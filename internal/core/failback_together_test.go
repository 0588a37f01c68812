package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/lineup"
)

// A viewer who moves between two edges would otherwise go back and forth between the sources.
func TestAnEdgeThatHasOnlyChangedPathFailsBackWithItsNeighbour(t *testing.T) {
	m := newMesh(t, "edge", "other", "in1", "in2")
	for _, link := range [][2]string{{"edge", "in1"}, {"edge", "other"}, {"other", "in1"}, {"edge", "in2"}, {"other", "in2"}} {
		m.link(link[0], link[1])
	}
	m.run(22 * time.Second)
	main := m.encodeNews("in1", "main", 0)
	m.encodeNews("in2", "backup", 100)
	m.run(5 * time.Second)
	here, there := m.watch("edge", "news", "video"), m.watch("other", "news", "video")
	for range 3 {
		m.run(60500 * time.Millisecond)
		m.unlink("edge", "in1")
		m.run(5500 * time.Millisecond)
		m.link("edge", "in1")
	}
	here.mustSee(2*time.Minute, "main")
	main.leave(false)
	m.run(2 * time.Second)
	m.encodeNews("in1", "main", 0)
	there.mustSee(18*time.Second, "main backup main")
	here.mustSee(0, "main backup main")
}

// A source's failures are held against it by whichever path it returns.
func TestAnEdgeWithANewPathToAFailingSourceFailsBackWithItsNeighbour(t *testing.T) {
	m := newMesh(t, "edge", "other", "in1", "in2")
	for _, link := range [][2]string{{"edge", "in1"}, {"edge", "other"}, {"other", "in1"}, {"edge", "in2"}, {"other", "in2"}} {
		m.link(link[0], link[1])
	}
	m.run(22 * time.Second)
	main := m.encodeNews("in1", "main", 0)
	m.encodeNews("in2", "backup", 100)
	m.run(5 * time.Second)
	here, there := m.watch("edge", "news", "video"), m.watch("other", "news", "video")
	for crash := range 3 {
		m.run(60500 * time.Millisecond)
		if main.leave(false); crash == 2 {
			m.unlink("edge", "in1")
		}
		m.run(3500 * time.Millisecond)
		main = m.encodeNews("in1", "main", 0)
	}
	here.mustSee(time.Minute, "main backup main backup main backup main")
	for i, g := range here.groups {
		if theirs := there.groups[i]; g.Seq != theirs.Seq || g.Source != theirs.Source {
			t.Fatalf("one edge had group %d from %s, and the other %d from %s", g.Seq, g.Source, theirs.Seq, theirs.Source)
		}
	}
}

func TestAnEdgeThatMissedASourcesEarlierFailuresFailsBackWithItsNeighbour(t *testing.T) {
	knownbug.Always(t, `one edge had group`)
	m, main, _, here := onAir(t, lineup.Entry{})
	var there *screen
	for crash := range 3 {
		if m.run(40500 * time.Millisecond); crash == 2 {
			there = m.joinLate()
		}
		m.run(20 * time.Second)
		main.leave(false)
		m.run(3500 * time.Millisecond)
		main = m.encodeNews("in1", "main", 0)
	}
	there.mustSee(time.Minute, "main backup main")
	for i, g := range here.groups[len(here.groups)-len(there.groups):] {
		if theirs := there.groups[i]; g.Source != theirs.Source {
			t.Fatalf("one edge had group %d from %s, and the other %d from %s", g.Seq, g.Source, theirs.Seq, theirs.Source)
		}
	}
}

func TestAnEdgeThatMissedASourcesEarlierStallsFailsBackWithItsNeighbour(t *testing.T) {
	knownbug.Always(t, `groups differ`)
	m := newMesh(t, "edge", "in1", "in2", "late")
	m.link("edge", "in1")
	m.link("edge", "in2")
	m.run(22 * time.Second)
	first, second := heldUp(60*time.Second, 64*time.Second), heldUp(140*time.Second, 144*time.Second)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary, sent: func(at time.Duration) time.Duration { return second(first(at)) }})
	m.airVideo("in2", "backup", 100, programme{declared: byLibrary})
	here := m.watch("edge", "news", "video")
	m.run(100 * time.Second)
	there := m.joinLate()
	m.run(4 * time.Minute)
	apart := 0
	for i, g := range here.groups[len(here.groups)-len(there.groups):] {
		if g.Source != there.groups[i].Source {
			apart++
		}
	}
	if apart > 0 {
		t.Errorf("%d groups differ", apart)
	}
}

func TestViewersFailBackSoonToASourceThatTrailsThoughTheFeedOfBothComesInLongBatches(t *testing.T) {
	knownbug.Always(t, `has seen "main backup",`)
	feed := func(delay time.Duration) programme {
		const batch = 900 * time.Millisecond
		return programme{declared: byLibrary, sent: func(at time.Duration) time.Duration {
			if at < time.Minute {
				return at + delay
			}
			return at.Truncate(batch) + batch + delay
		}}
	}
	m := pair(t)
	m.airVideo("in1", "main", 0, feed(100*time.Millisecond))
	m.airVideo("in2", "backup", 100, feed(0))
	m.run(5 * time.Second)
	viewer := m.watch("edge", "news", "video")
	m.run(50*time.Second - m.clock())
	m.take("in1", "backup")
	viewer.mustSee(20*time.Second, "main backup")
	m.take("in1", "")
	viewer.mustSee(20*time.Second, "main backup main")
}

func TestAnEdgesOwnFailoverUnderManualFailbackOutlastsItsRestart(t *testing.T) {
	knownbug.Always(t, `has seen "main",`)
	m, _, _, viewer := onAir(t, manual)
	m.unlink("edge", "in1")
	m.run(6 * time.Second)
	m.link("edge", "in1")
	viewer.mustSee(30*time.Second, "main backup")
	saved := m.at("edge").Routes.Choices()

	m, _, _, _ = onAir(t, manual)
	m.at("late").Routes.Restore(m.now, saved)
	m.joinLate().mustSee(30*time.Second, "backup")
}
