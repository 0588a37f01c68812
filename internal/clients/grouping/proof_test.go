package grouping

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Each feed is steady for 10 s, is troubled until 40 s, and is steady again. It has two renditions.
func TestAFeedThatHasWorkedIsNeverGivenUp(t *testing.T) {
	for name, trouble := range map[string]func(n, sinceKey int) (key, lost bool){
		"splice points":        func(n, sinceKey int) (_, _ bool) { return sinceKey == 50 || n%130 == 15, false },
		"a loop of 3 s":        func(n, sinceKey int) (_, _ bool) { return sinceKey == 50 || n%75 == 0, false },
		"another interval":     func(_, sinceKey int) (_, _ bool) { return sinceKey == 80, false },
		"no keyframes":         func(_, _ int) (_, _ bool) { return false, false },
		"a loss in each group": func(n, sinceKey int) (_, _ bool) { return sinceKey == 50, n%50/10 == 2 },
	} {
		t.Run(name, func(t *testing.T) {
			var log strings.Builder
			cutter := New(2*time.Second, slog.New(slog.NewTextHandler(&log, nil)))
			cutter.FrameRate = ConstantRate
			tracks, out := []*fmp4.Track{pictureTrack, pictureTrack.As(2, 90000)}, []*recorder{{fragment: new(int)}, {fragment: new(int)}}
			for i, track := range tracks {
				cutter.AddTrack(track, "video", out[i])
			}
			for n, sinceKey := 0, 50; n < 1500; n, sinceKey = n+1, sinceKey+1 {
				key, lost := sinceKey == 50 || n == 1000, false
				if n >= 250 && n < 1000 {
					key, lost = trouble(n, sinceKey)
				}
				if key {
					sinceKey = 0
				}
				for _, track := range tracks {
					if lost {
						continue
					}
					if err := cutter.Write([]fmp4.Sample{{Track: track, DTS: int64(n) * 3600, Duration: 3600, Key: key}}); err != nil {
						t.Fatal(err)
					}
				}
			}
			for _, r := range out {
				if after := slices.DeleteFunc(slices.Concat(r.groups...), func(s fmp4.Sample) bool { return s.PTS() < 42*time.Second }); len(after) != 450 {
					t.Errorf("%d pictures of the last 450 were published, in groups %v", len(after), r.seqs)
				}
			}
			lost := 3000 - len(slices.Concat(out[0].groups...)) - len(slices.Concat(out[1].groups...))
			if moved := name == "splice points" || name == "a loop of 3 s"; moved && lost > 0 {
				t.Errorf("%d pictures were lost", lost)
			} else if !moved && !strings.Contains(log.String(), "WARN") {
				t.Error("the log does not say why groups were lost")
			}
		})
	}
}
