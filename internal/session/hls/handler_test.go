package hls

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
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
		equal(t, index.Body.String(), preamble+
			`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio",DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="de",CHANNELS="2",URI="audio.list.m3u8?from=r5241651896_n80&lang=deu&joined=100"
#EXT-X-STREAM-INF:BANDWIDTH=3128000,AVERAGE-BANDWIDTH=3128000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,FRAME-RATE=25.000,AUDIO="audio"
video.list.m3u8?from=r5241651896_n80&joined=100
`)
		time.Sleep(period)
		play(104, 104, "b", r)
		list := r.get("video.list.m3u8")
		expect(t, list, http.StatusOK, "Cache-Control", "public, max-age=1")
		init := links{}.init("video", must(newHeader(r.catalog.Video.Renditions["video"])))
		equal(t, list.Body.String(), preamble+`#EXT-X-TARGETDURATION:2
#EXT-X-MEDIA-SEQUENCE:100
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-MAP:URI="`+init+`"
#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:00.000Z
#EXTINF:2.00000,
video.100.m4s
#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:02.000Z
#EXTINF:2.00000,
video.101.m4s
#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:04.000Z
#EXTINF:2.00000,
video.102.m4s
#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:06.000Z
#EXT-X-GAP
#EXTINF:2.00000,
video.103.m4s
#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:08.000Z
#EXTINF:2.00000,
video.104.m4s
`)
		equal(t, r.get(init).Body.String(), string(r.catalog.Video.Renditions["video"].Container.Init))
		expect(t, r.get("video.103.m4s"), http.StatusNotFound, "Cache-Control", "no-store")
		equal(t, r.get("video.init.mp4").Body.String(), string(r.catalog.Video.Renditions["video"].Container.Init))
	})
}

func TestPlaylistsAreCompressedForThoseWhoAsk(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		for file, vary := range map[string]string{indexFile: "User-Agent, Sec-Fetch-Dest, Accept-Encoding", "video.list.m3u8": "Accept-Encoding"} {
			w := r.get(file, "Accept-Encoding", "br, gzip;q=0.5")
			expect(t, w, http.StatusOK, "Content-Encoding", "gzip", "Vary", vary)
			plain := r.get(file, "Accept-Encoding", "gzip;q=0")
			expect(t, plain, http.StatusOK, "Content-Encoding", "", "Vary", vary)
			equal(t, string(must(io.ReadAll(must(gzip.NewReader(w.Body))))), plain.Body.String())
		}
		expect(t, r.get("video.102.m4s", "Accept-Encoding", "gzip"), http.StatusOK, "Content-Encoding", "")
	})
}

func TestADrainLastsWhileRequestsCome(t *testing.T) {
	for asking, want := range map[time.Duration]time.Duration{0: 5 * time.Second, 6 * time.Second: 11 * time.Second, 20 * time.Second: 15 * time.Second} {
		onAir(t, func(t *testing.T, r *relay) {
			began := time.Now()
			newRelay().Drain(t.Context())
			for at := asking; at > 0; at -= period {
				defer time.AfterFunc(at, func() { r.outline(t) }).Stop()
			}
			r.Drain(t.Context())
			equal(t, time.Since(began), want)
		})
	}
}

func TestOnlyNamedOriginsMaySendCookies(t *testing.T) {
	const named, allow, credentials = "https://tv.example.com", "Access-Control-Allow-Origin", "Access-Control-Allow-Credentials"
	onAir(t, func(t *testing.T, r *relay) {
		r.CookieOrigins = []string{named}
		expect(t, r.get("video.102.m4s", "Origin", named), http.StatusOK, allow, named, credentials, "true", "Vary", "Origin")
		expect(t, r.get("video.102.m4s", "Origin", named+".test"), http.StatusOK, allow, "*", credentials, "", "Vary", "Origin")
		preflight := r.do(http.MethodOptions, "/hls/news/one/index.m3u8", "Origin", named, "Access-Control-Request-Headers", "authorization, cmcd-object")
		expect(t, preflight, http.StatusNoContent, allow, named, credentials, "true", "Access-Control-Allow-Headers", "authorization, cmcd-object")
	})
}

func TestAFullRelayRefusesOnlyNewPlayers(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.full = true
		expect(t, r.get("index.m3u8"), http.StatusServiceUnavailable, "Retry-After", "1", "Cache-Control", "no-store")
		expect(t, r.get("index.m3u8", "Via", "1.1 cache"), http.StatusServiceUnavailable)
		r.Caches = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
		expect(t, r.get("index.m3u8"), http.StatusServiceUnavailable) // a balancer's
		expect(t, r.get("index.m3u8", "Via", "1.1 cache"), http.StatusOK)
		expect(t, r.get("index.m3u8", "CDN-Loop", "cache"), http.StatusOK)
		expect(t, r.get("video.list.m3u8"), http.StatusOK)
		expect(t, r.get("video.102.m4s"), http.StatusOK)
	})
}

func TestTheGateLearnsWhatPlayersWillTakeAndHaveTaken(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.get("index.m3u8")
		before := r.sent.Load()
		r.do(http.MethodHead, "/hls/news/one/video.102.m4s")
		size := r.get("video.102.m4s").Body.Len()
		if sent := r.sent.Load() - before; r.expected.Load() == 0 || sent != int64(size) {
			t.Errorf("it expects %d bit/s, and counted %d bytes for %d", r.expected.Load(), sent, size)
		}
	})
}

func TestAudioOnlyChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Video = catalog.Section{}
		play(1, 3, "a", r)
		equal(t, r.get("index.m3u8").Body.String(), preamble+"#EXT-X-STREAM-INF:BANDWIDTH=128000,AVERAGE-BANDWIDTH=128000,CODECS=\"mp4a.40.2\"\naudio.list.m3u8?from=r5241652094&lang=deu&joined=1\n")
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
		expect(t, w, http.StatusOK, "Accept-Ranges", "none", "Cache-Control", "public, max-age=26")
		equal(t, w.Body.String(), string(want))
	})
}

func TestSegmentOutlivesItsPlaylists(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		play(103, 112, "a", r)
		equal(t, r.outline(t), "107 108 109 110 111 112")
		expect(t, r.get("video.100.m4s"), http.StatusOK)
		play(113, 113, "a", r)
		expect(t, r.get("video.100.m4s"), http.StatusNotFound)
	})
}

func TestIdleTracksAreReleased(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(idleAfter - time.Second)
		r.outline(t)
		time.Sleep(idleAfter - time.Second)
		equal(t, r.tapped(), 2)
		time.Sleep(3 * time.Second)
		equal(t, r.tapped(), 0)
		equal(t, r.table.memory.held.Load(), 0)
		synctest.Wait()
		equal(t, len(r.table.channels), 0)
	})
}

func TestOtherLanguagesAreKeptWhileOneIsPlayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Audio.Renditions["audio1"] = r.catalog.Audio.Renditions["audio"]
		play(100, 102, "a", r)
		expect(t, r.get("index.m3u8"), http.StatusOK)
		for seq := media.Seq(103); seq < 140; seq++ {
			play(seq, seq, "a", r)
			expect(t, r.get("audio.list.m3u8"), http.StatusOK)
		}
		equal(t, r.tapped(), 3) // the catalog too, and no picture
		expect(t, r.get("audio1.134.m4s"), http.StatusOK)
		time.Sleep(idleAfter + 2*time.Second)
		equal(t, r.tapped(), 0)
	})
}

func TestChannelsThatDoNotExistTakeNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		play(100, 102, "a", r)
		var refused atomic.Int64
		for i := range maxTracks + 1 {
			go func() {
				if r.do(http.MethodGet, fmt.Sprintf("/hls/no/%d/index.m3u8", i)).Code == http.StatusServiceUnavailable {
					refused.Add(1)
				}
			}()
		}
		synctest.Wait()
		equal(t, refused.Load(), maxTracks+1-maxEarly)
		equal(t, r.tapped(), 0)
		expect(t, r.get("index.m3u8"), http.StatusOK)
		time.Sleep(patience)
		equal(t, refused.Load(), maxTracks+1)
	})
}

func TestMemoryIsBounded(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.table.memory.limit = r.table.memory.held.Load()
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
	equal(t, strings.Count(playlist, "\n"), 5)
	equal(t, strings.Count(playlist, `"`), 12)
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
		expect(t, r.get("video.101.m4s?jwt="+good), http.StatusOK, "Cache-Control", "private, max-age=5")
		expect(t, r.get("video.101.m4s", "Authorization", "Bearer "+good), http.StatusOK, "Cache-Control", "private, max-age=5")
		for _, file := range []string{"index.m3u8", "video.list.m3u8"} {
			expect(t, r.get(file+"?jwt="+good), http.StatusOK, "Cache-Control", "private, max-age=1")
		}
		expect(t, r.get("access?jwt="+good), http.StatusNoContent, "Cache-Control", "private, max-age=5")
		expect(t, r.get("access"), http.StatusUnauthorized)
		time.Sleep(10 * time.Second)
		expect(t, r.get("video.101.m4s?jwt="+good), http.StatusUnauthorized)

		r.authorize = must(auth.Load(auth.Options{Name: "edge", Dir: mesh.RelayDir("edge"), Public: []string{"news"}})).Authorize
		good = token(auth.Scope{Watch: []string{""}})
		expect(t, r.get("index.m3u8?jwt="+good), http.StatusOK, "Cache-Control", "private, max-age=1")
		for file, token := range map[string]string{"index.m3u8": "bad", "video.list.m3u8": good} {
			w := r.get(file + "?jwt=" + token)
			expect(t, w, http.StatusOK, "Cache-Control", "public, max-age=1")
			equal(t, w.Body.String(), r.get(file).Body.String())
		}
	})
}

// Every link in a playlist leads back to what it names, and no path panics.
func FuzzNames(f *testing.F) {
	f.Add("video", uint32(7))
	f.Add("a/b:c.1.list.m3u8?", uint32(0))
	f.Fuzz(func(t *testing.T, track string, seq uint32) {
		parseName(Prefix + track)
		l := links{variant: variant{after: media.Seq(seq % 3), timescale: seq % 2 * 44100}}
		got, ok := parseName(Prefix + "news/one/" + l.segment(track, &segment{number: media.Seq(seq), header: &header{mp4: testTrack}}))
		equal(t, ok, track != "" && len(track) <= media.MaxName)
		if ok {
			equal(t, got, name{"news/one", segmentSuffix, track, "", media.Seq(seq), 0, "", awaited{}, "", false, false, 0, l.variant})
		}
	})
}

func TestOnlyATrackThatPlayersHaveAsSoundIsHeldAsSound(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.get(indexFile)
		for track, want := range map[string]bool{"audio": true, "video": false, "audio9": false} {
			equal(t, r.HoldsSound("news/one", track), want)
		}
		equal(t, r.HoldsSound("news/two", "audio"), false)
	})
}
