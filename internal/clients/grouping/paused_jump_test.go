package grouping

import (
	"log/slog"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// lateAfterAJumpInAPause returns how far behind the clock a feed is, once it has paused for 2 s and come back 5 s further on.
// ffmpeg stretches the picture before the pause, and holds its fragment until the next picture comes.
func lateAfterAJumpInAPause(perFragment int) time.Duration {
	const pictures, paused, length, pause, jump = 500, 300, 40, 2000, 5000
	p, track, start := steps{log: slog.New(slog.DiscardHandler)}, &fmp4.Track{ID: 1, Codec: &codecs.H264{}, Timescale: 1000}, time.Unix(1000, 0)
	var fragment []fmp4.Sample
	var at, made int64
	for i := 1; i <= pictures; i++ {
		s := fmp4.Sample{Track: track, DTS: at, Duration: length, Key: i%50 == 1}
		if made += length; i == paused {
			s.Duration, made = length+pause+jump, made+pause
		}
		if fragment, at = append(fragment, s), at+int64(s.Duration); len(fragment) == perFragment {
			p.mend(fragment, start.Add(time.Duration(made)*time.Millisecond))
			fragment = nil
		}
	}
	return time.Duration(made)*time.Millisecond - p.reached()
}

func TestAJumpInAPauseLeavesTheFeedOnTime(t *testing.T) {
	if late := lateAfterAJumpInAPause(1); late.Abs() > pauseStep {
		t.Errorf("it is %v late", late)
	}
}

func TestAJumpInAPauseLeavesAFeedOfWholeGroupsOnTime(t *testing.T) {
	if late := lateAfterAJumpInAPause(50); late.Abs() > pauseStep {
		t.Errorf("it is %v late", late)
	}
}
