package lineup

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestASourcesTracksAreHeldToTheListedOnes(t *testing.T) {
	e := Entry{Tracks: []Track{
		{Name: "video", Kind: Video, Codec: "h264"},
		{Name: "audio", Kind: Audio, Codec: "aac", SampleRate: 48000, Channels: 2, Language: "eng", Role: "main"},
		{Name: "audio1", Kind: Audio, Language: "ger"},
	}}
	sound := func(codec string, rate, channels int, language, role string) Offer {
		return Offer{Audio, codec, rate, channels, catalog.NewLabel(language, role)}
	}
	in := func(language string) Offer { return sound("mp4a.40.2", 48000, 2, language, "") }
	for name, c := range map[string]struct {
		offers map[string]Offer
		want   string
	}{
		"as listed":            {map[string]Offer{"video": {Kind: Video, Codec: "avc3.64001f"}, "audio": in("en"), "audio1": in("deu")}, "{map[] map[]}"},
		"no language, or more": {map[string]Offer{"audio": in(""), "audio2": in("fra")}, "{map[] map[]}"},
		"in another order":     {map[string]Offer{"audio": in("deu"), "audio1": in("eng")}, "{map[audio:audio1 audio1:audio] map[]}"},
		"only the second":      {map[string]Offer{"audio": in("deu")}, "{map[audio:audio1] map[]}"},
		"another language":     {map[string]Offer{"audio": in("fra")}, `{map[] map[audio:is labelled fra, but the line-up lists eng]}`},
		"another role":         {map[string]Offer{"audio": sound("mp4a.40.2", 48000, 2, "eng", "description")}, `{map[] map[audio:is labelled eng description, but the line-up lists eng]}`},
		"another codec":        {map[string]Offer{"audio": sound("mp4a.40.29", 48000, 2, "", "")}, "{map[] map[audio:is in he-aacv2, but the line-up lists aac]}"},
		"an unknown codec":     {map[string]Offer{"video": {Kind: Video, Codec: "vp8"}}, `{map[] map[video:is in vp8, but the line-up lists h264]}`},
		"another rate":         {map[string]Offer{"audio": sound("mp4a.40.2", 44100, 2, "", "")}, "{map[] map[audio:has a sample rate of 44100, but the line-up lists 48000]}"},
		"more channels":        {map[string]Offer{"audio": sound("mp4a.40.2", 48000, 6, "", "")}, "{map[] map[audio:has 6 channels, but the line-up lists 2]}"},
		"another kind":         {map[string]Offer{"video": in("")}, "{map[] map[video:is audio, but the line-up lists video]}"},
	} {
		if got := fmt.Sprint(e.Fit(c.offers)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
