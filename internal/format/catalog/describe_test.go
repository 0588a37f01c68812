package catalog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// A relay describes the header that comes with a group, which any source may have written.
// The seeds are ffmpeg's, one for each codec.
func FuzzDescribe(f *testing.F) {
	seeds, _ := filepath.Glob("testdata/*.mp4")
	for _, path := range seeds {
		segment, _ := os.ReadFile(path)
		if r, err := Describe(segment); err != nil || r.Format() == "" {
			f.Fatalf("%s: %+v, %v", path, r, err)
		}
		f.Add(segment)
	}
	f.Fuzz(func(t *testing.T, segment []byte) {
		r, err := Describe(segment)
		if err != nil {
			return
		}
		track, _ := r.MP4()
		rebuilt, err := fmp4.Init(track)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Describe(rebuilt); err != nil || again.Format() != r.Format() {
			t.Errorf("%q was rebuilt as %q: %v", r.Format(), again.Format(), err)
		}
	})
}

func TestHEAACIsDescribedAsItIsHeard(t *testing.T) {
	for want, config := range map[string]mpeg4audio.AudioSpecificConfig{
		"mp4a.40.2: AAC 48000 Hz 2 ch":       {SampleRate: 48000, ChannelConfig: 2},
		"mp4a.40.5: HE-AAC 48000 Hz 2 ch":    {SampleRate: 24000, ChannelConfig: 2, ExtensionType: mpeg4audio.ObjectTypeSBR, ExtensionSampleRate: 48000},
		"mp4a.40.29: HE-AACv2 48000 Hz 2 ch": {SampleRate: 24000, ChannelConfig: 1, ExtensionType: mpeg4audio.ObjectTypePS, ExtensionSampleRate: 48000},
	} {
		config.Type = mpeg4audio.ObjectTypeAACLC
		segment, err := fmp4.Init(&fmp4.Track{ID: 1, Timescale: 48000, Codec: &codecs.MPEG4Audio{Config: config}})
		if err != nil {
			t.Fatal(err)
		}
		if r, err := Describe(segment); err != nil || r.Codec+": "+r.Format() != want {
			t.Errorf("got %s: %s and %v, want %s", r.Codec, r.Format(), err, want)
		}
	}
}
