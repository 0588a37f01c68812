package core_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// state plays steps on the catalog's track: "+2" begins version 2 and writes it, ".2" finishes it, "x2" aborts it, and "_" waits.
func (e *encoder) state(steps string) {
	e.Info(catalog.Track, media.Info{Timescale: 1000})
	for step := range strings.FieldsSeq(steps) {
		n, _ := strconv.ParseUint(step[1:], 10, 64)
		switch seq := media.Seq(n); step[0] {
		case '+':
			e.Begin(e.m.now, catalog.Track, seq)
			e.Frame(e.m.now, catalog.Track, seq, media.AppendFrame(nil, 0, fmt.Append(nil, "version ", seq)))
		case '.':
			e.End(e.m.now, catalog.Track, seq)
		case 'x':
			e.Abort(e.m.now, catalog.Track, seq)
		default:
			e.m.run(time.Second)
		}
	}
}

// text returns the first frame of the last group.
func (s *screen) text() string {
	if len(s.groups) == 0 {
		return ""
	}
	_, payload, _ := s.groups[len(s.groups)-1].Frames[0].Split()
	return string(payload)
}

// A source's groups are read side by side, so they reach the core in any order.
func TestTheHighestFinishedStateIsInForce(t *testing.T) {
	for name, steps := range map[string]string{
		"in order":                        "+1 .1 +2 .2",
		"overtaken":                       "+2 .2 +1 .1",
		"overtaken before it is finished": "+2 +1 .1 .2",
		"the next is aborted":             "+2 .2 _ +3 _ x3",
		"the next two are aborted":        "+2 .2 _ +3 +4 _ x3 x4",
		"overtaken by an aborted one":     "+1 .1 _ +3 +2 .2 _ x3",
		"finished after the next began":   "+1 .1 _ +2 +3 .2 _ x3",
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			e, early := m.encode("in1", "news", "main", 0, nil), m.watch("edge", "news", catalog.Track)
			m.run(time.Second)
			e.state(steps)
			m.run(time.Minute)
			screens := map[string]*screen{"a viewer": early, "a joiner": m.watch("in2", "news", catalog.Track)}
			m.run(time.Second)
			for who, s := range screens {
				if got := s.text(); got != "version 2" {
					t.Errorf("a minute later %s has %q; signals: %v", who, got, s.signals)
				}
			}
		})
	}
}

// The source restarts, and its new catalogs have to be numbered above the first.
func TestStateNumbersStayWithin62Bits(t *testing.T) {
	m := pair(t)
	s := m.watch("edge", "news", catalog.Track)
	for _, seq := range []uint64{1<<62 - 2, 0, 1} {
		e := m.encode("in1", "news", "main", 0, nil)
		m.run(time.Second)
		e.state(fmt.Sprintf("+%d .%d _", seq, seq))
	}
	if len(s.groups) != 3 || s.groups[2].Seq >= 1<<62-1 {
		t.Errorf("%d catalogs came, the last numbered %d", len(s.groups), s.groups[len(s.groups)-1].Seq)
	}
}

// The main source is paused, and misses a change of catalog. The standby supplies the video, and crashes.
func TestStateDoesNotGoBackToTheSourceThatWasLeft(t *testing.T) {
	m := pair(t)
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
	backup := m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true}})
	m.watch("edge", "news", "video")
	s := m.watch("edge", "news", catalog.Track)
	m.run(time.Second)
	main.state("+1 .1")
	backup.state("+1 .1 _ _ _ _ _")
	main.gone = true
	backup.state("+2 .2 _ _ _ _")
	backup.leave(false)
	if m.run(2 * time.Second); s.text() != "version 2" {
		t.Errorf("the viewer has %q", s.text())
	}
}

// The standby is paused, and misses a change of catalog. The main source then crashes, and the standby wakes.
func TestStateDoesNotGoBackToAPausedSources(t *testing.T) {
	for woken, want := range map[string]string{"+2 .2": "version 2", "": "version 1"} {
		t.Run(want, func(t *testing.T) {
			m := pair(t)
			main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
			backup := m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true}})
			video, s := m.watch("edge", "news", "video"), m.watch("edge", "news", catalog.Track)
			m.run(time.Second)
			main.state("+1 .1")
			backup.state("+1 .1 _ _ _ _ _")
			backup.gone = true
			main.state("+2 .2 _ _")
			main.leave(false)
			if m.run(2 * time.Second); s.text() != "version 2" {
				t.Errorf("while the standby is paused the viewer has %q", s.text())
			}
			backup.gone, backup.tracks["video"].open = false, false
			backup.state(woken)
			if m.run(4200 * time.Millisecond); s.text() != want || video.groups[len(video.groups)-1].Source != "backup" {
				t.Errorf("once the standby supplies video the viewer has %q; signals: %v", s.text(), video.signals)
			}
		})
	}
}

// twoWithCatalogs returns sources whose ingresses take their video, though nobody watches it. Each has sent version 1.
func twoWithCatalogs(m *mesh) (main, backup *encoder) {
	main = m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
	backup = m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true}})
	for _, e := range []*encoder{main, backup} {
		e.Declare("video", media.Declaration{Period: 2 * time.Second, Whole: true})
	}
	m.run(100 * time.Millisecond)
	main.state("+1 .1")
	backup.state("+1 .1 _ _ _ _ _")
	return main, backup
}

// The standby is paused, and misses a change. The main source then crashes.
func TestStateDoesNotGoBackWhereNoMediaIsWatched(t *testing.T) {
	for name, c := range map[string]struct {
		joinsLate    bool
		beforeCrash  time.Duration
		woken, after string
	}{
		"the standby catches up":          {false, 2 * time.Second, "+2 .2", "version 2"},
		"the standby is different":        {false, 2 * time.Second, "", "version 1"},
		"it all happens at once":          {false, 100 * time.Millisecond, "+2 .2", "version 2"},
		"the edge hears of both together": {true, 2 * time.Second, "+2 .2", "version 2"},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			main, backup := twoWithCatalogs(m)
			var s *screen
			if !c.joinsLate {
				s = m.watch("edge", "news", catalog.Track)
				m.run(time.Second)
			}
			backup.gone = true
			main.state("+2 .2")
			if m.run(c.beforeCrash); c.joinsLate {
				s = m.watch("edge", "news", catalog.Track)
				m.run(time.Second)
			}
			seen := len(s.groups)
			main.leave(false)
			if m.run(20 * time.Second); s.text() != "version 2" || len(s.groups) > seen {
				t.Errorf("while the standby is paused the viewer has %q", s.text())
			}
			backup.gone, backup.tracks["video"].open = false, false
			m.run(300 * time.Millisecond)
			backup.state(c.woken)
			if m.run(4 * time.Second); s.text() != c.after || c.after == "version 2" && len(s.groups) > seen || len(s.signals) > 0 {
				t.Errorf("once it is back the viewer has %q, after %d more; signals: %v", s.text(), len(s.groups)-seen, s.signals)
			}
		})
	}
}

// Ping implements contract.Pinger.
func (e *encoder) Ping() time.Duration {
	if !e.gone {
		e.answered = e.m.now
	}
	return e.m.now.Sub(e.answered)
}

// No media tells its ingress that the source is paused, so it is asked.
func TestStateDoesNotGoBackToAPausedSourceWithNoMedia(t *testing.T) {
	m := pair(t)
	main, backup := m.encode("in1", "news", "main", 0, nil), m.encode("in2", "news", "backup", 100, nil)
	s := m.watch("edge", "news", catalog.Track)
	m.run(time.Second)
	backup.state("+1 .1")
	backup.gone = true
	main.state("+1 .1 _ _ +2 .2 _ _")
	m.run(2 * time.Second)
	main.leave(false)
	if m.run(5 * time.Second); s.text() != "version 2" {
		t.Errorf("the viewer has %q", s.text())
	}
}

func TestARunningStandbyWithNoMediaTakesOverTheState(t *testing.T) {
	m := pair(t)
	main, backup := m.encode("in1", "news", "main", 0, nil), m.encode("in2", "news", "backup", 100, nil)
	s := m.watch("edge", "news", catalog.Track)
	m.run(time.Second)
	backup.state("+1 .1")
	main.state("+1 .1 _ _ +2 .2 _ _")
	m.run(2 * time.Second)
	main.leave(false)
	if m.run(100 * time.Millisecond); s.text() != "version 1" {
		t.Errorf("the viewer has %q", s.text())
	}
}

// A standby that has been running all along has missed nothing, however old its catalog is.
func TestARunningStandbysStateFollowsAtOnce(t *testing.T) {
	m := pair(t)
	main, _ := twoWithCatalogs(m)
	s := m.watch("edge", "news", catalog.Track)
	main.state("+2 .2 _ _ _")
	main.leave(false)
	if m.run(100 * time.Millisecond); s.text() != "version 1" {
		t.Errorf("the viewer has %q", s.text())
	}
}

// The standby changes its catalog. A viewer who comes from another edge may have seen that, if the main source is paused.
func TestAnEdgeDoesNotStartOnTheStateOfAPausedSource(t *testing.T) {
	for paused, want := range map[bool]string{true: "version 2", false: "version 1"} {
		m := pair(t)
		main, backup := twoWithCatalogs(m)
		main.gone = paused
		backup.state("+2 .2 _ _")
		s := m.watch("edge", "news", catalog.Track)
		if m.run(time.Second); len(s.groups) != 1 || s.text() != want {
			t.Errorf("paused=%v: %d catalogs came, the last %q", paused, len(s.groups), s.text())
		}
	}
}

// A change comes by one of two paths to a source. That path then breaks, and the other is still held up.
func TestStateDoesNotGoBackToASlowerPaths(t *testing.T) {
	for _, ways := range [][2]string{{"t1", "t2"}, {"t2", "t1"}} {
		slow, fast := ways[0], ways[1]
		m := newMesh(t, "edge", "t1", "t2", "in")
		for _, transit := range ways {
			m.link("edge", transit)
			m.link(transit, "in")
		}
		m.run(22 * time.Second)
		e, s := m.encode("in", "news", "main", 0, nil), m.watch("edge", "news", catalog.Track)
		m.run(time.Second)
		e.state("+1 .1 _")
		m.heldUp[[2]string{"in", slow}] = m.now.Add(time.Minute)
		if e.state("+2 .2 _"); s.text() != "version 2" {
			t.Errorf("while %s is slow the viewer has %q", slow, s.text())
		}
		m.at("edge").LinkDown(m.now, fast)
		m.at(fast).LinkDown(m.now, "edge")
		if m.run(3 * time.Second); s.text() != "version 2" {
			t.Errorf("once %s is lost the viewer has %q", fast, s.text())
		}
	}
}

// The viewer has seen a change, and moves once the source that made it is gone. Its new edge finds only the paused standby.
// A joiner is served that, but a mover is not while the track is cut off.
func TestStateDoesNotGoBackAtAnEdgeThatNeverSawTheChange(t *testing.T) {
	m := pair(t)
	main, backup := twoWithCatalogs(m)
	backup.gone = true
	main.state("+2 .2 _ _")
	main.leave(false)
	s := m.watch("edge", "news", catalog.Track)
	if m.run(9 * time.Second); s.text() != "version 1" || s.now != contract.CutOff || len(s.signals) != 1 {
		t.Errorf("while the standby is paused the viewer gets %q; signals: %v", s.text(), s.signals)
	}
	backup.gone, backup.tracks["video"].open = false, false
	if m.run(3 * time.Second); s.text() != "version 1" || s.now != contract.Flowing {
		t.Errorf("once it is back the viewer has %q; signals: %v", s.text(), s.signals)
	}
}

// The main source is paused, and only the standby lists a new track. The merged catalog must not lose that with the standby.
func TestStateDoesNotGoBackByAMerge(t *testing.T) {
	m := pair(t)
	main, backup := twoWithCatalogs(m)
	main.describe(2, "video", 0)
	backup.describe(2, "video", 0)
	s := m.watch("edge", "news", catalog.Track)
	m.run(3 * time.Second)
	backup.describe(3, "angle", 0)
	if m.run(100 * time.Millisecond); !strings.Contains(s.text(), "angle") || s.groups[len(s.groups)-1].Source != "main" {
		t.Fatalf("the viewer has %q", s.text())
	}
	main.gone = true
	backup.leave(false)
	if m.run(5 * time.Second); !strings.Contains(s.text(), "angle") {
		t.Errorf("while the main source is paused the viewer has %q", s.text())
	}
	main.gone, main.tracks["video"].open = false, false
	if m.run(3 * time.Second); strings.Contains(s.text(), "angle") {
		t.Errorf("once it is back the viewer has %q", s.text())
	}
}
