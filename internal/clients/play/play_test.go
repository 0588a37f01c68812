package play

import (
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestTheMainSoundComesFirstEvenWhileNoSourceHasIt(t *testing.T) {
	for _, languages := range [][]string{{"deu", "eng"}, {"deu"}} {
		list := &catalog.Catalog{Audio: catalog.Section{Main: catalog.Main{Track: "audio-eng", Language: "eng"}}}
		for _, language := range languages {
			track, err := fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}, Language: language})
			if err == nil {
				err = list.Put("audio-"+language, track, 0, nil, nil)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		tracks := defaultTracks(list)
		if !slices.Equal(tracks, []string{"audio-eng", "audio-deu"}) || list.Audio.Renditions["audio-eng"].Language != "eng" {
			t.Errorf("with %v it plays %v of %+v", languages, tracks, list.Audio)
		}
		if _, err := newMovie(io.Discard, list, tracks, slog.Default()); err != nil {
			t.Error(err)
		}
	}
}
