package hls

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

func TestAPlaylistThatHasEndedStaysSoAtARelayThatStarts(t *testing.T) {
	knownbug.Always(t, "the playlist that had ended is now 106 107 108")
	synctest.Test(t, func(t *testing.T) {
		witness := carrying("main", runFrom(1, 100))
		broadcast(100, 103, witness)
		list := witness.join(t, "video")
		witness.signal(contract.Ended)
		equal(t, witness.outlineAt(t, list), "100 101 102 103 end")
		time.Sleep(2 * period)
		cold := carrying("main", runFrom(2, 106))
		broadcast(106, 108, cold)
		if got := cold.outlineAt(t, list); !strings.HasSuffix(got, "end") {
			t.Errorf("the playlist that had ended is now %s", got)
		}
	})
}

func TestAPlaylistGoesOnAtAStandbyWithAnotherCodecOfSound(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		list := r.join(t, "video")
		r.recatalog(func(c *catalog.Catalog) {
			c.Audio.Renditions["audio"] = must(catalog.Describe(must(fmp4.Init(&fmp4.Track{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}}))))
		})
		r.run(103, 105, "audio", "video")
		if got := r.outlineAt(t, list); strings.HasSuffix(got, "end") {
			t.Errorf("the live channel's playlist is %s", got)
		}
	})
}

func TestAChannelWithOnlyAC3HasAVariantForPlayersThatLackIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		sound := r.catalog.Audio.Renditions["audio"]
		sound.Codec = "ac-3"
		r.catalog.Audio.Renditions["audio"] = sound
		play(100, 102, "a", r)
		const chrome = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"
		for agent, lacks := range map[string]bool{
			chrome: true, "Mozilla/5.0 (X11; Linux x86_64; rv:157.0) Gecko/20100101 Firefox/157.0": true,
			chrome + " Edg/156.0.0.0": false, "AppleCoreMedia/1.0.0": false, "Lavf/59.27.100": false,
		} {
			if index := r.get(indexFile, "User-Agent", agent).Body.String(); strings.Contains(index, `CODECS="avc1.64001f"`) != lacks || strings.Contains(index, "ac-3") == lacks {
				t.Errorf("%s gets:\n%s", agent, index)
			}
		}
	})
}

func TestAPlaylistOfAC3GoesOnAtAStandbyWithAnotherCodec(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		r.recatalog(soundIn(&codecs.AC3{SampleRate: 48000, ChannelCount: 2, Bsid: 8, Acmod: 2}))
		broadcast(100, 103, r)
		list := r.join(t, "video")
		r.outlineAt(t, list)
		r.source = "backup"
		r.recatalog(soundIn(testTrack.Codec))
		broadcast(104, 107, r)
		if got := r.outlineAt(t, list); strings.HasSuffix(got, "end") {
			t.Errorf("the live channel's playlist is %s", got)
		}
	})
}

// Shaka stops for good if the place where it ran dry leaves the playlist before the outage is over.
func TestAPlaylistKeepsItsStartThroughAnHourOfOutage(t *testing.T) {
	knownbug.Always(t, "after 30m.* it lists only gaps")
	watched(t, func(t *testing.T, r *relay) {
		r.signal(contract.Unavailable)
		for began := time.Now(); time.Since(began) < time.Hour; time.Sleep(10 * period) {
			if strings.HasPrefix(r.outline(t), "gap") {
				t.Fatalf("after %v it lists only gaps", time.Since(began))
			}
		}
	})
}

func TestANewPlayerIsNotGivenAnOldEndOnceASourceIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		broadcast(100, 103, r)
		list := r.join(t, "video")
		r.signal(contract.Ended)
		equal(t, r.outlineAt(t, list), "100 101 102 103 end")
		time.Sleep(4 * period)
		go func() {
			time.Sleep(time.Second)
			r.restart(runFrom(2, 108))
			for seq := media.Seq(108); seq <= 110; seq++ {
				time.Sleep(period)
				r.send(seq, time.Duration(seq)*period, period, "video", "audio")
			}
		}()
		equal(t, r.outlineAt(t, r.join(t, "video")), "108_e104 109_e104 110_e104")
	})
}
