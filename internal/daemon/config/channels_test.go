package config

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

const twoRelays = "relays:\n  a: {address: 'a.example.com:1'}\n  b: {address: 'b.example.com:1'}\nlinks:\n  - between: [a, b]\n"

const listed = twoRelays + `channels:
  - match: news/*
    period: 2s
    sources: {main: [a, b], backup: b}
    tracks:
      video: {codec: h264, frames: 50}
      audio: {codec: aac, sample-rate: 48000, channels: 2, language: eng, role: main}
      mic: {kind: audio, period: 20ms, rests: true, timestamps: none}
      small: av1
      captions: events
  - match: old/**
    timing: guess
...
`

func lineupOf(t *testing.T, text string, dev bool) *lineup.Lineup {
	t.Helper()
	mesh, err := Parse("mesh.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s, err := mesh.Settings("a")
	if err != nil {
		t.Fatal(err)
	}
	s.Dev = dev
	return s.Lineup()
}

func TestAnEntryChoosesTheDelayOfHLS(t *testing.T) {
	for delay, low := range map[string]bool{"low": true, "whole": false} {
		text := strings.Replace(listed, "timing: guess", "hls: {delay: "+delay+"}", 1)
		if got := lineupOf(t, text, false).Find("old/one").LowDelay; got != low {
			t.Errorf("with %s, LowDelay is %v", delay, got)
		}
	}
}

func TestALineupIsRead(t *testing.T) {
	const period = 2 * time.Second
	want := lineup.Entry{
		Period: period, Timing: lineup.Declared,
		Sources: []lineup.Source{{Name: "main", Relays: []string{"a", "b"}}, {Name: "backup", Relays: []string{"b"}}},
		Tracks: []lineup.Track{
			{Name: "video", Kind: lineup.Video, Codec: "h264", Period: period, Frames: 50},
			{Name: "audio", Kind: lineup.Audio, Codec: "aac", SampleRate: 48000, Channels: 2, Language: "eng", Role: "main", Period: period},
			{Name: "mic", Kind: lineup.Audio, Period: 20 * time.Millisecond, Rests: true, Untimed: true},
			{Name: "small", Kind: lineup.Video, Codec: "av1", Period: period},
			{Name: "captions", Kind: lineup.Events},
		},
	}
	if got := lineupOf(t, listed, false).Find("news/one"); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestTheTimesForABlankSourceAreRead(t *testing.T) {
	for text, want := range map[string][2]time.Duration{
		"{}": {4 * time.Second, 10 * time.Second}, "off": {lineup.Never, lineup.Never}, "{picture: off, sound: 1m}": {lineup.Never, time.Minute},
	} {
		b := lineupOf(t, twoRelays+"channels: [{match: x, blank: "+text+"}]\n...\n", false).Find("x").Blank
		if got := [2]time.Duration{b.After(true), b.After(false)}; got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}

func TestOnlyASecuredMeshNeedsClocksByDefault(t *testing.T) {
	for _, c := range []struct {
		text, channel string
		dev           bool
		want          lineup.Timing
	}{
		{twoRelays, "any", false, lineup.Declared},
		{twoRelays, "any", true, lineup.Unstated},
		{"defaults: {timing: guess}\n" + twoRelays, "any", false, lineup.Guess},
		{"defaults: {timing: declared}\n" + twoRelays, "any", true, lineup.Declared},
		{listed, "old/one", false, lineup.Guess},
	} {
		if got := lineupOf(t, c.text, c.dev).Find(c.channel).Timing; got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestMistakesInALineupAreNamed(t *testing.T) {
	for entry, want := range map[string]string{
		"{period: 2s}":                                            "channels[0]: an entry needs match",
		"news/one":                                                "channels[0]: want keys with values",
		"{match: /}":                                              `"**" matches every channel`,
		"{match: a*b*}":                                           "match: a pattern may have one *",
		"{match: x, fallback: manual}":                            "fallback: unknown key",
		"{match: x, hls: {delay: short}}":                         "is not one of whole, low",
		"{match: x, hls: {dealy: low}}":                           "delay",
		"{match: x, encoders: locked}":                            "is not one of shared, separate",
		"{match: x, blank: 4s}":                                   "is not off, or times such as",
		"{match: x, blank: {picture: 4}}":                         "is not off, or a time from 1s to 1h",
		"{match: x, blank: {video: 4s}}":                          "video: unknown key",
		"{match: x, failback: never}":                             "is not one of auto, manual",
		"{match: x, sources: {main: a}, prefer: mian}":            "is not one of this entry's sources",
		"{match: x, bridge: video2}":                              "list two sources or more",
		"{match: x, sources: {m: a, n: b}, bridge: []}":           "list 1 to 48 tracks",
		"{match: x, sources: {m: a, n: b}, bridge: catalog.json}": "is not a track of pictures or sound",
		"{match: x, sources: {m: a, n: b}, tracks: {v: h264}, bridge: [w]}": "is not one of this entry's tracks",
		"{match: x, period: 2}":                               `"2" is not a period`,
		"{match: x, period: 8s}":                              "8s is over the limit of 7s",
		"{match: x, timing: auto}":                            "not declared or guess",
		"{match: x, sources: {main: [c]}}":                    `sources.main[0]: there is no relay "c"`,
		"{match: x, sources: {main: [a, a]}}":                 "a is named twice",
		"{match: x, sources: {main: }}":                       "list the relays at which",
		"{match: x, sources: {}}":                             "list 1 to 8 sources",
		"{match: x, sources: [main]}":                         "sources: want keys with values",
		"{match: x, tracks: {v: avc}}":                        `"avc" is not one of video, audio, events, h264`,
		"{match: x, tracks: {v: }}":                           "a track needs a kind",
		"{match: x, tracks: {catalog.json: events}}":          "the catalog is not listed",
		"{match: x, tracks: {v: {kind: video, codec: aac}}}":  "aac is not a codec of video",
		"{match: x, tracks: {v: {codec: h264, channels: 2}}}": "are for audio",
		"{match: x, tracks: {v: {codec: h264, frames: 50}}}":  "frames needs a period",
		"{match: x, tracks: {v: {codec: aac, language: en}}}": "ISO 639-2",
		"{match: x, tracks: {v: {kind: events, period: 1s}}}": "events have no period",
		"{match: 'x/*'}\n  - {match: x/one}":                  "mesh.yaml:8: channels[1]: this entry can never apply, since the one on line 7",
	} {
		_, err := Parse("mesh.yaml", []byte(twoRelays+"channels:\n  - "+entry+"\n...\n"))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%s: got %v, want one problem with %q", entry, err, want)
		}
	}
}

func TestNoFirstPartOfALineupIsObeyed(t *testing.T) {
	whole, err := Parse("mesh.yaml", []byte(listed))
	if err != nil {
		t.Fatal(err)
	}
	for n := range len(listed) - len("\n") {
		if part, err := Parse("mesh.yaml", []byte(listed[:n])); err == nil && (part.Channels != nil || part.CheckWhole(whole, "a") == nil) {
			t.Fatalf("a relay would take:\n%s", listed[:n])
		}
	}
}

func TestAnEntryThatIsProbablyNotMeantBringsAWarning(t *testing.T) {
	for entry, want := range map[string]string{
		"{match: x, period: 2s, sources: {main: a, backup: [a, b]}}": "",
		"{match: x, sources: {main: a}}":                             "",
		"{match: x, sources: {main: a, backup: a}}":                  "losing a would stop all of its sources",
		"{match: x, period: 6s}":                                     "too long for the default latency budget",
		"match: news/*, sport/*":                                     "is taken as one name",
	} {
		mesh, err := Parse("mesh.yaml", []byte(twoRelays+"channels:\n  - "+entry+"\n...\n"))
		if err != nil {
			t.Fatal(err)
		}
		if got := mesh.doubts.Error(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", entry, got, want)
		}
	}
}
