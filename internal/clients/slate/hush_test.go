package slate

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestAGroupThatViewersMayHaveHadLiveIsSilentInEveryCodec(t *testing.T) {
	for _, codec := range []string{
		"aac -ac 2", "mp2 -ac 2", "mp2 -ac 1 -ar 24000", "libmp3lame -ac 2 -ar 44100",
		"ac3 -ac 1 -b:a 32k", "ac3 -ac 2", "ac3 -ac 2 -ar 44100", "ac3 -ac 3", "ac3 -channel_layout quad", "ac3 -ac 6",
		"eac3 -ac 1", "eac3 -ac 2", "eac3 -ac 2 -ar 44100", "eac3 -ac 6",
	} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			const period = 2 * time.Second
			f, err := Open(save(t, "jingle.ts", tone+picture30+"-t 2 -c:v libx264 -preset ultrafast -c:a "+codec), 0, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			c, _ := f.ownCatalog(period)
			m, err := f.soundFor(c.Audio.Renditions["audio"], period)
			if err != nil {
				t.Fatal(err)
			}
			g := grid{period: period}
			decode := func(asked time.Duration) []byte {
				sound := track{material: m, asked: asked, samples: m.fill(nil, g.span(0))}
				sound.hush(g)
				movie, _ := fmp4.Init(m.mp4)
				movie, _ = fmp4.AppendFragment(movie, 1, sound.samples...)
				pcm, log := ffmpegtest.Filter(t, movie, "-err_detect crccheck -i - -f s16le -")
				if log != "" {
					t.Error(log)
				}
				return pcm
			}
			jingle, hushed := decode(0), decode(period)
			if len(bytes.Trim(jingle, "\x00")) == 0 || !bytes.Equal(hushed, make([]byte, len(jingle))) {
				t.Errorf("%d bytes of the jingle became %d, of which %d are silent", len(jingle), len(hushed), bytes.Count(hushed, []byte{0}))
			}
		})
	}
}
