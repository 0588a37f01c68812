package core_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// revise sends a catalog whose description of the video has its revision.
func (e *encoder) revise(n media.Seq) {
	e.say(catalog.Track, n, 0, fmt.Appendf(nil, `{"video":{"renditions":{"video":{"label":"r%d"}}}}`, n))
}

func (s *screen) wantRevisions(t *testing.T, want string) {
	t.Helper()
	if got := strings.Join(regexp.MustCompile(`r\d+`).FindAllString(s.story(), -1), " "); got != want {
		t.Errorf("the catalog went %s, want %s", got, want)
	}
}

// movedSource returns two connections of one process. The first has had the first catalog, and the viewer the third, from the second.
func movedSource(t *testing.T, m *mesh) (s *screen, first, second *encoder) {
	m.process = 7
	s = m.view(catalog.Track, 0)
	first = m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.run(time.Second)
	first.revise(1)
	m.run(6 * time.Second)
	first.gone = true
	second = m.airVideo("in2", "main", 0, programme{declared: byLibrary})
	m.run(time.Second)
	second.revise(3)
	m.run(8 * time.Second)
	s.wantRevisions(t, "r1 r3")
	return s, first, second
}

func TestACatalogThatWasHeldUpOnASourcesEarlierConnectionIsNotServed(t *testing.T) {
	withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
		s, first, second := movedSource(t, m)
		first.gone = false
		first.revise(2)
		m.run(5 * time.Second)
		second.leave(false)
		m.run(10 * time.Second)
		s.wantRevisions(t, "r1 r3")
		first.revise(4)
		m.run(100 * time.Millisecond)
		s.wantRevisions(t, "r1 r3 r4")
	})
}

func TestARestartedSourcesFirstCatalogIsServed(t *testing.T) {
	withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
		s, first, second := movedSource(t, m)
		first.leave(false)
		second.leave(false)
		m.process++
		again := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
		m.run(time.Second)
		again.revise(0)
		m.run(3 * time.Second)
		s.wantRevisions(t, "r1 r3 r0")
	})
}

// reviser is a screen that hears whose catalog is in force, as a library must.
type reviser struct {
	screen
	revision media.Revision
}

func (r *reviser) Deliver(g *media.Group)         { r.revision = g.Revision; r.screen.Deliver(g) }
func (r *reviser) Revise(revision media.Revision) { r.revision = revision }

func TestACatalogIsTheStandbysOnceThatLeadsThoughItSaysTheSame(t *testing.T) {
	m := eventful(t)
	r := &reviser{screen: screen{m: m}}
	if _, err := m.at("edge").Watch(m.now, "news", catalog.Track, 0, r); err != nil {
		t.Fatal(err)
	}
	m.process = 7
	main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.process = 8
	backup := m.airVideo("in2", "backup", 100, programme{declared: byLibrary})
	m.run(3 * time.Second)
	main.revise(1)
	backup.revise(1)
	if m.run(3 * time.Second); r.revision != (media.Revision{Process: 7, Seq: 1}) {
		t.Errorf("the revision is %v", r.revision)
	}
	main.leave(false)
	if m.run(3 * time.Second); r.revision != (media.Revision{Process: 8, Seq: 1}) || len(r.groups) != 1 {
		t.Errorf("after %d groups the revision is %v", len(r.groups), r.revision)
	}
}
