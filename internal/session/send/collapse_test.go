package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAStockViewerWhoseLineCollapsesGetsOnlyWholeFreshGroups(t *testing.T) {
	knownbug.Always(t, `group 3 had \d+ frames, and "stale"`)
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(2, false)
		c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 2)
		c.SetLine(0.2)
		hubtest.Play(sink, 3, 5)
		for _, g := range c.Records(1) {
			if age := g.At - time.Duration(g.Seq)*2*time.Second; len(g.Frames) > 0 && g.End != "" && (g.End != "fin" || age > media.DefaultBudget) {
				r.Errorf("group %d had %d frames, and %q at the age of %v", g.Seq, len(g.Frames), g.End, age)
			}
		}
	})
}
