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
