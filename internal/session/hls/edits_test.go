package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/lineup"
)

func TestTheIndexFollowsALanguageThatIsEditedInTheLineup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		list := func(language string) {
			r.entry.Tracks = []lineup.Track{{Name: "audio", Kind: lineup.Audio, Language: language}}
		}
		list("eng")
		play(100, 102, "a", r)
		equal(t, strings.Contains(r.get(indexFile).Body.String(), `LANGUAGE="en"`), true)

		list("deu") // as the catalog has it
		play(103, 105, "a", r)
		w := r.get(indexFile)
		expect(t, w, http.StatusOK)
		if strings.Contains(w.Body.String(), `LANGUAGE="en"`) {
			t.Errorf("the index still has the language from before the edit:\n%s", w.Body)
		}
	})
}

func TestAPlayerWithATokenGoesOnWhenItsChannelStopsBeingPublic(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		mesh := auth.Mesh(t.TempDir())
		equal(t, mesh.Init(), nil)
		equal(t, mesh.IssueRelay("edge", nil), nil)
		options := auth.Options{Name: "edge", Dir: mesh.RelayDir("edge"), Public: []string{"news"}}
		store := must(auth.Load(options))
		r.authorize = store.AuthorizeRequest
		token := must(auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Watch: []string{"news"}}}))
		list := listLinks.FindString(r.get(indexFile + "?jwt=" + token).Body.String())
		w := r.get(list)
		expect(t, w, http.StatusOK)

		options.Public = nil
		equal(t, store.Reload(options), nil)
		listed := append(segmentLinks.FindAllString(w.Body.String(), -1), initLinks.FindStringSubmatch(w.Body.String())[1])
		play(103, 103, "a", r)
		for _, link := range listed {
			expect(t, r.get(link), http.StatusOK, "Cache-Control", "public, max-age=0")
		}
		expect(t, r.get("video.103.m4s"), http.StatusUnauthorized)
		expect(t, r.get("video.list.m3u8"), http.StatusUnauthorized)
		play(104, 108, "a", r)
		for _, link := range listed {
			expect(t, r.get(link), http.StatusUnauthorized)
		}
		if code := r.get(list).Code; code != http.StatusOK {
			t.Errorf("a player that joined with a valid token got %d", code)
		}
	})
}
