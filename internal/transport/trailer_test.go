package transport_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/format/media"
)

func TestFramesThatAreSealedWhereTheyLieComeWholeAndStayAsTheyWere(t *testing.T) {
	frames, joined := randomFrames(7, 300, 24<<10)
	for i, f := range frames {
		if frames[i] = slices.Grow(f, 1); i%5 > 0 {
			frames[i].Trail()
		}
	}
	overAll(t, func(t *testing.T, a, b end) {
		for _, head := range []string{"", "head"} {
			out, sent := must(a.OpenUni(t.Context())), make(chan error, 1)
			go func() { sent <- out.WriteFrames([]byte(head), frames, true) }()
			got, err := io.ReadAll(await(t, b.uni))
			if err != nil || await(t, sent) != nil || !bytes.Equal(got, append([]byte(head), joined...)) {
				t.Fatalf("read %d bytes of %d, and %v", len(got), len(head)+len(joined), err)
			}
		}
	})
	if !bytes.Equal(slices.Concat(frames...), joined) || !slices.ContainsFunc(frames, media.Frame.Trailed) {
		t.Error("the frames have changed, or none had a trailer")
	}
}
