package hls

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func mpegHeader(rate, channels int) *header {
	return must(describe(must(fmp4.Init(&fmp4.Track{ID: 1, Timescale: uint32(rate), Codec: &codecs.MPEG1Audio{SampleRate: rate, ChannelCount: channels}}))))
}

func TestMPEGAudioIsPackedButForFFmpeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Audio.Renditions["audio"] = mpegHeader(48000, 2).Rendition
		play(50_000, 50_002, "ab", r) // past the wrap of 33 bits
		list := r.get(r.join(t, "audio")).Body.String()
		equal(t, strings.HasSuffix(list, "audio.50002.mp3\n") && !strings.Contains(list, "EXT-X-MAP"), true)
		w := r.get("audio.50002.mp3")
		expect(t, w, http.StatusOK, "Content-Type", "audio/mpeg")
		_, rest, _ := bytes.Cut(w.Body.Bytes(), []byte("transportStreamTimestamp\x00"))
		equal(t, binary.BigEndian.Uint64(rest), 100_004*90_000-1<<33)
		equal(t, string(rest[8:]), "abababab")

		list = r.get(r.join(t, "audio", "User-Agent", "Lavf/59.27.100")).Body.String()
		equal(t, strings.HasSuffix(list, "audio.50002.m4s\n") && strings.Contains(list, "EXT-X-MAP"), true)
		expect(t, r.get("video.50002.mp3"), http.StatusNotFound)
	})
}

func TestMPEGAudioGoesUnnamedOnlyIfBrowsersHaveNoOtherSound(t *testing.T) {
	video := []rendition{{Rendition: catalog.Rendition{Codec: "avc1"}, track: "video"}}
	german := rendition{Rendition: catalog.Rendition{Codec: "mp4a.6B", Language: "deu"}, track: "de", packed: true}
	for codec, named := range map[string]int{"ac-3": 1, aacLC: 2} {
		english := rendition{Rendition: catalog.Rendition{Codec: codec, Language: "eng"}, track: "en", common: codec == aacLC}
		index := string(indexPlaylist(video, []rendition{english, german}, links{}))
		if strings.Count(index, "CODECS=") != named || !strings.Contains(index, `NAME="de",DEFAULT=NO`) {
			t.Errorf("beside %s:\n%s", codec, index)
		}
	}
}

func TestSilenceInMPEGAudioDecodes(t *testing.T) {
	for h, frames := range map[*header]int{mpegHeader(48000, 2): 83, mpegHeader(44100, 1): 77, mpegHeader(32000, 2): 56} {
		equal(t, ffmpegtest.Decode(t, must((&segment{header: h}).silence(period, 2*period).packed()))[0], frames)
	}
}

func TestChromiumsOwnPlayerGetsThePictureWithoutMPEGAudio(t *testing.T) {
	const chrome = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/142.0.0.0 Safari/537.36"
	const safari = "Mozilla/5.0 (Macintosh) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/17.0 Safari/605.1.15"
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Audio.Renditions["audio"] = mpegHeader(48000, 2).Rendition
		play(100, 102, "ab", r)
		for request, sound := range map[[3]string]bool{
			{chrome, "Sec-Fetch-Dest", "video"}:                false,
			{chrome + " Edg/142.0", "Sec-Fetch-Dest", "video"}: false,
			{chrome, "Accept-Encoding", "identity;q=1, *;q=0"}: false,
			{chrome, "Sec-Fetch-Dest", "empty"}:                true,
			{chrome + " SmartTV", "Sec-Fetch-Dest", "video"}:   true,
			{safari, "Sec-Fetch-Dest", "video"}:                true,
		} {
			index := r.get(indexFile, "User-Agent", request[0], request[1], request[2]).Body.String()
			if strings.Contains(index, "audio") != sound || !strings.Contains(index, "video.list") {
				t.Errorf("for %v:\n%s", request, index)
			}
		}
	})
}

// withMPEGFirst returns the index of a channel whose main sound is English in MP2, beside AAC in some language.
func withMPEGFirst(language string, l links) string {
	return string(indexPlaylist([]rendition{{Rendition: catalog.Rendition{Codec: "avc1"}, track: "video"}}, []rendition{
		{Rendition: catalog.Rendition{Codec: "mp4a.6B", Language: "eng"}, track: "mp2", packed: true},
		{Rendition: catalog.Rendition{Codec: aacLC, Language: language}, track: "aac", common: true, hasSilence: true},
	}, l))
}

func TestChromiumsOwnPlayerGetsNoOtherLanguageInPlaceOfMPEGAudio(t *testing.T) {
	for language, offered := range map[string]bool{"eng": true, "deu": false} {
		equal(t, strings.Contains(withMPEGFirst(language, links{lacksMPEG: true}), "aac.list"), offered)
	}
}

// hls.js starts in a variant whose codecs it knows, if there is one. See journal/bugs/hls-js-is-silent-beside-another-language-in-aac.md.
func TestHLSJSStartsWithMainSoundInMP2BesideAnotherLanguageInAAC(t *testing.T) {
	knownbug.Always(t, "hls.js would start with silence")
	if index := withMPEGFirst("deu", links{lacksAC3: true}); strings.Contains(index, `CODECS="avc1,`+aacLC+`"`) && strings.Contains(index, `NAME="silence"`) {
		t.Errorf("hls.js would start with silence:\n%s", index)
	}
}
