package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// alike fails unless the relays answer a player's reloads with the same bytes.
func alike(t *testing.T, lists []string, a, b *relay) {
	t.Helper()
	for _, list := range lists {
		w := a.get(list)
		expect(t, w, http.StatusOK)
		equal(t, b.get(list).Body.String(), w.Body.String())
	}
}

func (r *relay) lists(t *testing.T) []string { return []string{r.join(t, "video"), r.join(t, "audio")} }

func TestARelayThatMissedAnEventListsWhatOneThatSawItDoes(t *testing.T) {
	// Each returns the number of the next group.
	for name, event := range map[string]func(*relay) media.Seq{
		"nothing": func(*relay) media.Seq { return 104 },
		"a publisher's restart": func(r *relay) media.Seq {
			time.Sleep(3*period + period/2)
			r.outline(t)
			r.stated = runFrom(2, 108)
			return 108
		},
		"one that goes on where it stopped": func(r *relay) media.Seq {
			time.Sleep(4 * period)
			equal(t, r.outline(t), "100 101 102 103 gap")
			r.stated = runFrom(2, 104)
			return 104
		},
		"one an hour ahead": func(r *relay) media.Seq {
			r.restart(runFrom(2, 1904))
			return 1904
		},
		"a standby in another format": func(r *relay) media.Seq {
			r.recatalog(soundAt(44100))
			broadcast(104, 106, r)
			r.recatalog(soundAt(48000))
			return 107
		},
		"a long group": func(r *relay) media.Seq {
			time.Sleep(2 * period)
			r.send(104, 104*period, 2*period, "video", "audio")
			return 106
		},
		"a track that comes": func(r *relay) media.Seq {
			r.recatalog(func(c *catalog.Catalog) { c.Audio.Renditions["audio1"] = c.Audio.Renditions["audio"] })
			return 104
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				witness := carrying("main", runFrom(1, 100))
				broadcast(100, 103, witness)
				lists := witness.lists(t)
				seq := event(witness)
				broadcast(seq, seq+1, witness)
				cold := carrying("backup", witness.stated)
				cold.recatalog(func(c *catalog.Catalog) { *c = *witness.catalog })
				broadcast(seq+2, seq+7, witness, cold)
				alike(t, lists, witness, cold)
			})
		})
	}
}

// hls.js stops if a number that it has had names another URL.
func TestASegmentHasOneURLWhicheverSourceARelayHadItFrom(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		other, list := r.twin(t, soundAt(44100)), r.join(t, "audio")
		equal(t, other.outlineAt(t, list), r.outlineAt(t, list))
	})
}

// A source that states no period may count its groups, and leave no number for the second half of a long one.
func TestAPlayerMovesToARelayThatMissedALongGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		witness := carrying("main", fmp4.Run{})
		broadcast(100, 102, witness)
		lists := witness.lists(t)
		time.Sleep(2 * period)
		witness.send(103, 103*period, 2*period, "video", "audio")
		relays := []*relay{witness}
		for seq := media.Seq(104); seq <= 112; seq++ {
			if seq == 107 {
				relays = append(relays, carrying("main", fmp4.Run{}))
			}
			time.Sleep(period)
			for _, r := range relays {
				r.send(seq, time.Duration(seq+1)*period, period, "video", "audio")
			}
		}
		alike(t, lists, witness, relays[1])
	})
}

// To one relay, the same groups come at another time.
func TestAWrongWallClockChangesNothing(t *testing.T) {
	for _, apart := range []time.Duration{10 * time.Second, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			run := runFrom(1, 100)
			var playlists []string
			for range 2 {
				r := carrying("main", run)
				broadcast(100, 107, r)
				playlists = append(playlists, r.get(r.join(t, "video")).Body.String())
				time.Sleep(apart)
			}
			equal(t, playlists[0], playlists[1])
		})
	}
}

func TestAPlayerFromAnOlderRelayKeepsItsURLs(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		for _, from := range []string{"946684805000_0_0_946684600000_e1234567_1_e5_1_ab", "nonsense", "t0", "e-1"} {
			w := r.get("video.list.m3u8?from=" + from)
			expect(t, w, http.StatusOK, "Cache-Control", "public, max-age=1")
			equal(t, w.Body.String(), r.get("video.list.m3u8").Body.String())
		}
	})
}

func TestAPlayerMovesToARelayThatHasOnlySeenAStandbyWithoutItsTrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		witness, cold := carrying("main", runFrom(1, 100)), newRelay()
		witness.recatalog(soundAt(48000))
		broadcast(100, 103, witness)
		list := witness.join(t, "audio")
		for _, r := range []*relay{witness, cold} {
			r.recatalog(func(c *catalog.Catalog) { clear(c.Audio.Renditions) })
		}
		cold.stated, cold.entry.Tracks = witness.stated, []lineup.Track{
			{Name: "video", Kind: lineup.Video}, {Name: "video1", Kind: lineup.Video},
			{Name: "audio", Kind: lineup.Audio, Codec: "aac", SampleRate: 48000, Channels: 2, Language: "eng"},
		}
		go cold.get(list)
		synctest.Wait()
		for seq := media.Seq(104); seq <= 112; seq++ {
			witness.run(seq, seq, "video")
			cold.send(seq, time.Duration(seq)*period, period, "video")
			synctest.Wait()
		}
		time.Sleep(period + time.Millisecond)
		for _, track := range []string{"audio", "video1"} {
			equal(t, cold.outlineOf(t, track), "107 108 109 110 111 112")
		}
		equal(t, witness.outlineOf(t, "audio"), cold.outlineOf(t, "audio"))
		equal(t, cold.inits("audio")[0], witness.inits("audio")[len(witness.inits("audio"))-1])
		cold.samples(t, "audio")
		equal(t, strings.Contains(cold.get(indexFile).Body.String(), `LANGUAGE="en",CHANNELS="2",URI="audio.list.m3u8?from=r34359738368000001_n96&lang=eng"`), true)
		expect(t, cold.get("audio1.list.m3u8"), http.StatusNotFound)
	})
}

func TestSoundThatNoLineUpListsIsServedByARelayThatNeverSawIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cold := newRelay()
		clear(cold.catalog.Audio.Renditions)
		play(111, 111, "backup", cold)
		expect(t, cold.get("audio.list.m3u8"), http.StatusOK)
	})
}

func TestAPlayerIsToldOfANewCountByARelayThatMissedIt(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		list, cold := r.join(t, "video"), newRelay()
		play(0, 2, "a", cold)
		expect(t, cold.get(list), http.StatusGone, "Cache-Control", "no-store")
		expect(t, cold.get(list, failoverHeader, string(trying)), http.StatusForbidden)
	})
}

func TestAPlayerGoesOnAtARelayThatMissedANewCount(t *testing.T) {
	knownbug.Always(t, "cannot go on")
	onAir(t, func(t *testing.T, r *relay) {
		lists, cold := r.lists(t), newRelay()
		play(0, 2, "a", cold)
		playsUpToNow(t, cold, lists)
	})
}
