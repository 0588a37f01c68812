package hls

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// hls.js seeks back whenever it finds its playhead beyond the end of a live playlist.
func TestAQuietPlaylistStaysAheadOfAPlayerThatHasRunDry(t *testing.T) {
	knownbug.Always(t, "it still ends with the last segment played")
	var outline string
	watched(t, func(t *testing.T, r *relay) {
		list := r.steered("video")[2]
		time.Sleep(6 * period)
		outline = r.outlineAt(t, list)
	})
	if strings.HasSuffix(outline, "102") {
		t.Errorf("it still ends with the last segment played: %s", outline)
	}
}
