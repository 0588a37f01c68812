package hls

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/lite"
)

// What particular players need. test/interop/hls-pairs.test.ts plays the players themselves.

const gstreamer = "GStreamer souphttpsrc 1.22.0 libsoup/3.2.2"

func withSubtitles(c *catalog.Catalog) {
	video := c.Video.Renditions["video"]
	video.Subtitles = []string{"eng"}
	c.Video.Renditions["video"] = video
}

func TestSubtitlesNameTheirPathway(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.recatalog(withSubtitles)
		r.steered("video")
		index := r.do(http.MethodGet, "https://a.example/hls/news/one/index.m3u8").Body.String()
		tags := regexp.MustCompile(`TYPE=SUBTITLES,GROUP-ID="subtitles-(\d)".*PATHWAY-ID="(\d)"`).FindAllStringSubmatch(index, -1)
		equal(t, len(tags), 6)
		for _, tag := range tags {
			equal(t, tag[2], tag[1])
		}
	})
}

func TestANeighbourWhoseNameIsWithinAnothersIsShakasLastResort(t *testing.T) {
	for hosts, want := range map[string]string{
		"10.0.0.12:1 10.0.0.1:1": "1,0", "10.0.0.1:1 10.0.0.12:1": "0", "b.edge.example:1 Edge.example:1": "1,0", "a.example:1 a.example:2": "1,0",
		"10.0.0.5:1 10.0.0.21:1 10.0.0.2:1": "2,0", "a.example:1 b.example:1 c.example:1": "0", "[fd00::12]:1 [fd00::1]:1": "1,0",
	} {
		onAir(t, func(t *testing.T, r *relay) {
			all := strings.Fields(hosts)
			r.Steering = Steering{Address: all[0], Refer: func(bool) (referral lite.Referral, _ bool) {
				for _, address := range all[1:] {
					referral.Near = append(referral.Near, lite.Neighbour{Address: address, Public: true, RoomOnTCP: true})
				}
				return referral, true
			}}
			for agent, want := range map[string]string{"Mozilla/5.0": want, "AppleCoreMedia/1.0.0": "0"} {
				index := r.do(http.MethodGet, "https://"+all[0]+"/hls/news/one/index.m3u8", "User-Agent", agent).Body.String()
				equal(t, regexp.MustCompile(`STEERING:.*PATHWAY-ID="(.*)"`).FindStringSubmatch(index)[1], want)
			}
		})
	}
}

func TestPackedAudioIsListedWholeAndAsSoonAsItComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Audio.Renditions["audio"] = mpegHeader(48000, 2).Rendition
		play(4, 9, "main", r)
		const sound = "audio" + listSuffix + "?delay=low"
		m, came := r.parsed(t, sound), time.Now()
		equal(t, edgeOf(m), "10.0")
		equal(t, len(m.Segments[5].Parts) == 0 && m.PreloadHint == nil, true)
		equal(t, *m.ServerControl.PartHoldBack, *r.parsed(t, lowList).ServerControl.PartHoldBack)

		// This is how hls.js asks.
		go play(10, 10, "main", r)
		equal(t, edgeOf(r.parsed(t, sound+"&_HLS_msn=10")), "10.0")
		equal(t, edgeOf(r.parsed(t, sound)), "11.0")
		equal(t, time.Since(came), period)

		r.recatalog(func(c *catalog.Catalog) { c.Video.Renditions = nil })
		equal(t, strings.Contains(r.get("low.m3u8").Body.String(), "delay=low"), false)
	})
}

func TestAPlaylistOfPartsEndsOnlyOnceItsLastPartHasBeenFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := pacing("main")
		r.signal(contract.Ended)
		equal(t, r.outline(t), "4 5 6 7 8 9 end")
		for part := range 4 {
			m := r.parsed(t, blocked(9, part))
			equal(t, m.Endlist, false)
			equal(t, m.PreloadHint == nil, part == 3)
		}
		listed := time.Now()
		equal(t, r.parsed(t, blocked(10, 0)).Endlist, true)
		equal(t, time.Since(listed), time.Second)
	})
}

// The end comes after the last part, when a hint has already named the next.
func TestAHintedPartThatAnEndCallsOffIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := pacing("main")
		time.Sleep(period)
		hint := r.parsed(t, blocked(9, 3))
		time.AfterFunc(time.Second, func() { r.signal(contract.Ended) })
		w := r.get(hint.PreloadHint.URI)
		expect(t, w, http.StatusOK, "X-Accel-Expires", "0")
		equal(t, w.Body.Len(), 0)
		expect(t, r.get("video.11-1.m4s"), http.StatusNotFound)
	})
}

// A publisher that is stopped with its encoder waits 3 s for the group's end, and the edge says that it has ended 0.4 s later.
func TestNoGapIsListedBetweenAFinishAndTheEnd(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(3500 * time.Millisecond)
		r.gone, r.finished = true, true
		r.outline(t)
		time.Sleep(400 * time.Millisecond)
		r.signal(contract.Ended)
		equal(t, r.outline(t), "100 101 102 end")
	})
}

// hls.js and Shaka stand at the last picture, and never say that they have ended. See journal/bugs/players-miss-an-end-after-an-outage.md.
func TestAPlaylistThatEndsInAnOutageHasALastSegmentToPlay(t *testing.T) {
	knownbug.Always(t, "the playlist is .* gap end")
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(4 * period)
		r.outline(t)
		if r.signal(contract.Ended); strings.HasSuffix(r.outline(t), "gap end") {
			t.Errorf("the playlist is %s", r.outline(t))
		}
	})
}

func TestAHintedPartOfSilenceIsWaitedFor(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		r.each(func(k key, l listener) {
			if k.track == "audio" {
				l.signal(contract.Unavailable, "")
			}
		})
		done := make(chan struct{})
		go func() { r.run(103, 112, "video"); close(done) }()
		defer func() { <-done }()
		time.Sleep(3 * period)
		for number := 106; number < 110; number++ {
			expect(t, r.get(fmt.Sprint("audio.", number, "-1.m4s")), http.StatusOK)
		}
	})
}

func TestAHintedPartOfSubtitlesThatBecameAGapIsWebVTT(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(4 * period)
		w := r.get("video.103-1.eng.vtt")
		expect(t, w, http.StatusOK, "Content-Type", subtitleType)
		equal(t, w.Body.String(), "WEBVTT\n")
	})
}

func TestGStreamerGetsTimesThatAreNotCutTo33Bits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Audio.Renditions["audio"] = mpegHeader(48000, 2).Rendition
		withSubtitles(r.catalog)
		play(50_000, 50_002, "main", r)
		for agent, ticks := range map[string]int{gstreamer: 100_000 * 90_000, "Mozilla/5.0": 100_000*90_000 - 1<<33} {
			index := r.get(indexFile, "User-Agent", agent).Body.String()
			list := r.get(regexp.MustCompile(`video\.eng\.subtitles[^"]*`).FindString(index)).Body.String()
			equal(t, strings.Contains(r.get(segmentLinks.FindString(list)).Body.String(), fmt.Sprint("MPEGTS:", ticks, ",")), true)
			equal(t, strings.Contains(r.get(r.join(t, "audio", "User-Agent", agent)).Body.String(), ".mp3"), agent != gstreamer)
		}
	})
}

func TestGStreamerGetsMediaForTheTimeOfAGap(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(4 * period)
		expect(t, r.get("video.103.m4s"), http.StatusNotFound)
		w := r.ask("video.103.m4s", "User-Agent", gstreamer)
		expect(t, w, http.StatusOK, "Cache-Control", "no-store")
		samples := must(fmp4.ParseFragments(w.Body.Bytes(), testTrack))
		equal(t, samples[0].PTS(), 103*period)
		equal(t, (samples[len(samples)-1].PTS() + samples[0].Length()).Round(50*time.Millisecond), 104*period)
	})
}
