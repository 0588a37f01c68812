package hls

import (
	"regexp"
	"testing"
	"time"
)

// An older relay drops the whole of a variant that has a letter which it doesn't know.
func TestAnOlderRelayCanReadTheURLOfAPlayerThatJoinedNearAGap(t *testing.T) {
	known := regexp.MustCompile(`from=(_?([ernt]\d+|[cs]))+(&|$)`)
	var list string
	watched(t, func(t *testing.T, r *relay) {
		time.Sleep(period)
		r.run(104, 105, "video", "audio")
		list = r.join(t, "video")
	})
	if !known.MatchString(list) {
		t.Errorf("an older relay cannot read %s", list)
	}
}
