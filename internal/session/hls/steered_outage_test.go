package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/lite"
)

// steered returns a track's playlist in each pathway of a relay with one neighbour.
func (r *relay) steered(track string) (lists []string) {
	r.Steering = Steering{Address: "a.example:443", Refer: func(bool) (lite.Referral, bool) {
		return lite.Referral{Near: []lite.Neighbour{{Address: "b.example:443", Public: true, RoomOnTCP: true}}}, true
	}}
	for _, link := range listLinks.FindAllString(r.do(http.MethodGet, "https://a.example/hls/news/one/index.m3u8").Body.String(), -1) {
		if strings.HasPrefix(link, track) {
			lists = append(lists, link)
		}
	}
	return lists
}

// hls.js takes its next pathway at each gap or refusal, and gives up if the last refuses the playlist.
func TestAPlayerThatIsSteeredAwayInAnOutageGetsAPlaylist(t *testing.T) {
	onAir(t, func(t *testing.T, own *relay) {
		lists, neighbour := own.steered("video"), newRelay()
		own.gone, neighbour.gone = true, true
		expect(t, own.get(lists[0]), http.StatusOK)
		last := lists[len(lists)-1]
		equal(t, neighbour.outlineAt(t, last), "gap")
		expect(t, neighbour.get(last), http.StatusOK, "Cache-Control", "no-store")
		equal(t, neighbour.tapped(), 0)
		neighbour.gone = false
		play(110, 112, "b", neighbour)
		equal(t, neighbour.outlineAt(t, last), "110 111 112")
	})
}

func TestAnOutageUsesUpNoPathwayOfTheSecondRound(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		lists := []string{r.steered("video")[2], r.steered("audio")[2]}
		are := func(want string) {
			t.Helper()
			for _, list := range lists {
				equal(t, r.outlineAt(t, list), want)
				for _, link := range segmentLinks.FindAllString(r.get(list).Body.String(), -1) {
					expect(t, r.get(link), http.StatusOK)
				}
			}
		}
		time.Sleep(4 * period)
		equal(t, r.outline(t), "100 101 102 gap")
		are("100 101 102")
		for range 3 {
			time.Sleep(10 * period)
			are("102")
		}
		r.run(137, 138, "video", "audio")
		are("137 138")
	})
}

func TestARelayThatNeverHadTheChannelLetsAPlaylistWithAnOutageStand(t *testing.T) {
	onAir(t, func(t *testing.T, own *relay) {
		list, cold := own.join(t, "video"), newRelay()
		expect(t, own.get(list), http.StatusOK, "ETag", "")
		own.gone, cold.gone = true, true
		time.Sleep(4 * period)
		tag := own.get(list).Header().Get("ETag")
		time.Sleep(period)
		expect(t, own.get(list, "If-None-Match", tag), http.StatusOK, "ETag", strings.Replace(tag, "105", "106", 1))
		equal(t, tag, `W/"outage-105"`)
		expect(t, cold.get(list, "If-None-Match", tag), http.StatusNotModified)
		cold.gone = false
		play(110, 112, "b", cold)
		expect(t, cold.get(list, "If-None-Match", tag), http.StatusOK, "ETag", "")
	})
}

// No relay has a last word of the source, as when the only one has restarted.
func TestAPlayerWithNoSteeringOrTagGetsAPlaylistInAnOutage(t *testing.T) {
	knownbug.Always(t, "status 503, want 200: the channel is unavailable: it has no source")
	onAir(t, func(t *testing.T, own *relay) {
		list, cold := own.join(t, "video"), newRelay()
		cold.gone = true
		expect(t, cold.get(list), http.StatusOK)
	})
}

func TestADevicesOwnPlayerGetsEachRelayOnceAndNoPlaylistThatStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := pacing("main")
		r.Steering = Steering{Address: "example.com", Refer: func(bool) (lite.Referral, bool) {
			return lite.Referral{Near: []lite.Neighbour{{Address: "b.example.com:443", Public: true, RoomOnTCP: true}}}, true
		}}
		for agent, pathways := range map[string]int{"AppleCoreMedia/1.0.0.21A329 (iPhone)": 2, "tv/1 (Linux;Android 14) AndroidXMedia3/1.4.1": 2, "Mozilla/5.0": 6} {
			index := r.get(indexFile, "User-Agent", agent).Body.String()
			equal(t, strings.Count(index, "#EXT-X-STREAM-INF"), pathways)
			equal(t, strings.Contains(index, waitParam+"="), pathways > 2)
		}
		for header, pathways := range map[[2]string]int{{"X-Playback-Session-Id", "1"}: 2, {"Sec-Fetch-Dest", "video"}: 2, {"Sec-Fetch-Dest", "empty"}: 6} {
			equal(t, strings.Count(r.get(indexFile, "User-Agent", "Mozilla/5.0", header[0], header[1]).Body.String(), "#EXT-X-STREAM-INF"), pathways)
		}
	})
}

func TestARelayThatHasLostAllOthersSendsSteeredPlayersAwayForAWhile(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		const steered = "video" + listSuffix + "?wait=never"
		anyNear := true
		r.Steering.Refer = func(bool) (lite.Referral, bool) { return lite.Referral{}, anyNear }
		r.cutOff, r.gone = true, true
		expect(t, r.get(steered), http.StatusOK) // an outage
		anyNear = false
		expect(t, r.get(steered), http.StatusServiceUnavailable)
		expect(t, r.get("video"+listSuffix), http.StatusOK)
		time.Sleep(5 * period)
		equal(t, r.outlineAt(t, steered), r.outline(t))
	})
}

func TestASteeredReloadWaitsForASegmentThatIsDue(t *testing.T) {
	const steered, early = "video" + listSuffix + "?wait=never", 100 * time.Millisecond
	for name, c := range map[string]struct {
		list         string
		asked, comes time.Duration // after the segment was due
		waits        time.Duration
		has          bool
	}{
		"not yet due":  {steered, -early, early, 0, false},
		"due":          {steered, 0, early, early, true},
		"far too late": {steered, 0, period, longestBlock, false},
		"not steered":  {"video" + listSuffix, 0, early, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := carrying("main", runFrom(1, 100))
			broadcast(100, 103, r)
			time.AfterFunc(period+c.comes, func() { r.send(104, 104*period, period, "video", "audio") })
			time.Sleep(period + c.asked)
			began := time.Now()
			if got := r.outlineAt(t, c.list); strings.HasSuffix(got, "104") != c.has || time.Since(began) != c.waits {
				t.Errorf("%s: after %v the playlist was %s", name, time.Since(began), got)
			}
		})
	}
}

func TestAHeldReloadIsSentAwayOnceTheRelayIsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		broadcast(100, 103, r)
		time.Sleep(period)
		lost := time.Now().Add(longestBlock - time.Millisecond)
		r.cutOff, r.gone = true, true
		r.Steering.Refer = func(bool) (lite.Referral, bool) { return lite.Referral{}, time.Now().Before(lost) }
		expect(t, r.get("video"+listSuffix+"?wait=never"), http.StatusServiceUnavailable)
	})
}

func TestAHintedPartIsRefusedByARelayThatIsNewlyAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		broadcast(100, 103, r)
		lost := time.Now().Add(period + time.Second)
		r.cutOff, r.gone = true, true
		r.Steering.Refer = func(bool) (lite.Referral, bool) { return lite.Referral{}, time.Now().Before(lost) }
		expect(t, r.get("video.104-1.m4s"), http.StatusServiceUnavailable)
		if late := time.Since(lost); late < 0 || late > lookEvery {
			t.Errorf("that came %v after it was alone", late)
		}
		expect(t, r.get("video.103-1.m4s"), http.StatusOK)
		time.Sleep(5 * period)
		expect(t, r.get("video.104-1.m4s"), http.StatusOK) // its neighbours may have died instead
	})
}
