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

// stretch is groups of one length from one source, after a pause.
type stretch struct {
	pause  time.Duration
	first  media.Seq
	length time.Duration
}

func TestAPlayerGoesOnThroughANewCountOrPeriodAtEveryRelayThatSawIt(t *testing.T) {
	const lasts = 48 * time.Second // longer than an edition is kept unasked
	for name, stretches := range map[string][]stretch{
		"a count from 0":              {{0, 0, period}},
		"one after an outage":         {{5 * period, 0, period}},
		"three in a row":              {{0, 0, period}, {period, 0, period}, {0, 7, period}},
		"a standby that is behind":    {{0, 50, period}, {0, 128, period}, {0, 98, period}},
		"one that is a little behind": {{0, 101, period}},
		"longer groups":               {{0, 52, 2 * period}},
		"shorter groups":              {{0, 208, period / 2}},
	} {
		for _, states := range []bool{true, false} {
			if !states && stretches[0].length != period {
				continue // it has no period to change
			}
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					run := func(id int, s stretch) (run fmp4.Run) {
						if states {
							run = fmp4.Run{ID: uint32(id), Origin: time.Now().Add(-time.Duration(s.first) * s.length), Period: s.length}
						}
						return run
					}
					a := carrying("main", run(1, stretch{0, 100, period}))
					b := carrying("main", a.stated)
					broadcast(100, 103, a, b)
					players := [][]string{a.lists(t)}
					alike(t, players[0], a, b)
					for i, s := range stretches {
						time.Sleep(s.pause)
						a.get(players[0][0]) // so only one of them lists gaps meanwhile
						a.restart(run(i+2, s))
						b.restart(a.stated)
						for seq := s.first; seq < s.first+media.Seq(lasts/s.length); seq++ {
							time.Sleep(s.length)
							for _, r := range []*relay{a, b} {
								r.send(seq, time.Duration(seq)*s.length, s.length, "video", "audio")
							}
							for _, lists := range players {
								alike(t, lists, a, b)
							}
							if s.pause == 0 || seq > s.first+listedTargets {
								playsUpToNow(t, b, players[0])
							}
						}
						players = append(players, b.lists(t))
						alike(t, players[i+1], a, b)
					}
					a.signal(contract.Ended)
					equal(t, strings.HasSuffix(a.outlineAt(t, players[0][0]), " end"), true)
				})
			})
		}
	}
}

// playsUpToNow checks that playlists are live, and that their media has no hole, and keeps the clock that group 100 began.
func playsUpToNow(t *testing.T, r *relay, lists []string) {
	t.Helper()
	for _, list := range lists {
		text, end := r.get(list).Body.String(), time.Duration(0)
		if !strings.Contains(text, "TARGETDURATION:2\n") || strings.Contains(text, "ENDLIST") {
			t.Fatalf("%s has ended or changed its target:\n%s", list, text)
		}
		for _, link := range segmentLinks.FindAllString(text, -1) {
			w := r.get(link)
			expect(t, w, http.StatusOK)
			samples := must(fmp4.ParseFragments(w.Body.Bytes(), testTrack))
			first, last := samples[0], samples[len(samples)-1]
			if end > 0 {
				equal(t, first.PTS(), end)
			}
			end = last.PTS() + last.Length()
			equal(t, end-first.PTS() <= period, true)
		}
		equal(t, end, 100*period+time.Since(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)).Truncate(period))
	}
}

func TestANewPlayerOfAStockSourceGetsItsOwnNumbersBesideAnOlderPlayer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		witness := carrying("main", fmp4.Run{})
		broadcast(100, 103, witness)
		old := witness.lists(t)
		playsUpToNow(t, witness, old)
		witness.restart(fmp4.Run{})
		cold := carrying("main", fmp4.Run{})
		broadcast(0, 5, witness, cold)
		playsUpToNow(t, witness, old)
		alike(t, cold.lists(t), witness, cold)
		alike(t, witness.lists(t), witness, cold)
	})
}

func TestALongGroupIsCutWhateverTickItStartsOn(t *testing.T) {
	for first := range int64(6) {
		g := &media.Group{}
		for i := range int64(4) {
			sample := fmp4.Sample{Track: testTrack, DTS: first + i*48001, Duration: 48001, Key: true, Data: []byte{0}}
			g.Frames = append(g.Frames, media.AppendFrame(nil, 0, must(fmp4.Fragment(1, sample))))
		}
		pieces, err := must(newSegment(g, must(newHeader(testCatalog().Audio.Renditions["audio"])))).split(3 * time.Second)
		equal(t, err, nil)
		equal(t, len(pieces), 2)
	}
}

func TestAPlayerGoesOnThroughAChangeOfThePicturesCodec(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		broadcast(100, 103, r)
		lists := r.lists(t)
		playsUpToNow(t, r, lists)
		r.recatalog(func(c *catalog.Catalog) {
			c.Video.Renditions["video"] = must(catalog.Describe(must(fmp4.Init(&fmp4.Track{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}}))))
		})
		broadcast(104, 106, r)
		playsUpToNow(t, r, lists)
		equal(t, strings.Count(r.get(lists[0]).Body.String(), "#EXT-X-MAP"), 2)
	})
}
