package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

var manual = lineup.Entry{Manual: true}

// stall has the encoder send nothing, and resume has it go on with the next group.
func (e *encoder) stall() { e.gone = true }

func (e *encoder) resume() {
	for _, k := range e.tracks {
		k.open = false
	}
	e.gone = false
}

func (e *encoder) stallFor(d time.Duration) {
	e.stall()
	e.m.run(d)
	e.resume()
}

func (m *mesh) mustKnowNoFailure() {
	m.t.Helper()
	for _, n := range m.relays {
		if failures := n.Routes.Choices().Failures; failures != nil {
			m.t.Errorf("%s has %+v", n.name, failures)
		}
	}
}

func TestNoFaultOfALinkMovesTheMeshUnderManualFailback(t *testing.T) {
	for name, fault := range map[string]func(*mesh){
		"an even split": func(m *mesh) {
			m.unlink("edge", "in2")
			m.run(10 * time.Second)
			m.link("edge", "in2")
		},
		"a stall": func(m *mesh) { m.heldUp[[2]string{"edge", "in2"}] = m.now.Add(2 * time.Second) },
		"a cut in which the source changes sides": func(m *mesh) {
			m.unlink("edge", "in2")
			m.run(2 * time.Second)
			second := m.encodeNews("in2", "main", 0)
			m.run(20 * time.Second)
			m.link("edge", "in2")
			m.run(time.Second)
			second.leave(false)
		},
	} {
		for _, taken := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				m, _, _, near := onAir(t, manual)
				if m.link("late", "in2"); taken {
					m.take("in1", "main")
				}
				m.run(time.Second)
				far := m.watch("late", "news", "video")
				m.run(10 * time.Second)
				fault(m)
				near.mustSee(time.Minute, "main")
				if m.mustKnowNoFailure(); taken && far.groups[len(far.groups)-1].Source != "main" {
					t.Errorf("main is taken, and the far viewer has seen %q", far.sources())
				} else if !taken {
					far.mustSee(0, "main backup")
				}
			})
		}
	}
}

func TestAStallOfBothSourcesCostsNeitherItsPlace(t *testing.T) {
	for _, stall := range []time.Duration{2 * time.Second, 10 * time.Second} {
		for at := time.Duration(0); at < 2*time.Second; at += 400 * time.Millisecond {
			m, main, backup, viewer := onAir(t, manual)
			viewer.watch.Close(m.now)
			m.take("in1", "main")
			m.run(at)
			main.stall()
			m.run(400 * time.Millisecond)
			backup.stallFor(stall)
			m.run(400 * time.Millisecond)
			main.resume()
			m.run(15 * time.Second)
			m.joinLate().mustSee(20*time.Second, "main")
			m.mustKnowNoFailure()
		}
	}
}

func TestAShortStallOfTheTakenSourceLastsUnderManualFailback(t *testing.T) {
	m, main, _, viewer := onAir(t, manual)
	m.take("in1", "main")
	m.run(10 * time.Second)
	main.stallFor(2500 * time.Millisecond)
	viewer.mustSee(time.Minute, "main backup")
	m.take("in1", "main")
	viewer.mustSee(4*time.Second, "main backup main")
}

func TestAStallJustAfterATakeLastsToo(t *testing.T) {
	m, main, _, viewer := onAir(t, manual)
	m.take("in1", "main")
	m.run(time.Second)
	main.stallFor(1500 * time.Millisecond)
	viewer.mustSee(time.Minute, "main backup")
}

func TestManualFailbackHoldsWithMostRelaysGone(t *testing.T) {
	m, main, _, viewer := onAir(t, manual)
	m.take("in1", "main")
	for _, name := range []string{"w", "x", "y", "z"} {
		m.add(name)
		m.link(name, "edge")
		m.run(time.Second)
		m.unlink(name, "edge")
	}
	m.run(5 * time.Second)
	main.leave(false)
	m.run(8 * time.Second)
	m.encodeNews("in1", "main", 0)
	viewer.mustSee(time.Minute, "main backup")
}

func TestASourceThatReturnsAtAnotherRelayHasLostItsPlace(t *testing.T) {
	m, main, _, viewer := onAir(t, manual)
	m.take("in1", "main")
	m.run(10 * time.Second)
	main.leave(false)
	m.run(2 * time.Second)
	m.encodeNews("in2", "main", 0)
	viewer.mustSee(time.Minute, "main backup")
}

func TestAMainSourceThatStartsLateWaitsForATake(t *testing.T) {
	for late, want := range map[time.Duration]string{2 * time.Second: "main", 25 * time.Second: "backup"} {
		m := pair(t)
		m.listNews(manual, "in1", "in2")
		m.encodeNews("in2", "backup", 5)
		viewer := m.watch("edge", "news", "video")
		m.run(late)
		m.encodeNews("in1", "main", 0)
		if m.run(time.Minute); viewer.groups[len(viewer.groups)-1].Source != want || want == "backup" && viewer.sources() != want {
			t.Errorf("main came %v late, and the viewer has seen %q", late, viewer.sources())
		}
	}
}

func TestAFailoverDoesNotOutliveManualFailback(t *testing.T) {
	m, main, _, viewer := onAir(t, manual)
	main.stallFor(10 * time.Second)
	viewer.mustSee(30*time.Second, "main backup")
	m.listNews(lineup.Entry{}, "in1", "in2")
	viewer.mustSee(30*time.Second, "main backup main")
	m.listNews(manual, "in1", "in2")
	viewer.mustSee(30*time.Second, "main backup main")
}

func TestAFailoverOutlastsARestartOfEveryRelay(t *testing.T) {
	m, main, _, _ := onAir(t, manual)
	main.stallFor(10 * time.Second)
	saved := m.at("edge").Routes.Choices()

	m, _, _, _ = onAir(t, manual)
	m.at("edge").Routes.Restore(m.now, saved)
	m.joinLate().mustSee(30*time.Second, "backup")
}

func TestAFailureIsStatedThoughTheIngressHasFailedOverItself(t *testing.T) {
	for name, fault := range map[string]func(*mesh, *encoder){
		"a stall": func(_ *mesh, main *encoder) { main.stallFor(10 * time.Second) },
		"a crash": func(m *mesh, main *encoder) {
			main.leave(false)
			m.run(15 * time.Second)
			m.encodeNews("in1", "main", 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, main, _, _ := onAir(t, manual)
			m.watch("in1", "news", "video")
			m.run(10 * time.Second)
			fault(m, main)
			m.run(20 * time.Second)
			m.joinLate().mustSee(20*time.Second, "backup")
		})
	}
}

// A crash on QUIC closes nothing, so the ingress first learns of it from the new connection.
func TestASourceThatIsBackBeforeItsCrashShowedHasLostItsPlace(t *testing.T) {
	for _, taken := range []bool{false, true} {
		for at := time.Duration(0); at < 2*time.Second; at += 400 * time.Millisecond {
			m, main, _, viewer := onAir(t, manual)
			if taken {
				m.take("in1", "main")
			}
			m.run(10*time.Second + at)
			main.stall()
			m.run(2 * time.Second)
			m.encodeNews("in1", "main", 0)
			viewer.mustSee(40*time.Second, "main backup")
			m.joinLate().mustSee(10*time.Second, "backup")
		}
	}
}
