package catalog

import (
	"testing"
)

func TestFormatsAreEqualOnlyWhereAPlayerCanCarryOn(t *testing.T) {
	for _, c := range []struct {
		r    Rendition
		want string
	}{
		{Rendition{Codec: "avc1.64001f", Width: 1280}, "H.264"},
		{Rendition{Codec: "avc3.42c00a", Width: 640}, "H.264"},
		{Rendition{Codec: "hev1.1.6.L93.90"}, "H.265"},
		{Rendition{Codec: "mp4a.40.2", SampleRate: 48000, Channels: 6}, "AAC 48000 Hz 6 ch"},
		{Rendition{Codec: "mp4a.40.5", SampleRate: 44100, Channels: 2}, "HE-AAC 44100 Hz 2 ch"},
		{Rendition{Codec: "flac", SampleRate: 44100, Channels: 2}, "flac 44100 Hz 2 ch"},
	} {
		c.r.Container.Kind = CMAF
		list := Catalog{Audio: Section{Renditions: map[string]Rendition{"one": c.r}}}
		if got := list.Formats()["one"]; got != c.want {
			t.Errorf("%+v: got %q, want %q", c.r, got, c.want)
		}
	}
}

func TestMergeDescribesEachTrackByItsSupplier(t *testing.T) {
	const (
		main   = `{"video":{"flip":true,"renditions":{"video":"m"}}, "audio":{"renditions":{"audio":"m"}}}`
		backup = `{"video":{"renditions":{"video":"b"}},"audio":{"renditions":{"audio":"b"}}}`
		extra  = `{"audio":{"renditions":{"audio":"e","audio1":"e"}}}`
	)
	for _, c := range []struct{ name, first, second, fromSecond, want string }{
		{"a standby that supplies nothing", main, backup, "", main},
		{"sound from the standby", main, backup, "audio", `{"audio":{"renditions":{"audio":"b"}},"video":{"flip":true,"renditions":{"video":"m"}}}`},
		{"a track that only the standby has", main, extra, "", `{"audio":{"renditions":{"audio":"m","audio1":"e"}},"video":{"flip":true,"renditions":{"video":"m"}}}`},
		{"a section that only the standby has", `{}`, extra, "", extra},
		{"a standby's junk", main, `{"audio":[1]}`, "audio", main},
		{"no catalog", "junk", backup, "audio", "junk"},
	} {
		got := Merge([][]byte{[]byte(c.first), []byte(c.second)}, func(track string) int {
			if track == c.fromSecond {
				return 1
			}
			return -1
		})
		if string(got) != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}
