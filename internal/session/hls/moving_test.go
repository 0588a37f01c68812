package hls

import (
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

var segmentLinks = regexp.MustCompile(`(?m)^[^#\n]+`)

// segments returns the links of a playlist's segments.
func (r *relay) segments(list string) []string {
	return segmentLinks.FindAllString(r.get(list).Body.String(), -1)
}

// move fails if hls.js would stop on reloading a playlist from another relay.
func move(t *testing.T, list string, from, to *relay) {
	t.Helper()
	was, now := from.position(list), to.position(list)
	had, has := from.segments(list), to.segments(list)
	switch ahead := now[0] - was[0]; {
	case ahead >= len(had):
	case ahead < 0:
		t.Fatalf("the media sequence fell from %d to %d", was[0], now[0])
	case had[ahead] != has[0]:
		t.Fatalf("number %d was %s, and is %s", now[0], had[ahead], has[0])
	case now[1] > was[1]:
		t.Fatalf("the discontinuity sequence rose from %d to %d", was[1], now[1])
	}
}

// afterARestart returns the playlist of a player from before a restart, a relay that saw that, and one that missed it.
func afterARestart(t *testing.T) (list string, witness, cold *relay) {
	t.Helper()
	witness = carrying("main", runFrom(1, 100))
	broadcast(100, 103, witness)
	list = witness.join(t)
	witness.restart(runFrom(2, 0))
	cold = carrying("main", witness.stated)
	broadcast(0, 7, witness, cold)
	return list, witness, cold
}

func TestAPlayerMovesBackToARelayThatCountedOn(t *testing.T) {
	knownbug.Always(t, "the media sequence fell")
	synctest.Test(t, func(t *testing.T) {
		list, witness, cold := afterARestart(t)
		move(t, list, witness, cold)
		move(t, list, cold, witness)
	})
}

// rises fails if a player's timestamps would go back, or leap by more than ffmpeg follows, as it changes relay.
func rises(t *testing.T, list string, from, to *relay) {
	t.Helper()
	start := func(r *relay, link string) time.Duration {
		w := r.get(link)
		expect(t, w, http.StatusOK, "Content-Length", strconv.Itoa(w.Body.Len()))
		return must(fmp4.ParseFragments(w.Body.Bytes(), testTrack))[0].PTS()
	}
	for _, list := range []string{list, strings.Replace(list, "video", "audio", 1)} {
		had := from.segments(list)
		if was, now := start(from, had[len(had)-1]), start(to, to.segments(list)[0]); now <= was || now-was > maxJump {
			t.Fatalf("the timestamps went from %v to %v", was, now)
		}
	}
}

func TestTimestampsRiseForAPlayerThatMovesToARelayThatMissedARestart(t *testing.T) {
	for name, first := range map[string]media.Seq{"minutes": 100, "a day": 43_300, "Unix time": unixGroup} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				witness := carrying("main", runFrom(1, first))
				broadcast(first, first+3, witness)
				before := witness.join(t)
				witness.restart(runFrom(2, 0))
				broadcast(0, 3, witness)
				justAfter := witness.join(t)
				cold, other := carrying("main", witness.stated), carrying("main", witness.stated)
				broadcast(4, 10, witness, cold, other)
				for _, list := range []string{before, justAfter} {
					rises(t, list, witness, cold)
					move(t, list, cold, other)
				}
			})
		})
	}
}

// hls.js moves its timeline on by a target duration for each number, and Chromium holds times as 63 bits of microseconds.
func TestALeapFitsInABrowsersTimeline(t *testing.T) {
	const day = 24 * time.Hour
	for _, group := range []time.Duration{500 * time.Millisecond, period, 10 * time.Second, 15900 * time.Millisecond} {
		for _, uptime := range []time.Duration{time.Hour / 2, 5 * time.Hour, 400 * day, unixGroup * period} {
			synctest.Test(t, func(t *testing.T) {
				witness, last := carrying("main", fmp4.Run{}), media.Seq(uptime/group)
				time.Sleep(group)
				witness.send(last, time.Duration(last)*group, group, "video", "audio")
				list := witness.join(t)
				was := witness.position(list)[0]
				cold := carrying("main", fmp4.Run{})
				time.Sleep(group)
				cold.send(0, 0, group, "video", "audio")
				for _, list := range []string{list, olderLayout(list)} {
					leapt := float64(cold.position(list)[0] - was)
					if seconds := leapt * math.Ceil(group.Seconds()); leapt < maxListed || seconds*1e6 >= math.MaxInt64 {
						t.Errorf("with groups of %v, after %v, the player leaps by %g numbers, or %g s", group, uptime, leapt, seconds)
					}
				}
			})
		}
	}
}

func TestAPlayerThatHasLeaptMovesOnAfterASecondRestartWithinTheHour(t *testing.T) {
	knownbug.Always(t, "the media sequence fell")
	synctest.Test(t, func(t *testing.T) {
		list, _, cold := afterARestart(t)
		cold.restart(runFrom(3, 0))
		colder := carrying("main", cold.stated)
		broadcast(0, 7, cold, colder)
		move(t, list, cold, colder)
	})
}

func TestAPlayerWithSoundMovesToARelayThatHasOnlySeenAStandbyWithout(t *testing.T) {
	knownbug.Always(t, "the channel's catalog has no such track")
	synctest.Test(t, func(t *testing.T) {
		witness, cold := carrying("main", runFrom(1, 100)), newRelay()
		broadcast(100, 103, witness)
		list := strings.Replace(witness.join(t), "video", "audio", 1)
		for _, r := range []*relay{witness, cold} {
			r.recatalog(func(c *catalog.Catalog) { clear(c.Audio.Renditions) })
		}
		witness.run(104, 110, "video")
		expect(t, witness.get(list), http.StatusOK)
		play(111, 111, "backup", cold)
		expect(t, cold.get(list), http.StatusOK)
	})
}

// olderLayout returns a playlist's URL as an older relay writes it.
func olderLayout(list string) string {
	return strings.Join(strings.Split(list, "_")[:oldestFields], "_")
}

// hls.js stops if a number that it has had names another URL.
func TestAPlayerThatLeaptAtAnOlderRelayKeepsItsURLs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list, _, cold := afterARestart(t)
		equal(t, cold.segments(list)[0], "video.2_1.m4s")
		equal(t, cold.segments(olderLayout(list))[0], "video.2.m4s")
		for _, hours := range []string{"", "0", "-1", "x", "1_1", strconv.Itoa(maxHours + 1)} {
			expect(t, cold.get("video.2_"+hours+".m4s"), http.StatusNotFound)
		}
	})
}

// A standby that starts later can bring a track in a format that the channel did not have.
func TestATrackThatComesOrGoesMovesNoNumbers(t *testing.T) {
	for name, run := range map[string]fmp4.Run{"a stated run": {ID: 1, Period: period}, "none": {}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				surround := func(c *catalog.Catalog) {
					r := c.Audio.Renditions["audio"]
					r.SampleRate, r.Channels = 48000, 6
					c.Audio.Renditions["surround"] = r
				}
				for _, comes := range []bool{true, false} {
					issuer := carrying("main", run)
					if !comes {
						issuer.recatalog(surround)
					}
					zero := time.Now().Add(-100 * period)
					broadcast(100, 103, issuer)
					list := issuer.join(t) // which may wait for the other track
					time.Sleep(period - time.Since(zero)%period)
					cold := carrying("main", run)
					if comes {
						cold.recatalog(surround)
					}
					next := media.Seq(time.Since(zero) / period)
					broadcast(next, next+7, issuer, cold)
					equal(t, cold.position(list), issuer.position(list))
				}
			})
		})
	}
}

func TestAPlayerMovesToARelayThatMissedALongGroup(t *testing.T) {
	knownbug.Always(t, `number 107 was video\.107-106\.m4s`)
	synctest.Test(t, func(t *testing.T) {
		witness := carrying("main", fmp4.Run{})
		broadcast(100, 102, witness)
		list := witness.join(t)
		time.Sleep(2 * period)
		witness.send(103, 103*period, 2*period, "video", "audio")
		relays := []*relay{witness}
		for seq := media.Seq(104); seq <= 110; seq++ {
			if seq == 107 {
				relays = append(relays, carrying("main", fmp4.Run{}))
			}
			time.Sleep(period)
			for _, r := range relays {
				r.send(seq, time.Duration(seq+1)*period, period, "video", "audio")
			}
		}
		move(t, list, witness, relays[1])
	})
}

func TestAPlayerMovesToARelayThatOncePlayedAnotherFormat(t *testing.T) {
	knownbug.Always(t, "the discontinuity sequence rose from 0 to 2")
	synctest.Test(t, func(t *testing.T) {
		r, other := carrying("main", runFrom(1, 100)), carrying("main", runFrom(1, 100))
		broadcast(100, 103, r, other)
		list := r.join(t)
		other.recatalog(soundAt(44100))
		broadcast(104, 106, r, other)
		other.recatalog(soundAt(48000))
		broadcast(107, 115, r, other)
		move(t, list, r, other)
	})
}
