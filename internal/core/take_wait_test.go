package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

func TestATakenSourceIsBackSoonHoweverOftenItHasFailed(t *testing.T) {
	m, _, backup, viewer := onAir(t, lineup.Entry{})
	m.take("in1", "backup")
	viewer.mustSee(4*time.Second, "main backup")
	for failures := 1; failures <= 6; failures++ {
		backup.stallFor(3 * time.Second)
		viewer.mustSee(6*time.Second, "main backup"+strings.Repeat(" main backup", failures))
		m.run(6 * time.Second)
	}
}

func TestATakenSourceThatRestartsIsBackWithItsSecondGroup(t *testing.T) {
	m, _, backup, viewer := onAir(t, lineup.Entry{})
	m.take("in1", "backup")
	viewer.mustSee(4*time.Second, "main backup")
	for failures := 1; failures <= 8; failures++ {
		backup.leave(false)
		m.run(time.Duration(failures) * 700 * time.Millisecond)
		backup = m.encodeNews("in2", "backup", 5)
		viewer.mustSee(6100*time.Millisecond, "main backup"+strings.Repeat(" main backup", failures))
		m.run(6 * time.Second)
	}
}

// Viewers go back to it twice. After that it must first be on time for 6 s.
func TestATakenSourceThatFlapsDoesNotOscillate(t *testing.T) {
	for name, fail := range map[string]func(*mesh, *encoder) *encoder{
		"stalls": func(_ *mesh, e *encoder) *encoder { e.stallFor(2 * time.Second); return e },
		"crashes": func(m *mesh, e *encoder) *encoder {
			e.leave(false)
			m.run(2 * time.Second)
			return m.encodeNews("in2", "backup", 5)
		},
	} {
		for works := time.Second; works <= 7*time.Second; works += 600 * time.Millisecond {
			m, _, backup, viewer := onAir(t, lineup.Entry{})
			m.take("in1", "backup")
			viewer.mustSee(10*time.Second, "main backup")
			for range 20 {
				backup = fail(m, backup)
				m.run(works)
			}
			if seen := viewer.sources(); strings.Count(seen, "backup") > 3 || strings.Contains(seen, "skip") {
				t.Errorf("it %s after each %v, and the viewer has seen %q", name, works, seen)
			}
			if m.run(12 * time.Second); !strings.HasSuffix(viewer.sources(), "backup") {
				t.Errorf("it no longer %s after each %v, and the viewer has seen %q", name, works, viewer.sources())
			}
		}
	}
}
