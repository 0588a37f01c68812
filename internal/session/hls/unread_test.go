package hls

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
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

func TestATokenTakesTheRoomOfNoMorePlayersThanItHasSeats(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		const seats = 2
		r.get(indexFile)
		player, segment := r.expected.Swap(0), int64(r.get("video.102.m4s").Body.Len())
		mesh := auth.Mesh(t.TempDir())
		equal(t, mesh.Init(), nil)
		equal(t, mesh.IssueRelay("edge", nil), nil)
		r.authorize = must(auth.Load(auth.Options{Name: "edge", Dir: mesh.RelayDir("edge")})).Authorize
		token := must(auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Watch: []string{"news"}}, Seats: seats}))
		for range 2 {
			r.sent.Store(0)
			for _, file := range []string{"video.102.m4s", indexFile} {
				for i := range 200 {
					request, w := httptest.NewRequest(http.MethodGet, "/hls/news/one/"+file+"?jwt="+token, nil), httptest.NewRecorder()
					request.RemoteAddr = fmt.Sprint("192.0.2.1:", 2000+i)
					r.ServeHTTP(w, request)
					expect(t, w, http.StatusOK)
				}
			}
			equal(t, r.expected.Swap(0), seats*player)
			if counted, played := r.sent.Load()/segment, int64(seats*lately/period); counted < 3*played || counted > 4*played {
				t.Errorf("%d segments counted, where its players take %d of a track", counted, played)
			}
			time.Sleep(lately + time.Second)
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
