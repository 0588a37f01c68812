package hls

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

// hls.js seeks back whenever it finds its playhead beyond the end of a live playlist, and leaves its pathway at a gap.
func TestAQuietPlaylistStaysAheadOfAPlayerThatHasRunDry(t *testing.T) {
	after := regexp.MustCompile(`video.102.m4s\n#EXT-X-PART:DURATION=([\d.]+),.*GAP=YES\n$`)
	watched(t, func(t *testing.T, r *relay) {
		list, began := r.steered("video")[2], time.Now()
		for range 3 {
			time.Sleep(6 * period)
			text := r.get(list).Body.String()
			if part := after.FindStringSubmatch(text); part == nil || must(time.ParseDuration(part[1]+"s")) < time.Since(began)-period || strings.Contains(text, "#EXT-X-GAP") {
				t.Fatalf("%v into the outage it is:\n%s", time.Since(began), text)
			}
		}
		r.run(121, 121, "video", "audio")
		equal(t, strings.Contains(r.get(list).Body.String(), "PART"), false)
	})
}
