package grouping

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
)

const fragments = " -f mp4 -movflags empty_moov+default_base_moof+frag_discont -frag_duration 1 -"

// Screens, telephones and film with pulldown give frames of unequal length.
func TestAVariableFrameRateLosesNoFrame(t *testing.T) {
	for name, keep := range map[string]string{
		"half at random":      "lt(random(0),0.5)",
		"but for keyframes":   "lt(random(0),0.5)+eq(mod(n,60),0)",
		"four in five":        "mod(n+2,5)",
		"faster, then slower": "between(t,7,15)+eq(mod(n,6),0)",
	} {
		for options, how := range map[string]string{"-bf 0" + fragments: "", "-bf 3" + fragments: ", B-frames", "-bf 3" + byGroup: ", B-frames, by group"} {
			t.Run(name+how, func(t *testing.T) {
				t.Parallel()
				movie := ffmpegtest.Output(t, picture("30")+sound+"-t 25 -vsync vfr -vf select='"+keep+"'"+x264+forced+unixTime+options)
				tracks, _, err := cut(movie, 2*time.Second)
				if err != nil {
					t.Fatal(err)
				}
				for _, r := range tracks {
					if len(r.seqs) != 12 || r.seqs[11]-r.seqs[0] != 11 {
						t.Fatalf("%s has groups %v", r.name, r.seqs)
					}
				}
				samples := slices.Concat(tracks[0].groups...)
				for i, s := range samples[1:] {
					if before := samples[i]; before.DTS+int64(before.Duration) != s.DTS {
						t.Errorf("frames are missing after %v", before.PTS())
					}
				}
			})
		}
	}
}

// B-frames stretch the keyframe after a still over seconds, like a hole in the feed. That costs its group.
func TestStillPicturesNeverCutAGroupShort(t *testing.T) {
	t.Parallel()
	for bFrames, least := range map[string]int{"0": 12, "3": 10} {
		tracks, _, err := cut(ffmpegtest.Output(t, picture("30")+sound+"-t 25 -vsync vfr -vf select='lt(mod(t,8),3)+eq(mod(n,60),0)' -bf "+bFrames+
			x264+forced+unixTime+fragments), 2*time.Second)
		if err != nil || len(tracks[0].seqs) < least {
			t.Fatalf("-bf %s: %v, and groups %v", bFrames, err, tracks[0].seqs)
		}
		for i, seq := range tracks[0].seqs {
			if got, want := len(tracks[0].groups[i]), []int{60, 30, 1, 1}[seq%4]; got != want {
				t.Errorf("-bf %s: group %d has %d frames of %d", bFrames, seq, got, want)
			}
		}
	}
}
