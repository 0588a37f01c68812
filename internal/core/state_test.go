package core_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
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

// Nobody at the edge watches media, so it cannot tell that the standby is paused.
func TestStateDoesNotGoBackWhereNoMediaIsWatched(t *testing.T) {
	knownbug.Always(t, `the viewer has "version 1"`)
	m := pair(t)
	main, backup := m.encode("in1", "news", "main", 0, nil), m.encode("in2", "news", "backup", 100, nil)
	s := m.watch("edge", "news", catalog.Track)
	m.run(time.Second)
	backup.state("+1 .1")
	main.state("+1 .1 _ _ +2 .2 _ _")
	main.leave(false)
	if m.run(time.Second); s.text() != "version 2" {
		t.Errorf("the viewer has %q", s.text())
	}
}
