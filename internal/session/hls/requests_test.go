package hls

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// A request changes nothing that others get, and what it makes a relay hold is bounded.

func inPeriod(length time.Duration) string {
	return "video" + listSuffix + "?from=" + variant{run: 9, period: length}.String()
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// sendLarge is send for one picture's group of a megabyte.
func (r *relay) sendLarge(seq media.Seq) {
	g := &media.Group{Seq: seq, Born: time.Now().Add(-period), Source: r.source}
	for i := range int64(20) {
		frame := must(fmp4.Fragment(1, fmp4.Sample{Track: testTrack, DTS: (20*int64(seq) + i) * 4800, Duration: 4800, Key: i == 0, Data: make([]byte, 50_000)}))
		if i == 0 {
			frame = fmp4.WithRun(frame, r.stated)
		}
		g.Frames = append(g.Frames, media.AppendFrame(nil, 0, frame))
	}
	r.deliverTo("video", g)
}

// stuck is a client that reads nothing until it is told to.
type stuck struct {
	header http.Header
	until  chan struct{}
}

func (s stuck) Header() http.Header         { return s.header }
func (stuck) WriteHeader(int)               {}
func (s stuck) Write(b []byte) (int, error) { <-s.until; return len(b), nil }

func TestPeriodsInURLsMakeARelayHoldNoMoreMedia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, seq := carrying("main", runFrom(1, 100)), media.Seq(100)
		pass := func(groups int, each func()) {
			for range groups {
				time.Sleep(period)
				r.sendLarge(seq)
				expect(t, r.get("video"+listSuffix), http.StatusOK)
				each()
				seq++
			}
		}
		pass(20, func() {})
		held, heap, served, reading := r.table.memory.held.Load(), liveHeap(), 0, make(chan struct{})
		defer close(reading)
		var lists []string
		pass(60, func() {
			lists = nil
			for _, length := range []time.Duration{minPeriod, 700 * time.Millisecond, 3 * time.Second, 5 * time.Second, 6 * time.Second, 13 * time.Second, 16 * time.Second} {
				if w := r.get(inPeriod(length) + "&delay=low"); w.Code == http.StatusOK {
					served, lists = served+1, append(lists, w.Body.String())
				} else {
					expect(t, w, http.StatusGone)
				}
			}
		})
		equal(t, served, 4*60)
		for _, list := range lists {
			link := r.ask(segmentLinks.FindAllString(list, -1)[1]).Header().Get("Location")
			equal(t, r.get(link).Body.Len() > 300_000, true)
			for range 20 {
				go r.ServeHTTP(stuck{http.Header{}, reading}, must(http.NewRequestWithContext(t.Context(), http.MethodGet, "/hls/news/one/"+link, nil)))
			}
		}
		synctest.Wait()
		if grown, counted := liveHeap()-heap, r.table.memory.held.Load()-held; grown > 5_000_000 || counted > 5_000_000 {
			t.Errorf("beside a window of %d bytes, the heap has grown by %d, and %d more are counted", held, grown, counted)
		}
	})
}

func TestAPlayerOfAnotherPeriodGetsTheSameWhateverOthersAskFor(t *testing.T) {
	for _, length := range []time.Duration{time.Second, 1920 * time.Millisecond, 4 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			quiet := carrying("main", runFrom(1, 100))
			pestered := carrying("main", quiet.stated)
			broadcast(100, 105, quiet, pestered)
			for seq := media.Seq(106); seq < 140; seq++ {
				broadcast(seq, seq, quiet, pestered)
				for i := range 3 * maxRecut {
					expect(t, pestered.get(inPeriod(2100*time.Millisecond+time.Duration(i)*150*time.Millisecond+1000)), http.StatusOK)
				}
				for _, list := range []string{inPeriod(length), "video" + listSuffix} {
					want := quiet.get(list).Body.String()
					equal(t, pestered.get(list).Body.String(), want)
					for _, link := range segmentLinks.FindAllString(want, -1) {
						w := pestered.get(link)
						expect(t, w, http.StatusOK)
						equal(t, w.Body.String(), quiet.get(link).Body.String())
					}
				}
			}
		})
	}
}

func TestARequestForLostSoundLeavesThePicturesPartsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, alone := newRelay(), newRelay()
		for _, r := range []*relay{asked, alone} {
			r.catalog.Audio.Renditions = nil
			r.catalog.Video.Renditions["video"] = catalog.Rendition{Codec: "avc1.64001f", Height: 720, Container: catalog.Container{
				Kind: catalog.CMAF, Init: must(fmp4.Init(testTrack.As(7, 90_000))),
			}}
			go r.get("video" + listSuffix)
		}
		for seq := media.Seq(100); seq < 104; seq++ {
			time.Sleep(period)
			asked.send(seq, time.Duration(seq)*period, period, "video")
			alone.send(seq, time.Duration(seq)*period, period, "video")
		}
		silence := asked.parsed(t, "audio"+listSuffix+"?delay=low")
		equal(t, len(silence.Segments[1].Parts), 4)
		equal(t, asked.get(lowList).Body.String(), alone.get(lowList).Body.String())
	})
}

func TestRequestsLeaveNothingOfTheirTextBehind(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		expect(t, r.get("access?CMCD=bs"), http.StatusNoContent)
		heap := liveHeap()
		for i := range maxStalled + 1 {
			expect(t, r.do(http.MethodGet, fmt.Sprint("/hls/news/", i, "/access?CMCD=bs")), http.StatusNoContent)
		}
		long := "&x=" + strings.Repeat("x", 1_000_000)
		for i := range maxTemplates {
			expect(t, r.get(fmt.Sprint("video.eng.subtitles.m3u8?wait=never&from=e", i+1, long)), http.StatusOK)
		}
		expect(t, r.get("access?CMCD=bs"+long), http.StatusNoContent)
		equal(t, fmt.Sprint(r.Stalls()), "map[news/one:2]")
		if grown := liveHeap() - heap; grown > 900_000 {
			t.Errorf("the heap has grown by %d bytes", grown)
		}
	})
}

func TestTracksThatFillTheMemoryTakeNothingFromAnEarlierPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		tracks := []string{"video"}
		for seq := media.Seq(100); seq < 160; seq++ {
			if seq == 120 {
				r.table.memory.limit = r.table.memory.held.Load() * 3 / 2
				for i := range 6 {
					tracks = append(tracks, fmt.Sprint("more", i))
					r.recatalog(func(c *catalog.Catalog) { c.Video.Renditions[tracks[i+1]] = c.Video.Renditions["video"] })
					go r.get(tracks[i+1] + listSuffix)
					synctest.Wait()
				}
			}
			r.run(seq, seq, tracks...)
			for _, track := range tracks {
				expect(t, r.get(track+listSuffix), http.StatusOK)
			}
			if listed := r.outline(t); seq > 105 && len(strings.Fields(listed)) < listedTargets {
				t.Fatalf("the first track lists only %s", listed)
			}
		}
		equal(t, r.table.memory.held.Load() < r.table.memory.limit*5/4, true)
	})
}
