package lineup

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// An ADTS header describes only the core, which has half the rate.
func TestHEAACInADTSFitsALineUpThatListsIt(t *testing.T) {
	knownbug.Always(t, "is in aac, but the line-up lists he-aac")
	e := Entry{Tracks: []Track{{Name: "audio", Kind: Audio, Codec: "he-aac", SampleRate: 48000}}}
	if err := e.Fit(map[string]Offer{"audio": {Kind: Audio, Codec: "mp4a.40.2", SampleRate: 24000, Channels: 1}}).Refusal(nil); err != nil {
		t.Error(err)
	}
}
