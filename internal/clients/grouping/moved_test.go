package grouping

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
)

func TestKeyframesThatMoveCostALadderNothing(t *testing.T) {
	const breaks = "-force_key_frames 0,2,4,6,7,9,11,11.2,13.2,15,17,17.6,18.4,20.4,22.36,24.36,26.36"
	for name, fragments := range map[string]string{"a fragment a frame": fragments, "a fragment a GOP": byGroup} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tracks := encoded(t, picture("25")+sound+"-t 27 -map 0 -map 0 -map 1 -s:v:1 48x32"+x264+"-bf 2 -g 999 -sc_threshold 0 "+breaks+unixTime+fragments)
			for _, r := range tracks {
				all := slices.Concat(r.groups...)
				if !slices.Equal(r.seqs, tracks[0].seqs) || r.seqs[len(r.seqs)-1]-r.seqs[0] != uint64(len(r.seqs)-1) {
					t.Errorf("%s has groups %v", r.name, r.seqs)
				}
				for i, s := range all[1:] {
					if step := s.Track.Time(s.DTS - all[i].DTS); step > 41*time.Millisecond {
						t.Errorf("%s has a hole of %v at %v", r.name, step, s.PTS()-all[0].PTS())
					}
				}
			}
			for i, g := range tracks[0].groups {
				if other := tracks[1].groups[i]; len(g) != len(other) || g[0].PTS() != other[0].PTS() || !other[0].Key || len(g) > 59 {
					t.Errorf("group %d has %d and %d pictures", i, len(g), len(other))
				}
			}
			if frames := ffmpegtest.Decode(t, alone(t, tracks)); frames[0] < 659 || frames[1] != frames[0] {
				t.Errorf("decoded %v frames, of the 659 pictures before the last keyframe", frames)
			}
		})
	}
}
