package grouping

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// ffmpeg makes a step back of 0.4 s into ten pictures whose times stand still. Every later keyframe is that much before its boundary.
func TestASpliceALittleBackwardsLeavesNoLongWait(t *testing.T) {
	knownbug.Always(t, "no group was finished for")
	video, audio := fakeFeed{to: 30, shift: func(n int) float64 { return -0.0399 * float64(min(max(n-262, 0), 10)) }}.cut(t)
	for _, r := range []*recorder{video, audio} {
		for i, end := range r.ended[1:] {
			if wait := time.Duration(end-r.ended[i]) * time.Millisecond; wait > 3*time.Second {
				t.Errorf("%s: no group was finished for %v", r.name, wait)
			}
		}
	}
}
