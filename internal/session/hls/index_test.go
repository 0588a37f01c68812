package hls

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestSoundAloneIsALadderOnlyInOneLanguage(t *testing.T) {
	for language, want := range map[string]string{
		"deu": `#EXT-X-STREAM-INF:BANDWIDTH=128000,AVERAGE-BANDWIDTH=128000,CODECS="mp4a.40.2"
audio.list.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=192000,AVERAGE-BANDWIDTH=192000,CODECS="mp4a.40.2"
audio1.list.m3u8
`,
		"eng": `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio",DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="de",CHANNELS="2",URI="audio.list.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio1",DEFAULT=NO,AUTOSELECT=YES,LANGUAGE="en",CHANNELS="2",URI="audio1.list.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=192000,AVERAGE-BANDWIDTH=192000,CODECS="mp4a.40.2",AUDIO="audio"
audio.list.m3u8
`,
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRelay()
			second := r.catalog.Audio.Renditions["audio"]
			second.Language, second.Bitrate = language, 192e3
			r.catalog.Video, r.catalog.Audio.Renditions["audio1"] = catalog.Section{}, second
			play(100, 102, "a", r)
			equal(t, bookmarks.ReplaceAllString(r.get(indexFile).Body.String(), ""), preamble+want)
		})
	}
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

func TestTheCacheRecipePassesOnEveryBookmark(t *testing.T) {
	recipe := must(os.ReadFile("../../../packaging/nginx-hls.conf"))
	passed := regexp.MustCompile(string(regexp.MustCompile(`map \$arg_from .*{ ~(\S+) `).FindSubmatch(recipe)[1]))
	// Timestamps in Unix time that are ahead of the relay's clock put the origin before 1970.
	for _, origin := range []int64{1.8e12, -2671} {
		if text := (bookmark{at: time.UnixMilli(1.8e12), origin: time.UnixMilli(origin), formats: 0xabc}).String(); !passed.MatchString(text) {
			t.Errorf("%s is dropped", text)
		}
	}
	equal(t, passed.MatchString("1_0&jwt=x"), false)
}
