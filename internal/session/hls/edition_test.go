package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

func TestAPlaylistThatCannotGoOnEndsOrIsRefusedAndTheIndexNamesAnother(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*relay)
		seq    media.Seq
		start  time.Duration
		length time.Duration
	}{
		"a return after the end": {func(r *relay) {
			r.signal(contract.Ended)
			equal(t, r.outline(t), "100 101 102 103 end")
			time.Sleep(7 * time.Second)
			r.signal(contract.Flowing)
			equal(t, r.outline(t), "100 101 102 103 end")
		}, 108, 108 * period, period},
		"another codec": {func(r *relay) {
			r.recatalog(func(c *catalog.Catalog) {
				c.Audio.Renditions["audio"] = must(catalog.Describe(must(fmp4.Init(&fmp4.Track{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}}))))
			})
		}, 104, 104 * period, period},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := carrying("main", runFrom(1, 100))
				broadcast(100, 103, r)
				old := r.lists(t)
				for _, list := range old {
					equal(t, r.outlineAt(t, list), "100 101 102 103")
				}
				bytes := r.get("video.101.m4s").Body.String()
				c.change(r)
				sent := media.Seq(0)
				send := func(n int) {
					for range n {
						time.Sleep(c.length)
						r.send(c.seq+sent, c.start+time.Duration(sent)*c.length, c.length, "audio", "video")
						sent++
					}
				}
				send(3)
				fresh := r.lists(t)
				for i := range old {
					if name == "another codec" { // the channel has not ended
						expect(t, r.get(old[i]), http.StatusGone)
					} else {
						equal(t, r.outlineAt(t, old[i]), "100 101 102 103 end")
					}
					equal(t, strings.Count(r.outlineAt(t, fresh[i]), "_e104"), 3)
					equal(t, strings.Contains(r.outlineAt(t, fresh[i]), "end"), false)
				}
				// One number may now stand for two segments, whose URLs differ.
				equal(t, r.get("video.101.m4s").Body.String(), bytes)
				link := segmentLinks.FindAllString(r.get(fresh[0]).Body.String(), -1)[0]
				equal(t, must(fmp4.ParseFragments(r.get(link).Body.Bytes(), testTrack))[0].PTS(), c.start)

				// Once the old players have gone, every relay's index is the same again.
				for range idleAfter / c.length {
					send(1)
					equal(t, r.get(fresh[0]).Code+r.get(fresh[1]).Code, 2*http.StatusOK)
				}
				equal(t, strings.Contains(r.join(t, "video"), "e104"), false)
				equal(t, strings.ReplaceAll(r.outlineAt(t, fresh[0]), "_e104", ""), r.outlineAt(t, old[0]))
			})
		})
	}
}

func TestANewPlayerFromARelayThatMissedTheEndIsNotToldOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		witness := carrying("main", runFrom(1, 100))
		broadcast(100, 103, witness)
		old := witness.join(t, "video")
		witness.signal(contract.Ended)
		equal(t, witness.outlineAt(t, old), "100 101 102 103 end")
		time.Sleep(2 * period)
		witness.signal(contract.Flowing)
		witness.stated = runFrom(2, 106)
		cold := carrying("backup", runFrom(3, 106))
		broadcast(106, 108, witness, cold)
		alike(t, cold.lists(t), witness, cold)
		alike(t, witness.lists(t), witness, cold)
		equal(t, witness.outlineAt(t, old), "100 101 102 103 end")
	})
}

func TestASourceThatResumesFarBehindTheGapsGetsANewPlaylist(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(30 * time.Second)
		equal(t, r.outline(t), "100 101 102"+strings.Repeat(" gap", 12))
		r.run(103, 105, "video")
		equal(t, r.outline(t), "gap gap gap 118_c 119_c 120_c")
		equal(t, r.outlineAt(t, "video.list.m3u8?from=e103"), "103_e103 104_e103 105_e103")
	})
}

func TestTheLastFilesOfAChannelAreKeptWhilePlayersAsk(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		r.signal(contract.Ended)
		r.gone = true
		for range 4 {
			for _, track := range []string{"video", "audio"} {
				equal(t, r.outlineOf(t, track), "100 101 102 end")
				expect(t, r.get(track+".100.m4s"), http.StatusOK)
			}
			expect(t, r.get(indexFile), http.StatusOK)
			time.Sleep(idleAfter - time.Second)
		}
		time.Sleep(3 * time.Second)
		equal(t, r.tapped(), 0)
		expect(t, r.get("video.list.m3u8"), http.StatusServiceUnavailable)
	})
}
