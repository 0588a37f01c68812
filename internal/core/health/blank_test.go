package health

import "testing"

func TestOnlyTracksWithTheSameContentAreCompared(t *testing.T) {
	sound := func(name, language, role string) Track {
		return Track{Name: name, Format: "AAC", Language: language, Role: role}
	}
	for name, c := range map[string]struct {
		blank, other []Track // the first of blank is the one that is
		want         string
	}{
		"in another order":  {[]Track{sound("audio", "deu", ""), sound("audio1", "eng", "")}, []Track{sound("audio", "eng", ""), sound("audio1", "deu", "")}, "audio1"},
		"a description":     {[]Track{sound("audio", "eng", "description"), sound("audio1", "eng", "")}, []Track{sound("audio", "eng", "")}, ""},
		"one has no labels": {[]Track{sound("audio", "eng", "")}, []Track{sound("audio", "", "")}, "audio"},
		"either may be it":  {[]Track{sound("audio", "deu", ""), sound("audio1", "eng", "")}, []Track{sound("audio", "", "")}, ""},
		"none has labels":   {[]Track{sound("audio1", "", ""), sound("audio", "", "")}, []Track{sound("audio", "", ""), sound("audio1", "", "")}, "audio1"},
		"another rendition": {[]Track{{Name: "video1", Video: true}}, []Track{{Name: "video", Video: true}}, ""},
	} {
		if got, _ := (Record{Tracks: c.other}).Counterpart(Record{Tracks: c.blank}, c.blank[0]); got.Name != c.want {
			t.Errorf("%s: got %q, want %q", name, got.Name, c.want)
		}
	}
}
