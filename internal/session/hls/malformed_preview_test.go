package hls

import (
	"net/http"
	"testing"
)

// A cache passes on whatever names a source, and relies on the relay to serve that only to operators.
func TestAMalformedPreviewIsNoWayPastACache(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		for _, query := range []string{"?source=%", "?source=;"} {
			if r.get("video.101.m4s"+query).Code == http.StatusOK {
				t.Errorf("%s is served as if it named no source", query)
			}
		}
	})
}
