package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// describe sends a catalog of about so many bytes that lists one track.
func (e *encoder) describe(seq media.Seq, track string, size int) {
	text := fmt.Appendf(nil, `{"video":{"renditions":{%q:{}}},"pad":"%s"}`, track, strings.Repeat("x", size))
	e.Info(catalog.Track, media.Info{Timescale: 1000})
	e.Begin(e.m.now, catalog.Track, seq)
	e.Frame(e.m.now, catalog.Track, seq, media.AppendFrame(nil, 0, text))
	e.End(e.m.now, catalog.Track, seq)
}

// 200 sources send 240 KB of catalog together. An ingress asks for a track once it has parsed the catalog that lists it.
func TestCatalogsAreParsedAFewAtATimeAndSmallOnesFirst(t *testing.T) {
	m := newMesh(t, "in")
	var sources []*encoder
	for i := range 201 {
		sources = append(sources, m.encode("in", fmt.Sprint("tv/", i), "main", 0, map[string]*encoded{"video": {}}))
	}
	m.run(100 * time.Millisecond)
	small, large := sources[0], sources[1:]
	for _, e := range large {
		e.describe(1, "video", 240_000)
	}
	unread := func() int {
		return len(slices.DeleteFunc(slices.Clone(large), func(e *encoder) bool { return e.tracks["video"].pulled }))
	}
	before := len(large)
	m.each = append(m.each, func() {
		now := unread()
		if before-now > 1 {
			t.Fatalf("%d catalogs were parsed in one tick", before-now)
		}
		before = now
	})
	m.run(time.Second)
	small.describe(1, "video", 4000)
	if m.run(100 * time.Millisecond); !small.tracks["video"].pulled {
		t.Error("a small catalog waits for the large ones")
	}
	if m.run(time.Minute); unread() > 0 {
		t.Errorf("%d catalogs were never read", unread())
	}
}

func TestAnAbortedCatalogListsNoTracks(t *testing.T) {
	m := newMesh(t, "in")
	e := m.encode("in", "news", "main", 0, map[string]*encoded{"video": {}, "other": {}})
	m.run(100 * time.Millisecond)
	e.describe(1, "video", 0)
	m.run(2 * time.Second)
	e.Begin(m.now, catalog.Track, 2)
	e.Frame(m.now, catalog.Track, 2, media.AppendFrame(nil, 0, []byte(`{"video":{"renditions":{"other":{}}}}`)))
	e.Abort(m.now, catalog.Track, 2)
	if m.run(10 * time.Second); !e.tracks["video"].pulled || e.tracks["other"].pulled {
		t.Errorf("the ingress asks for video: %v, and for the other: %v", e.tracks["video"].pulled, e.tracks["other"].pulled)
	}
}

// Ten channels' pairs send long catalogs that differ, together. Each is served at once, and merged in its turn.
func TestLongCatalogsAreMergedAFewAtATime(t *testing.T) {
	m := pair(t)
	var sources []*encoder
	var screens []*screen
	for i := range 10 {
		channel := fmt.Sprint("tv/", i)
		sources = append(sources, m.encode("in1", channel, "main", 0, nil), m.encode("in2", channel, "backup", 100, nil))
		screens = append(screens, m.watch("edge", channel, catalog.Track))
	}
	m.run(time.Second)
	for i, e := range sources {
		track := []string{"first", "second"}[i%2]
		e.Info(catalog.Track, media.Info{Timescale: 1000})
		e.Begin(m.now, catalog.Track, 1)
		e.Frame(m.now, catalog.Track, 1, media.AppendFrame(nil, 0, fmt.Appendf(nil, `{"video":{"renditions":{%s%q:{}}}}`, strings.Repeat(`"x":{},`, 10_000), track)))
		e.End(m.now, catalog.Track, 1)
	}
	count := func(text string) int {
		return len(slices.DeleteFunc(slices.Clone(screens), func(s *screen) bool { return !strings.Contains(s.text(), text) }))
	}
	if m.run(200 * time.Millisecond); count("first") != 10 || count("second") > 4 {
		t.Errorf("at first %d are served, and %d merged", count("first"), count("second"))
	}
	if m.run(10 * time.Second); count("second") != 10 {
		t.Errorf("in the end %d are merged", count("second"))
	}
}
