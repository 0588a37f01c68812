package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

func TestTheDemoBeginsOnceEveryViewerHasTheMainSource(t *testing.T) {
	var out strings.Builder
	a := &audience{out: &out, pending: map[uint64]*line{}, check: func(g *client.Group) (string, error) { return g.Source, nil }}
	for i, onBackup := range []int{viewerCount, viewerCount, viewersAnEdge, 0, viewersAnEdge} {
		for viewer := range viewerCount {
			g := &client.Group{Seq: uint64(i + 1), Source: "main", Timescale: 1, Frames: make([]client.Frame, 1)}
			if viewer < onBackup {
				g.Source = standby
			}
			if err := a.receive(viewer, g, time.Now()); err != nil {
				t.Fatal(err)
			}
		}
		if (a.sources() == "main") != (onBackup == 0) {
			t.Errorf("with %d viewers on the backup, they are said to watch %q", onBackup, a.from)
		}
	}
	if !strings.HasPrefix(out.String(), "  group 4  from main ") {
		t.Error(out.String())
	}
}
