package hls

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

type hungUp struct{ http.ResponseWriter }

func (hungUp) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestASegmentThatCouldNotBeWrittenTakesNoRoom(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.get("index.m3u8")
		before := r.sent.Load()
		r.ServeHTTP(hungUp{httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, "/hls/news/one/video.102.m4s", nil))
		if sent := r.sent.Load() - before; sent > 0 {
			t.Errorf("it counted %d bytes, and none was written", sent)
		}
	})
}

func TestThoseWhoPlayedAreAwaitedForAsLongAsTheyReload(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		const players = 3
		size := 0
		for range players {
			size = r.get("video.102.m4s").Body.Len()
		}
		time.Sleep(3 * period)
		for _, reloads := range []int{players, 100, 1, 0, players} {
			time.Sleep(period)
			for range reloads {
				r.outline(t)
			}
			equal(t, r.awaited.Swap(0), int64(min(reloads, players)*size))
		}
	})
}
