package hls

import (
	"testing"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestAHeadersIDSaysHowThePictureIsShown(t *testing.T) {
	t.Parallel()
	id := func(options string) string {
		movie := ffmpegtest.Output(t, "-f lavfi -i testsrc2=s=96x64:d=0.04 -c:v libx264 "+options+" -f mp4 -movflags empty_moov -")
		return must(describe(must(fmp4.Init(must(fmp4.ParseInit(movie))[0].As(1, 90000))))).id
	}
	// Every release gives an ordinary picture this id, so players can move between relays during an upgrade.
	const ordinary = "2eb8b9cf"
	for _, alike := range []string{"", "-crf 30", "-color_primaries bt709 -color_trc bt709 -colorspace bt709"} {
		equal(t, id(alike), ordinary)
	}
	seen := map[string]string{ordinary: "none"}
	for _, unlike := range []string{
		"-aspect 4:3",
		"-aspect 16:9",
		"-color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc",
		"-color_primaries bt2020 -color_trc arib-std-b67 -colorspace bt2020nc",
		"-color_primaries bt709 -color_trc bt709 -colorspace bt709 -color_range pc",
	} {
		got := id(unlike)
		if other, ok := seen[got]; ok {
			t.Errorf("the options %q give the same id as %q", unlike, other)
		}
		seen[got] = unlike
	}
}
