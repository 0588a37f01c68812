package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

func (e *encoder) describeVideo(label string) {
	e.Info(catalog.Track, media.Info{Timescale: 1000})
	e.Begin(e.m.now, catalog.Track, 1)
	e.Frame(e.m.now, catalog.Track, 1, media.AppendFrame(nil, 0, fmt.Appendf(nil, `{"video":{"renditions":{"video":{"label":%q}}}}`, label)))
	e.End(e.m.now, catalog.Track, 1)
}

// joinBesideTwoConnections starts an edge on the video of a source's first connection, when a second has described it anew.
func joinBesideTwoConnections(t *testing.T, firstStops bool) (described *screen) {
	m := pair(t)
	first := m.encodeNews("in1", "main", 50)
	m.run(100 * time.Millisecond)
	first.describeVideo("old")
	m.watch("in1", "news", "video")
	if m.run(8100 * time.Millisecond); firstStops {
		first.stall()
	}
	second := m.encode("in2", "news", "main", 0, nil)
	m.run(100 * time.Millisecond)
	second.describeVideo("new")
	described = m.watch("edge", "news", catalog.Track)
	if m.run(200 * time.Millisecond); !strings.Contains(described.text(), "new") {
		t.Fatalf("the catalog is %q", described.text())
	}
	video := m.watch("edge", "news", "video")
	if m.run(time.Second); len(video.groups) == 0 {
		t.Fatal("no video came")
	}
	return described
}

func TestACachedGroupOfASourcesLastConnectionBringsNoOlderCatalog(t *testing.T) {
	if described := joinBesideTwoConnections(t, true); !strings.Contains(described.text(), "new") {
		t.Errorf("the catalog went back to %q", described.text())
	}
}

func TestANamesakeThatGoesOnSupplyingATrackDescribesIt(t *testing.T) {
	described := joinBesideTwoConnections(t, false)
	if described.m.run(3 * time.Second); !strings.Contains(described.text(), "old") {
		t.Errorf("the catalog is %q", described.text())
	}
}
