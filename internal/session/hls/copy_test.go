package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
)

// copies returns a relay for each source, with that source's groups 100 to 102.
func copies(sources ...string) (relays []*relay) {
	for _, source := range sources {
		relays = append(relays, carrying(source, runFrom(1, 100)))
	}
	for _, r := range relays {
		for seq := range media.Seq(3) {
			g, _ := testGroup(100+seq, r.source)
			r.deliver(g)
		}
	}
	return relays
}

// oneBodyEach asks every relay for a file, and for all that any leads to. It returns how many bodies there were.
func oneBodyEach(t *testing.T, file string, relays ...*relay) int {
	t.Helper()
	bodies, distinct := map[string]string{}, map[string]bool{}
	for queue := []string{file}; len(queue) > 0; queue = queue[1:] {
		for _, r := range relays {
			w := r.ask(queue[0])
			if w.Code == http.StatusTemporaryRedirect && w.Header().Get("Cache-Control") != "no-store" {
				queue = append(queue, w.Header().Get("Location"))
			} else if w.Code != http.StatusTemporaryRedirect {
				expect(t, w, http.StatusOK)
				if before, ok := bodies[queue[0]]; ok && before != w.Body.String() {
					t.Errorf("%s has two bodies", queue[0])
				}
				bodies[queue[0]], distinct[w.Body.String()] = w.Body.String(), true
			}
		}
	}
	return len(distinct)
}

func TestASegmentsURLHasTheSameBytesAtEveryRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := copies("main", "main", "backup", "backup", "slate")
		for _, file := range []string{"video.102.m4s", "video.102.m4s?from=r34359738368000000", "audio.102_t44100.m4s"} {
			equal(t, oneBodyEach(t, file, relays...), 3)
		}
		equal(t, relays[0].outline(t), relays[2].outline(t))
	})
}

func TestSilenceDoesNotShareTheURLOfTheSoundThatItStandsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole, lacking := carrying("main", runFrom(1, 100)), carrying("main", runFrom(1, 100))
		broadcast(100, 102, whole, lacking)
		go whole.run(103, 106, "video", "audio")
		lacking.run(103, 106, "video")
		synctest.Wait()
		equal(t, oneBodyEach(t, "audio.104.m4s", whole, lacking), 2)
	})
}

func TestOnlyTheFirstSourceNeedsNoRedirect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := copies("main", "east")
		expect(t, relays[0].ask("video.102.m4s"), http.StatusOK)
		expect(t, relays[1].ask("video.102.m4s"), http.StatusTemporaryRedirect, "Cache-Control", "public, max-age=1", "X-Accel-Expires", "1")
		for _, r := range relays {
			r.entry.Sources = []lineup.Source{{Name: "east"}, {Name: "main"}}
			r.get(indexFile)
		}
		expect(t, relays[0].ask("video.102.m4s"), http.StatusTemporaryRedirect)
		expect(t, relays[1].ask("video.102.m4s"), http.StatusOK)
	})
}

func TestAPlayerThatIsPassedBetweenTwoCopiesGetsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays, link := copies("a", "b"), "video.102.m4s"
		var w *httptest.ResponseRecorder
		for turn := range 3 {
			w = relays[turn%2].ask(link)
			link = w.Header().Get("Location")
		}
		_, want := testGroup(102, "a")
		expect(t, w, http.StatusOK, "Cache-Control", "no-store", "X-Accel-Expires", "0")
		equal(t, w.Body.String(), string(want))
		equal(t, relays[0].Viewers()["news/one"]+relays[1].Viewers()["news/one"], 1)
	})
}

func TestNoCacheMayShareARedirectThatHasAToken(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		equal(t, strings.Contains(r.ask("video.102.m4s?jwt=secret").Header().Get("Location"), "secret"), false) // the channel is public
		open := r.authorize
		r.authorize = func(path, token string) (auth.Grant, error) {
			if token == "" {
				return auth.Grant{}, auth.ErrUnauthorized
			}
			return open(path, "")
		}
		expect(t, r.ask("video.102.m4s?jwt=secret"), http.StatusTemporaryRedirect, "Cache-Control", "private, max-age=1", "X-Accel-Expires", "")
		expect(t, r.get("video.102.m4s?jwt=secret"), http.StatusOK, "Cache-Control", "private, max-age=26")
		expect(t, r.get("video.init.mp4?jwt=secret"), http.StatusOK, "Cache-Control", "private, max-age=1")
	})
}

func TestTwoEncodersWithTheFirstSourcesNameShareNoURL(t *testing.T) {
	knownbug.Always(t, `video\.102\.m4s has two bodies`)
	synctest.Test(t, func(t *testing.T) {
		var relays []*relay
		for _, encoder := range []string{"one", "another"} {
			r := carrying("main", runFrom(1, 100))
			for seq := range media.Seq(3) {
				g, _ := testGroup(100+seq, encoder)
				g.Source = "main"
				r.deliver(g)
			}
			relays = append(relays, r)
		}
		oneBodyEach(t, "video.102.m4s", relays...)
	})
}
