package send

import (
	"bytes"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/format/media"
)

func TestOnlyAWholeGroupInItsOwnEncodingIsShared(t *testing.T) {
	group := func(fill byte) *media.Group {
		g := new(media.Group)
		for i := range int64(10) {
			f := media.AppendFrame(nil, i, bytes.Repeat([]byte{fill}, 80))
			g.Frames, g.Size = append(g.Frames, f), g.Size+len(f)
		}
		return g
	}
	var a audience
	a.size.Store(leastSharers)
	g, other := group(1), group(2) // two sources' copies have one number
	for i, c := range []struct {
		of     *media.Group
		frames []media.Frame
		pieces int
	}{{g, g.Frames, 1}, {g, g.Frames[3:], 7}, {g, g.Frames[:3], 3}, {g, other.Frames, 10}, {nil, g.Frames, 10}, {other, other.Frames, 1}, {g, g.Frames, 1}} {
		if got := a.join(c.of, c.frames); len(got) != c.pieces || !bytes.Equal(slices.Concat(got...), slices.Concat(c.frames...)) {
			t.Errorf("case %d: got %d pieces, want %d, with the same bytes", i, len(got), c.pieces)
		}
	}
	if one, another := a.join(g, g.Frames), a.join(g, g.Frames); &one[0][0] != &another[0][0] {
		t.Error("two viewers have a copy each")
	}
}
