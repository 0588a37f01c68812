package source

import (
	"maps"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestDeclarationsInAURL(t *testing.T) {
	parse := func(query string) (Declarations, error) {
		values, _ := url.ParseQuery(query)
		return ParseDeclarations(values)
	}
	every := func(period time.Duration, frames int) declaration {
		return declaration{Declaration: media.Declaration{Period: period, Frames: frames}}
	}
	got, err := parse("jwt=x&period=2s&frames.video.hd=50&period.audio=500ms&period.captions=0&events=scores,cues&rests=talk&timestamps.talk=media")
	want := Declarations{
		"": every(2*time.Second, 0), "video.hd": every(2*time.Second, 50), "audio": every(time.Second/2, 0), "captions": {},
		"scores": {events: true}, "cues": {events: true}, "talk": {rests: true, timestamps: mediaTime},
	}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, query := range []string{"period=2", "period=secret", "period=-2s", "period=31s", "frames=50", "period=2s&frames=secret", "period=2s&frames=-1", "timestamps=secret"} {
		if _, err := parse(query); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", query, err)
		}
	}
}
