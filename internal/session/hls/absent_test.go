package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func soundIn(codec codecs.Codec) func(*catalog.Catalog) {
	return func(c *catalog.Catalog) {
		c.Audio.Renditions["audio"] = must(catalog.Describe(must(fmp4.Init(&fmp4.Track{ID: 1, Timescale: 48000, Codec: codec}))))
	}
}

// hears returns the codec of a playlist's sound, and for each segment whether it is "silence" or "sound". It fails at a hole.
func (r *relay) hears(t *testing.T, list string) string {
	t.Helper()
	w := r.get(list)
	expect(t, w, http.StatusOK)
	inits := initLinks.FindAllStringSubmatch(w.Body.String(), -1)
	equal(t, len(inits), 1)
	h := must(describe(r.get(inits[0][1]).Body.Bytes()))
	frame, length := h.silentFrame(nil)
	words, end := []string{h.Codec}, int64(0)
	for _, link := range segmentLinks.FindAllString(w.Body.String(), -1) {
		w := r.get(link)
		expect(t, w, http.StatusOK)
		samples := must(fmp4.ParseFragments(w.Body.Bytes(), h.mp4))
		if hole := samples[0].DTS - end; end > 0 && max(hole, -hole) > length/2 {
			t.Fatalf("%s follows a hole of %d ticks", link, hole)
		}
		last := samples[len(samples)-1]
		end = last.DTS + int64(last.Duration)
		words = append(words, map[bool]string{true: "silence", false: "sound"}[string(last.Data) == string(frame)])
	}
	return strings.Join(words, " ")
}

func TestSoundThatARelayNeverSawIsSilenceInThePlayersCodecUntilItReturns(t *testing.T) {
	for _, codec := range []codecs.Codec{testTrack.Codec, &codecs.Opus{ChannelCount: 2}, &codecs.MPEG1Audio{SampleRate: 48000, ChannelCount: 2}} {
		synctest.Test(t, func(t *testing.T) {
			witness, cold := carrying("main", runFrom(1, 100)), newRelay()
			witness.recatalog(soundIn(codec))
			broadcast(100, 103, witness)
			list, name := witness.join(t, "audio", "User-Agent", "Lavf/59.27.100"), witness.catalog.Audio.Renditions["audio"].Codec
			clear(cold.catalog.Audio.Renditions)
			play(104, 106, "backup", cold)
			equal(t, cold.hears(t, list), name+" silence silence silence")
			equal(t, strings.Contains(cold.get(indexFile).Body.String(), "audio"), false)
			cold.recatalog(soundIn(codec))
			go cold.get(list)
			synctest.Wait()
			cold.run(107, 108, "video", "audio")
			equal(t, strings.HasSuffix(cold.hears(t, list), " sound sound"), true)
		})
	}
}

func TestAStandbysSoundInAnotherCodecIsSilenceUntilTheFailback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		r.recatalog(soundIn(testTrack.Codec))
		broadcast(100, 103, r)
		list := r.join(t, "audio")
		r.hears(t, list)
		r.source = "backup"
		r.recatalog(soundIn(&codecs.Opus{ChannelCount: 2}))
		broadcast(104, 107, r)
		equal(t, r.hears(t, r.join(t, "audio")), "opus sound sound sound sound")
		r.source = "main"
		r.recatalog(soundIn(testTrack.Codec))
		broadcast(108, 109, r)
		equal(t, r.hears(t, list), "mp4a.40.2 silence silence silence silence sound sound")
	})
}

func TestAStandbysSoundThatSilenceCannotReplaceIsGapsUntilTheFailback(t *testing.T) {
	for _, radio := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, own, tracks := newRelay(), soundIn(&codecs.AC3{SampleRate: 48000, ChannelCount: 2, Bsid: 8, Acmod: 2}), []string{"audio", "video"}
			if radio {
				own, tracks = soundIn(testTrack.Codec), tracks[:1]
				clear(r.catalog.Video.Renditions)
			}
			own(r.catalog)
			r.source, r.stated = "main", runFrom(1, 100)
			go r.run(100, 103, tracks...)
			list := r.join(t, "audio")
			time.Sleep(period)
			synctest.Wait()
			r.outlineAt(t, list)
			r.source = "backup"
			r.recatalog(soundIn(&codecs.Opus{ChannelCount: 2}))
			r.run(104, 105, tracks...)
			r.source = "main"
			r.recatalog(own)
			r.run(106, 107, tracks...)
			equal(t, r.outlineAt(t, list), "102 103 gap gap 106 107")
		})
	}
}

func TestAPlayerThatBeganOnASlateIsToldOfAProgrammeInAnotherCodec(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("slate", runFrom(1, 100))
		r.recatalog(soundIn(testTrack.Codec))
		broadcast(100, 103, r)
		list := r.join(t, "audio")
		r.hears(t, list)
		r.source = "main"
		r.recatalog(soundIn(&codecs.Opus{ChannelCount: 2}))
		broadcast(104, 107, r)
		equal(t, r.get(list).Code, errCannotGoOn.status)
	})
}
