package relay

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/transport"
)

func TestGroupOfExactlyTheLimitCrossesTheMesh(t *testing.T) {
	ingress := start(t, "ingress")
	edge := start(t, "edge", ingress)
	frames := slices.Repeat([]media.Frame{media.AppendFrame(nil, 1, make([]byte, media.MaxFrame))}, media.MaxGroup/media.MaxFrame)
	publish(t, ingress, []string{"big"}, func(_ lite.Subscribe, group transport.SendStream) { _ = group.WriteFrames(nil, frames, true) })
	if g := receive(t, watch(edge, "big", "video")); len(g.Frames) != len(frames) {
		t.Errorf("got %d frames of %d", len(g.Frames), len(frames))
	}
}
