package source_test

import (
	"maps"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/session/source"
)

func TestDeclarationsInAURL(t *testing.T) {
	got, err := source.ParseDeclarations(must(url.ParseQuery("jwt=x&period=2s&frames.video.hd=50&period.audio=500ms&period.captions=0")))
	want := source.Declarations{
		"": {Period: 2 * time.Second}, "video.hd": {Period: 2 * time.Second, Frames: 50}, "audio": {Period: time.Second / 2}, "captions": {},
	}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, query := range []string{"period=2", "period=secret", "period=-2s", "period=31s", "frames=50", "period=2s&frames=secret", "period=2s&frames=-1"} {
		if _, err := source.ParseDeclarations(must(url.ParseQuery(query))); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", query, err)
		}
	}
}
