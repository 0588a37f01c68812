package lineup

import (
	"testing"
)

// An ADTS header describes only the core, which has half the rate.
func TestHEAACInADTSFitsALineUpThatListsIt(t *testing.T) {
	e := Entry{Tracks: []Track{{Name: "audio", Kind: Audio, Codec: "he-aac", SampleRate: 48000}}}
	if err := e.Fit(map[string]Offer{"audio": {Kind: Audio, Codec: "mp4a.40.2", SampleRate: 24000, Channels: 1}}).Refusal(nil); err != nil {
		t.Error(err)
	}
	if e.Fit(map[string]Offer{"audio": {Kind: Audio, Codec: "mp4a.40.2", SampleRate: 48000, Channels: 1}}).Refusal(nil) == nil {
		t.Error("plain AAC at the full rate is admitted")
	}
}
