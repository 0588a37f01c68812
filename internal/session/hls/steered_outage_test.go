package hls

import (
	"net/http"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// hls.js takes its next pathway at the first gap, and gives up if that relay refuses the playlist.
func TestAPlayerThatIsSteeredAwayInAnOutageGetsAPlaylist(t *testing.T) {
	knownbug.Always(t, "status 503, want 200: the channel is unavailable: it has no source")
	onAir(t, func(t *testing.T, own *relay) {
		list, neighbour := own.join(t, "video"), newRelay()
		own.gone, neighbour.gone = true, true
		expect(t, own.get(list), http.StatusOK)
		expect(t, neighbour.get(list), http.StatusOK)
	})
}
