package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// mutedPage returns a source that has just finished its audio, and the viewer of that at the edge.
func mutedPage(t *testing.T) (*mesh, *encoder, *screen) {
	m := pair(t)
	e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}, "audio": {declared: true}})
	m.run(100 * time.Millisecond)
	e.describe(1, "video", 0)
	s := m.watch("edge", "news", "audio")
	m.run(9880 * time.Millisecond)
	e.tracks["audio"].pulled = false
	e.TrackOver(m.now, "audio", true)
	return m, e, s
}

func TestATrackThatIsFinishedAloneDoesNotEndTheChannel(t *testing.T) {
	for name, c := range map[string]struct {
		then func(e *encoder)
		want contract.Condition
	}{
		"the source goes on":      {func(*encoder) {}, contract.Unavailable},
		"it crashes":              {func(e *encoder) { e.leave(false) }, contract.Unavailable},
		"it exits":                {func(e *encoder) { e.leave(true) }, contract.Ended},
		"it finishes the picture": {func(e *encoder) { e.TrackOver(e.m.now, "video", true) }, contract.Ended},
	} {
		t.Run(name, func(t *testing.T) {
			m, e, s := mutedPage(t)
			delete(e.tracks, "audio")
			m.run(2 * time.Second)
			joiner := m.watch("in2", "news", "audio")
			if m.run(7 * time.Second); s.now != contract.Unavailable || joiner.now != contract.Unavailable || strings.Contains(strings.Join(s.signals, " "), "ended") {
				t.Fatalf("the viewer had %v, and a joiner %v", s.signals, joiner.signals)
			}
			c.then(e)
			if m.run(time.Second); s.now != c.want {
				t.Errorf("signals: %v", s.signals)
			}
		})
	}
}

// moq's browser publisher holds a request for a track that is off, and finishes it when the track is on again.
func TestAFinishedTrackIsAskedForSoonAfterTheCatalogChanges(t *testing.T) {
	for _, catalogFirst := range []bool{true, false} {
		m, e, s := mutedPage(t)
		audio := e.tracks["audio"]
		delete(e.tracks, "audio")
		m.run(40 * time.Second)
		steps := []func(){func() { e.describe(2, "video", 1) }, func() { e.TrackOver(m.now, "audio", true) }}
		if !catalogFirst {
			slices.Reverse(steps)
		}
		for _, step := range steps {
			step()
			m.run(100 * time.Millisecond)
		}
		e.tracks["audio"] = audio
		if m.run(4 * time.Second); s.now != contract.Flowing {
			t.Errorf("catalog first: %v; signals: %v", catalogFirst, s.signals)
		}
	}
}

// A stock viewer leaves a track when it is told that it is unavailable, and plays the other.
func TestTheReturnOfOneTrackIsReportedWhileAnotherPlays(t *testing.T) {
	m := pair(t)
	e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}, "audio": {declared: true}})
	m.watch("edge", "news", "video")
	s, edge := m.watch("edge", "news", "audio"), m.at("edge")
	m.run(10 * time.Second)
	e.tracks["audio"].pulled = false
	m.run(10 * time.Second)
	s.watch.Close(m.now)
	m.each = append(m.each, func() {
		if !edge.announced["news"] {
			t.Fatal("the channel was withdrawn from everybody")
		}
	})
	if m.run(5 * time.Second); s.now != contract.Unavailable || len(edge.resumed) > 0 {
		t.Fatalf("signals: %v; resumed: %v", s.signals, edge.resumed)
	}
	e.Pull("audio")
	if m.run(6 * time.Second); !slices.Equal(edge.resumed, []string{"audio"}) {
		t.Errorf("resumed: %v", edge.resumed)
	}
}

// moq's browser publisher counts from 0 again when a track is turned back on.
func TestATrackThatWasFinishedAloneMayCountAfresh(t *testing.T) {
	for _, off := range []time.Duration{2 * time.Second, 12 * time.Second} {
		m := pair(t)
		audio := &encoded{back: 1000 + media.Seq(m.clock()/(2*time.Second))}
		e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}, "audio": audio})
		m.watch("edge", "news", "video")
		stayer := m.watch("edge", "news", "audio")
		m.run(39980 * time.Millisecond)
		delete(e.tracks, "audio")
		e.TrackOver(m.now, "audio", true)
		m.run(time.Second)
		joiner := m.watch("in2", "news", "audio")
		m.run(max(off, 4500*time.Millisecond))
		audio.back = 1000 + media.Seq(m.clock()/(2*time.Second)) - 2 // it began while nobody was asking
		e.tracks["audio"] = audio
		m.run(7 * time.Second)
		for name, s := range map[string]*screen{"stayer": stayer, "joiner": joiner} {
			if len(s.groups) == 0 || m.clock()-s.times[len(s.times)-1] > 2*time.Second || strings.Contains(strings.Join(s.signals, " "), "ended") {
				t.Errorf("off for %v: the %s had groups at %v, and %v", off, name, s.times, s.signals)
			}
		}
	}
}

func TestAJoinerIsNotHeldToTheCountOfATrackThatFinishedLongBefore(t *testing.T) {
	m := pair(t)
	audio := &encoded{back: 1000 + media.Seq(m.clock()/(2*time.Second))}
	e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}, "audio": audio})
	m.watch("edge", "news", "video")
	m.watch("edge", "news", "audio")
	m.run(39980 * time.Millisecond)
	delete(e.tracks, "audio")
	e.TrackOver(m.now, "audio", true)
	m.run(5100 * time.Millisecond)
	audio.back = 1000 + media.Seq(m.clock()/(2*time.Second)) - 2
	e.tracks["audio"] = audio
	m.run(2700 * time.Millisecond) // the ingress believes the new count at its second group
	joiner := m.watch("in2", "news", "audio")
	if m.run(5 * time.Second); len(joiner.groups) == 0 {
		t.Errorf("no group came; signals: %v", joiner.signals)
	}
}
