package hls

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAClientThatReconnectsForTheIndexIsNoCrowd(t *testing.T) {
	knownbug.Always(t, `it is expected as \d+ players`)
	onAir(t, func(t *testing.T, r *relay) {
		const connections = 1000
		r.get("index.m3u8")
		one := r.expected.Load()
		for i := range connections {
			request := httptest.NewRequest(http.MethodGet, "/hls/news/one/index.m3u8", nil)
			request.RemoteAddr = fmt.Sprint("192.0.2.1:", 2000+i)
			r.ServeHTTP(httptest.NewRecorder(), request)
		}
		if players := r.expected.Load() / one; players >= connections {
			t.Errorf("it is expected as %d players", players)
		}
	})
}
