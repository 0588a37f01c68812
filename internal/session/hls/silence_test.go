package hls

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestSilenceDecodesInEveryLayout(t *testing.T) {
	for options, frames := range map[string]int{
		"-c:a aac -ac 1":               94,
		"-c:a aac -ac 2 -ar 44100":     86,
		"-c:a aac -channel_layout 3.0": 94,
		"-c:a aac -channel_layout 4.0": 94,
		"-c:a aac -channel_layout 5.0": 94,
		"-c:a aac -channel_layout 5.1": 94,
		"-c:a aac -channel_layout 7.1": 94,
		"-c:a libopus -ac 2":           100,
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			movie := ffmpegtest.Output(t, "-f lavfi -i sine=r=48000:d=0.1 "+options+" -f mp4 -movflags empty_moov -use_editlist 0 -")
			init := must(fmp4.Init(must(fmp4.ParseInit(movie))[0]))
			quiet := (&segment{header: must(describe(init))}).silence(period, 2*period)
			equal(t, ffmpegtest.Decode(t, slices.Concat(init, quiet.content.asFrames()[0]))[0], frames)
		})
	}
}
