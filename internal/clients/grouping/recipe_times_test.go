package grouping

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
)

// ffmpeg unwraps once, until the feed is a minute short of the time at which it joined. Leaps stand in for the days between.
func TestTheRecipesGoOnWhenAReceiverIsAWholeWrapOld(t *testing.T) {
	const options, leap = "-mpegts_flags +initial_discontinuity -muxdelay 0.7 -f mpegts", 19000
	for _, recipe := range []string{"COPY", "RECODE"} {
		t.Run(recipe, func(t *testing.T) {
			t.Parallel()
			var input []byte
			var want []uint64
			for _, day := range []float64{1000, 96444} {
				for from := day; from < day+5*leap; from += leap {
					input = append(input, feed(t, "96x64", 4, from-1.4, options)...)
				}
				from := day + 95378
				input = append(input, feed(t, "96x64", 14, from-1.4, options)...)
				for n := range uint64(5) {
					want = append(want, uint64(from)/2+1+n)
				}
			}
			for _, track := range receiveTS(t, input, recipe) {
				if lacking := slices.DeleteFunc(slices.Clone(want), func(seq uint64) bool { return slices.Contains(track.seqs, seq) }); len(lacking) > 0 {
					t.Errorf("%s lacks groups %v, and has %v", track.name, lacking, track.seqs)
				}
			}
		})
	}
}

func TestTheRecipesEncodeAScreenThatSpeedsUpAtItsOwnTimes(t *testing.T) {
	t.Parallel()
	input := ffmpegtest.Output(t, "-f lavfi -i testsrc2=s=96x64:r=30:d=15 -f lavfi -i sine=d=15 -c:a aac -vf settb=1/1000,select=gte(t\\,6)+not(mod(n\\,6)) -fps_mode passthrough -enc_time_base 1:1000"+
		x264+"-bf 0 -g 999 -sc_threshold 0 -force_key_frames expr:gte(t,n_forced*2) -f flv -")
	input, _ = ffmpegtest.Filter(t, input, "-i - -c copy -flvflags no_metadata -f flv -") // a screen has no rate to announce
	movie, _ := ffmpegtest.Filter(t, input, "-loglevel fatal -analyzeduration 2500000 -copyts -i -"+ffmpegtest.Recipe(t, "RECODE")+"-")
	tracks, _, _ := cut(movie, 2*time.Second)
	var counts []int
	for _, g := range tracks[0].groups {
		counts = append(counts, len(g))
	}
	if got := fmt.Sprint(counts); got != "[10 10 10 60 60 60 60]" {
		t.Errorf("the groups have %s pictures", got)
	}
}

func TestTheRecipesJoinAHeavyFeedJustAfterAKeyframe(t *testing.T) {
	t.Parallel()
	input := feed(t, "96x64", 7, 1000, "-b:v 30M -minrate 30M -maxrate 30M -bufsize 3M -x264-params nal-hrd=cbr -c:a mp2 -f mpegts")
	if video := receiveTS(t, input[len(input)/188/35*188:], "COPY")[0]; len(video.groups) < 2 {
		t.Errorf("only groups %v were made", video.seqs)
	}
}
