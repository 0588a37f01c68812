package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/catalog"
	"github.com/hitless/hitless/internal/fmp4"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/port"
)

// onAir runs a test in virtual time, on a relay whose video has had groups 100 to 102.
func onAir(t *testing.T, test func(*testing.T, *relay)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		play(100, 102, "a", r)
		equal(t, r.outline(t), "100 101 102")
		test(t, r)
	})
}

func TestPlaylists(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		index := r.get("index.m3u8")
		expect(t, index, http.StatusOK, "Content-Type", playlistType, "Access-Control-Allow-Origin", "*")
		equal(t, index.Body.String(), header+
			`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",URI="audio.list.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=3128000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,AUDIO="audio"
video.list.m3u8
`)
		play(104, 105, "b", r)
		list := r.get("video.list.m3u8")
		expect(t, list, http.StatusOK, "Cache-Control", "public, max-age=1")
		equal(t, list.Body.String(), header+`#EXT-X-TARGETDURATION:2
#EXT-X-MEDIA-SEQUENCE:101
#EXT-X-MAP:URI="video.init.mp4"
#EXTINF:2.00000,
video.101.m4s
#EXTINF:2.00000,
video.102.m4s
#EXT-X-GAP
#EXTINF:2.00000,
video.103.m4s
#EXTINF:2.00000,
video.104.m4s
#EXTINF:2.00000,
video.105.m4s
`)
		expect(t, r.get("video.103.m4s"), http.StatusNotFound, "Cache-Control", "no-store")
		equal(t, r.get("video.init.mp4").Body.String(), string(r.catalog.Video.Renditions["video"].Container.Init))
	})
}

func TestAFullRelayRefusesOnlyNewPlayers(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.full = true
		expect(t, r.get("index.m3u8"), http.StatusServiceUnavailable, "Retry-After", "1", "Cache-Control", "no-store")
		expect(t, r.get("index.m3u8", "Via", "1.1 cache"), http.StatusOK)
		expect(t, r.get("index.m3u8", "CDN-Loop", "cache"), http.StatusOK)
		expect(t, r.get("video.list.m3u8"), http.StatusOK)
		expect(t, r.get("video.102.m4s"), http.StatusOK)
	})
}

func TestAudioOnlyChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Video = catalog.Section{}
		play(1, 3, "a", r)
		equal(t, r.get("index.m3u8").Body.String(), header+"#EXT-X-STREAM-INF:BANDWIDTH=128000,CODECS=\"mp4a.40.2\"\naudio.list.m3u8\n")
	})
}

func TestColdRelayAnswersForAWarmOne(t *testing.T) {
	onAir(t, func(t *testing.T, warm *relay) {
		cold := newRelay()
		play(103, 115, "a", warm, cold)
		equal(t, cold.tapped(), 0)
		_, want := testGroup(111, "a")
		equal(t, cold.get("video.111.m4s").Body.String(), string(want))
		equal(t, cold.get("video.list.m3u8").Body.String(), warm.get("video.list.m3u8").Body.String())
	})
}

func TestPlaylistWaitsForTheWholeBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		go func() {
			for seq := range media.Seq(5) {
				time.Sleep(50 * time.Millisecond)
				g, _ := testGroup(seq, "a")
				g.Born = g.Born.Add(-time.Duration(4-seq) * period)
				r.deliver(g)
			}
		}()
		equal(t, r.outline(t), "0 1 2 3 4")
	})
}

func TestSegmentOnItsWayIsAwaited(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		go play(103, 103, "a", r)
		expect(t, r.get("video.103.m4s"), http.StatusOK)
		before := time.Now()
		expect(t, r.get("video.9000.m4s"), http.StatusNotFound)
		equal(t, time.Since(before), 0)
	})
}

func TestNewPlayerGetsARunUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		go play(7, 9, "a", r)
		expect(t, r.get("index.m3u8"), http.StatusOK)
		equal(t, r.outline(t), "7 8 9")
	})
}

func TestCachesCannotMixTwoSourcesCopies(t *testing.T) {
	onAir(t, func(t *testing.T, one *relay) {
		other := newRelay()
		g, want := testGroup(102, "b")
		other.deliver(g)
		tag := one.get("video.102.m4s").Header().Get("ETag")
		expect(t, one.get("video.102.m4s", "If-None-Match", tag), http.StatusNotModified)

		w := other.get("video.102.m4s", "Range", "bytes=100-", "If-None-Match", tag)
		expect(t, w, http.StatusOK, "Accept-Ranges", "none", "Cache-Control", "public, max-age=22")
		equal(t, w.Body.String(), string(want))
	})
}

func TestSegmentOutlivesItsPlaylists(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		play(103, 110, "a", r)
		equal(t, r.outline(t), "106 107 108 109 110")
		expect(t, r.get("video.100.m4s"), http.StatusOK)
		play(111, 111, "a", r)
		expect(t, r.get("video.100.m4s"), http.StatusNotFound)
	})
}

func TestOutageIsGapsThenAnErrorThenOver(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(6 * time.Second)
		r.signal(port.Unavailable)
		equal(t, r.outline(t), "100 101 102 gap")

		r.signal(port.Flowing)
		play(103, 104, "a", r)
		equal(t, r.outline(t), "100 101 102 gap 104")

		r.signal(port.Unavailable)
		time.Sleep(14 * time.Second)
		expect(t, r.get("video.list.m3u8"), http.StatusServiceUnavailable, "Retry-After", "1", "Cache-Control", "no-store")
		r.signal(port.Flowing)
		play(112, 112, "a", r)
		equal(t, r.outline(t), "112")
	})
}

func TestEndingsAndNewBeginnings(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.signal(port.Ended)
		equal(t, r.outline(t), "100 101 102 end")
		r.signal(port.Flowing)
		play(50, 50, "a", r)
		equal(t, r.outline(t), "50")
		r.signal(port.Renumbered)
		r.signal(port.Flowing)
		play(0, 1, "b", r)
		equal(t, r.outline(t), "0 1")
	})
}

func TestTheNextProgrammeMayHaveAnotherSampleRate(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.signal(port.Ended)
		r.signal(port.Flowing)
		r.history = nil
		// The same frames last half as long at twice the rate.
		faster, next := *testTrack, testCatalog()
		faster.Timescale *= 2
		next.Video.Renditions["video"] = catalog.Rendition{Container: catalog.Container{Kind: catalog.CMAF, Init: must(fmp4.Init(&faster))}}
		r.taps[key{"news/one", catalog.Track}].deliver(&media.Group{Frames: []media.Frame{media.AppendFrame(nil, 0, must(next.Frame()))}})
		play(0, 0, "a", r)
		if list := r.get("video.list.m3u8").Body.String(); !strings.Contains(list, "#EXTINF:1.00000,") {
			t.Errorf("got:\n%s", list)
		}
	})
}

func TestIdleTracksAreReleased(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(idleAfter - time.Second)
		r.outline(t)
		time.Sleep(idleAfter - time.Second)
		equal(t, r.tapped(), 2)
		time.Sleep(2 * time.Second)
		equal(t, r.tapped(), 0)
		equal(t, r.tracks.memory.held.Load(), 0)

		before := time.Now()
		expect(t, r.do(http.MethodGet, "/hls/no/such/index.m3u8"), http.StatusServiceUnavailable)
		equal(t, time.Since(before), patience)
		equal(t, r.tapped(), 0)
	})
}

func TestMemoryIsBounded(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.tracks.memory.limit = r.tracks.memory.held.Load()
		play(103, 106, "a", r)
		equal(t, r.outline(t), "104 105 106")
		expect(t, r.get("audio.list.m3u8"), http.StatusServiceUnavailable)
	})
}

func TestRefusals(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		for _, file := range []string{"", "x", "other.list.m3u8", "video.m4s", "video.-1.m4s", ".1.m4s", "catalog.json.1.m4s"} {
			expect(t, r.get(file), http.StatusNotFound, "Access-Control-Allow-Origin", "*")
		}
		expect(t, r.do(http.MethodGet, "/hls/%FF/index.m3u8"), http.StatusNotFound)
		expect(t, r.do(http.MethodPost, "/hls/news/one/index.m3u8"), http.StatusMethodNotAllowed)
		expect(t, r.do(http.MethodOptions, "/hls/news/one/index.m3u8"), http.StatusNoContent, "Access-Control-Allow-Headers", "Authorization, *")

		legacy := newRelay()
		legacy.catalog = &catalog.Catalog{Video: catalog.Section{Renditions: map[string]catalog.Rendition{
			"video": {Container: catalog.Container{Kind: "legacy"}},
		}}}
		expect(t, legacy.get("index.m3u8"), http.StatusNotImplemented)
	})
}

func TestCatalogTextStaysText(t *testing.T) {
	const hostile = "a:/\"\n#EXT-X-ENDLIST,?"
	r := rendition{Rendition: catalog.Rendition{Codec: hostile}, track: hostile}
	playlist := string(indexPlaylist([]rendition{r}, []rendition{r}, links{token: hostile}))
	equal(t, strings.Count(playlist, "\n"), 6)
	equal(t, strings.Count(playlist, `"`), 10)
}

func TestTokens(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		mesh := auth.Mesh(t.TempDir())
		equal(t, mesh.Init(), nil)
		equal(t, mesh.IssueRelay("edge", nil), nil)
		r.authorize = must(auth.Load(auth.Options{Name: "edge", Dir: mesh.RelayDir("edge")})).Authorize
		token := func(scope auth.Scope) string {
			expiry := jwt.NewNumericDate(time.Now().Add(5 * time.Second))
			return must(auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: scope, RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: expiry}}))
		}
		good := token(auth.Scope{Watch: []string{"news"}})

		for _, file := range []string{"index.m3u8", "video.list.m3u8", "video.init.mp4", "video.101.m4s"} {
			expect(t, r.get(file), http.StatusUnauthorized)
			expect(t, r.get(file+"?jwt="+token(auth.Scope{Watch: []string{"sport"}})), http.StatusUnauthorized)
			expect(t, r.get(file+"?jwt="+token(auth.Scope{Publish: []string{"news"}})), http.StatusForbidden)
			expect(t, r.get(file+"?jwt="+good), http.StatusOK)
		}
		equal(t, strings.Count(r.get("index.m3u8?jwt="+good).Body.String(), "?jwt="+good), 2)
		equal(t, strings.Count(r.get("video.list.m3u8?jwt="+good).Body.String(), "?jwt="+good), 4)
		expect(t, r.get("video.101.m4s?jwt="+good), http.StatusOK, "Cache-Control", "public, max-age=5")
		expect(t, r.get("video.101.m4s", "Authorization", "Bearer "+good), http.StatusOK, "Cache-Control", "private, max-age=5")
		time.Sleep(2 * time.Minute)
		expect(t, r.get("video.101.m4s?jwt="+good), http.StatusUnauthorized)
	})
}

// Every link in a playlist leads back to what it names, and no path panics.
func FuzzNames(f *testing.F) {
	f.Add("video", uint32(7))
	f.Add("a/b:c.1.list.m3u8?", uint32(0))
	f.Fuzz(func(t *testing.T, track string, seq uint32) {
		parseName(Prefix + track)
		got, ok := parseName(Prefix + "news/one/" + links{}.segment(track, media.Seq(seq)))
		equal(t, ok, track != "" && len(track) <= media.MaxName)
		if ok {
			equal(t, got, name{"news/one", segmentSuffix, track, media.Seq(seq)})
		}
	})
}
