package hls

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/lite"
)

func TestSoundAloneIsALadderOnlyInOneLanguage(t *testing.T) {
	for language, want := range map[string]string{
		"deu": `#EXT-X-STREAM-INF:BANDWIDTH=128000,AVERAGE-BANDWIDTH=128000,CODECS="mp4a.40.2"
audio.list.m3u8?from=r5241651896_n80&lang=deu&joined=100
#EXT-X-STREAM-INF:BANDWIDTH=192000,AVERAGE-BANDWIDTH=192000,CODECS="mp4a.40.2"
audio1.list.m3u8?from=r5241651896_n80&lang=deu&joined=100
`,
		"eng": `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio",DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="de",CHANNELS="2",URI="audio.list.m3u8?from=r5241651896_n80&lang=deu&joined=100"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio1",DEFAULT=NO,AUTOSELECT=YES,LANGUAGE="en",CHANNELS="2",URI="audio1.list.m3u8?from=r5241651896_n80&lang=eng&joined=100"
#EXT-X-STREAM-INF:BANDWIDTH=192000,AVERAGE-BANDWIDTH=192000,CODECS="mp4a.40.2",AUDIO="audio"
audio.list.m3u8?from=r5241651896_n80&lang=deu&joined=100
`,
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRelay()
			second := r.catalog.Audio.Renditions["audio"]
			second.Language, second.Bitrate = language, 192e3
			r.catalog.Video, r.catalog.Audio.Renditions["audio1"] = catalog.Section{}, second
			play(100, 102, "a", r)
			equal(t, r.get(indexFile).Body.String(), preamble+want)
		})
	}
}

func TestEachSoundCodecHasItsOwnGroupAndVariant(t *testing.T) {
	sound := func(track, codec, language, role string) rendition {
		return rendition{Rendition: catalog.Rendition{Codec: codec, Language: language, Role: role}, track: track, peak: 1}
	}
	video := []rendition{{Rendition: catalog.Rendition{Codec: "avc1", Captions: []string{"CC3", "CC1", "x"}}, track: "video", peak: 10}}
	audio := []rendition{
		sound("ad", aacLC, "eng", catalog.Description), sound("en", aacLC, "eng", ""), sound("other", aacLC, "", ""), sound("dolby", "ac-3", "eng", ""),
	}
	equal(t, string(indexPlaylist(video, audio, links{})), preamble+
		`#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="captions",NAME="CC1",LANGUAGE="und",INSTREAM-ID="CC1"
#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="captions",NAME="CC3",LANGUAGE="und",INSTREAM-ID="CC3"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="ad",DEFAULT=NO,AUTOSELECT=YES,LANGUAGE="en",CHARACTERISTICS="public.accessibility.describes-video",URI="ad.list.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="en",DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="en",URI="en.list.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="other",DEFAULT=NO,AUTOSELECT=YES,LANGUAGE="und",URI="other.list.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio1",NAME="en",DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="en",URI="dolby.list.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio1",NAME="ad",DEFAULT=NO,AUTOSELECT=YES,LANGUAGE="en",CHARACTERISTICS="public.accessibility.describes-video",URI="ad.list.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio1",NAME="other",DEFAULT=NO,AUTOSELECT=YES,LANGUAGE="und",URI="other.list.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=11,AVERAGE-BANDWIDTH=0,CODECS="avc1,mp4a.40.2",AUDIO="audio",CLOSED-CAPTIONS="captions"
video.list.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=11,AVERAGE-BANDWIDTH=0,CODECS="avc1,ac-3,mp4a.40.2",AUDIO="audio1",CLOSED-CAPTIONS="captions"
video.list.m3u8
`)
}

func TestAGroupWithoutTheMainLanguageStartsWithSilence(t *testing.T) {
	video := []rendition{{Rendition: catalog.Rendition{Codec: "avc1"}, track: "video"}}
	const silence = `NAME="silence",DEFAULT=NO,AUTOSELECT=YES,LANGUAGE="zxx",URI="other.list.m3u8?from=s"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio1",NAME="other"`
	for languages, want := range map[[2]string]int{{"eng", "deu"}: 1, {"eng", "en-GB"}: 0, {"ger", "deu"}: 0, {"", "deu"}: 0, {"deu", "und"}: 0} {
		index := string(indexPlaylist(video, []rendition{
			{Rendition: catalog.Rendition{Codec: "ac-3", Language: languages[0]}, track: "audio"},
			{Rendition: catalog.Rendition{Codec: aacLC, Language: languages[1]}, track: "other", hasSilence: true},
		}, links{}))
		if strings.Count(index, silence) != want || strings.Count(index, "zxx") != want {
			t.Errorf("%q:\n%s", languages, index)
		}
	}
}

func TestSilenceHasTheTimesOfItsTrackAndNoneOfItsSound(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		equal(t, r.get("audio.list.m3u8?from=s").Body.String(), strings.ReplaceAll(r.get("audio.list.m3u8").Body.String(), ".m4s", "_s.m4s"))
		frame, length := testTrack.SilentFrame(nil)
		samples := must(fmp4.ParseFragments(r.get("audio.101_s.m4s").Body.Bytes(), testTrack))
		equal(t, len(samples), 94)
		for i, s := range samples {
			equal(t, s.DTS, testTrack.Ticks(101*period)+int64(i)*length)
			equal(t, string(s.Data), string(frame))
		}
	})
}

func TestTheIndexSaysWhichPicturesHaveAHighDynamicRange(t *testing.T) {
	for transfer, want := range map[string]string{"smpte2084": ",VIDEO-RANGE=PQ\n", "arib-std-b67": ",VIDEO-RANGE=HLG\n", "bt709": "FRAME-RATE=25.000\n"} {
		for _, codec := range []string{"libx264", "libx265 -x265-params log-level=error:pools=1"} {
			movie := ffmpegtest.Output(t, "-f lavfi -i color=s=64x64:d=0.04 -c:v "+codec+" -color_trc "+transfer+" -f mp4 -movflags empty_moov -")
			in := must(fmp4.NewReader(bytes.NewReader(movie)))
			track := &track{channel: &channel{}, name: "video", video: true, header: must(describe(must(fmp4.Init(in.Tracks[0]))))}
			if index := string(indexPlaylist([]rendition{track.rendition()}, nil, links{})); !strings.Contains(index, want) {
				t.Errorf("%s in %s:\n%s", transfer, codec, index)
			}
		}
	}
}

func TestOnlyAPlayerThatTalksStraightToARelayIsGivenOthers(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		plain := r.get(indexFile).Body.String()
		r.Steering = Steering{Address: "a.example:443", Refer: func(bool) (lite.Referral, bool) {
			return lite.Referral{Near: []lite.Neighbour{
				{Address: "private:443", RoomOnTCP: true}, {Address: "full:443", Public: true}, {Address: "b.example:443", Public: true, RoomOnTCP: true},
			}}, true
		}}
		const direct = "https://a.example/hls/news/one/index.m3u8"
		w := r.do(http.MethodGet, direct)
		expect(t, w, http.StatusOK, "Cache-Control", "private, max-age=1")
		manifest := base64.StdEncoding.EncodeToString([]byte(`{"PATHWAY-PRIORITY":["0","1","2","3","4","5"],"TTL":300,"VERSION":1}`))
		want := preamble + `#EXT-X-CONTENT-STEERING:SERVER-URI="data:application/json;base64,` + manifest + `",PATHWAY-ID="0"` + "\n"
		const own, other = "https://a.example/hls/news/one/", "https://b.example:443/hls/news/one/"
		for id, folder := range []string{own, other, own, other, own, other} {
			const quietly = "&wait=quietly"
			plain := listLinks.ReplaceAllString(plain, "${0}"+[]string{"&wait=never", "&wait=never", quietly, quietly, quietly, "&wait=always"}[id])
			want += strings.NewReplacer(
				`GROUP-ID="audio"`, fmt.Sprintf(`GROUP-ID="audio-%d"`, id), `AUDIO="audio"`, fmt.Sprintf(`AUDIO="audio-%d",PATHWAY-ID="%d"`, id, id),
				"audio.list", folder+"audio.list", "video.list", folder+"video.list", preamble, "",
			).Replace(plain)
		}
		id := regexp.MustCompile(`&player=\w+`).FindString(w.Body.String())
		equal(t, w.Body.String(), strings.ReplaceAll(want, "&wait=", id+"&wait="))
		equal(t, strings.Contains(r.do(http.MethodGet, direct).Body.String(), id), false)
		for _, w := range []*httptest.ResponseRecorder{r.get(indexFile), r.do(http.MethodGet, direct, "Via", "1.1 cache"), r.do(http.MethodGet, direct, "User-Agent", "Lavf/59.27.100")} {
			equal(t, strings.ReplaceAll(w.Body.String(), "_t48000", ""), plain)
		}
	})
}

func TestTheFirstPlayerOfLongGroupsIsNotRefused(t *testing.T) {
	const long = 15 * time.Second
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		time.AfterFunc(long, func() { r.send(100, 100*long, long, "video", "audio") })
		index := r.get(indexFile)
		expect(t, index, http.StatusOK)
		for _, track := range []string{"video", "audio"} {
			equal(t, strings.Contains(index.Body.String(), track+listSuffix), true)
			equal(t, r.outlineOf(t, track), "100")
		}
	})
}

func TestTheCacheRecipePassesOnAPlaylistsVariant(t *testing.T) {
	recipe := must(os.ReadFile("../../../packaging/nginx-hls.conf"))
	passed := regexp.MustCompile(string(regexp.MustCompile(`map \$arg_from .*{ ~(\S+) `).FindSubmatch(recipe)[1]))
	equal(t, passed.MatchString(variant{after: 900_000_000, run: 7, timescale: 48000}.String()), true)
	equal(t, passed.MatchString("1_0&jwt=x"), false)
}

func TestShakaIsNotLeftToSearchAnUnfinishedSegmentForCaptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		saysNone := func(file string) bool { return strings.Contains(r.get(file).Body.String(), "CLOSED-CAPTIONS=NONE") }
		play(100, 101, "a", r)
		if !saysNone("low.m3u8") || saysNone("whole.m3u8") {
			t.Error("only the index of a short playlist of parts should say that there are none")
		}
		play(102, 104, "a", r)
		if saysNone("low.m3u8") {
			t.Error("captions that begin later are ruled out for every player")
		}
	})
}
