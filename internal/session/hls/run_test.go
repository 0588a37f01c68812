package hls

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// unixGroup is the number of a group of 2027 whose timestamps are Unix time.
const unixGroup = 900_000_000

// runFrom is the run of a publisher whose group seq begins now.
func runFrom(id uint32, seq media.Seq) fmp4.Run {
	return fmp4.Run{ID: id, Origin: time.Now().Add(-time.Duration(seq) * period), Period: period}
}

// carrying returns a relay that has been asked for a source's tracks, and has yet to get a group.
func carrying(source string, run fmp4.Run) *relay {
	r := newRelay()
	r.source, r.stated = source, run
	go r.get("video" + listSuffix)
	go r.get("audio" + listSuffix)
	synctest.Wait()
	return r
}

// broadcast sends groups to all the relays in real time.
func broadcast(from, to media.Seq, relays ...*relay) {
	for seq := from; seq <= to; seq++ {
		time.Sleep(period)
		for _, r := range relays {
			r.send(seq, time.Duration(seq)*period, period, "video", "audio")
		}
		synctest.Wait()
	}
}

func (r *relay) restart(run fmp4.Run) {
	r.signal(port.Renumbered)
	r.signal(port.Flowing)
	r.stated = run
}

// skewed returns a playlist's URL as a relay would have written it whose wall clock is out.
func skewed(list string, by time.Duration) string {
	path, text, _ := strings.Cut(list, "?from=")
	b := parseBookmark(text)
	b.at, b.origin = b.at.Add(by), b.origin.Add(by)
	return path + "?from=" + b.String()
}

var skews = []time.Duration{-24 * time.Hour, -time.Minute, -10 * time.Second, 0, 10 * time.Second, time.Minute, 24 * time.Hour}

func TestAWrongWallClockMovesNoNumbers(t *testing.T) {
	for name, c := range map[string]struct {
		first  media.Seq
		source string
		run    uint32
	}{
		"timestamps from 0":   {100, "main", 1},
		"Unix time":           {unixGroup, "main", 1},
		"the other of a pair": {unixGroup, "backup", 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				issuer, warm := carrying("main", runFrom(1, c.first)), carrying(c.source, runFrom(c.run, c.first))
				broadcast(c.first, c.first+3, issuer, warm)
				list := issuer.join(t)
				cold := carrying(c.source, warm.stated)
				broadcast(c.first+4, c.first+10, issuer, warm, cold)
				for _, by := range skews {
					equal(t, warm.position(skewed(list, by)), issuer.position(list))
					equal(t, cold.position(skewed(list, by)), issuer.position(list))
				}
			})
		})
	}
}

func TestAWrongWallClockPutsNoPlayerInTheWrongCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		broadcast(100, 103, r)
		before := r.join(t)
		r.restart(runFrom(2, 0))
		for seq := range media.Seq(30) {
			broadcast(seq, seq, r)
			r.position(before)
		}
		cold := carrying("main", r.stated)
		go r.get(indexFile) // which starts a new count
		synctest.Wait()
		broadcast(30, 37, r, cold)
		after := cold.join(t)
		for _, by := range skews {
			equal(t, r.position(skewed(before, by)), [2]int{136, 1})
			equal(t, r.position(skewed(after, by)), [2]int{32, 0})
		}
		equal(t, cold.position(before), [2]int{32 + numberLeap, eraLeap})
	})
}

func TestAWrongWallClockMovesNoNumbersAtARelayThatNeverSawThePlayersRun(t *testing.T) {
	knownbug.Always(t, "leapt")
	synctest.Test(t, func(t *testing.T) {
		issuer := carrying("main", runFrom(1, unixGroup))
		broadcast(unixGroup, unixGroup+3, issuer)
		list := issuer.join(t)
		issuer.stated.ID++ // the publisher starts again, and its timestamps go on
		cold := carrying("main", issuer.stated)
		broadcast(unixGroup+4, unixGroup+10, issuer, cold)
		if got, want := cold.position(skewed(list, -10*time.Second)), issuer.position(list); got != want {
			t.Fatalf("the numbers leapt from %v to %v", want, got)
		}
	})
}

func TestBookmarksOfBothLayoutsWorkAtRelaysOfBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		broadcast(100, 103, r)
		list := r.join(t)
		var at, era, shift, origin, formats int64
		_, text, _ := strings.Cut(list, "?from=")
		must(fmt.Sscanf(text, "%d_%d_%d_%d_%x", &at, &era, &shift, &origin, &formats))
		equal(t, formats, int64(parseBookmark(text).formats))

		older := fmt.Sprintf("video%s?from=%d_%d_%d_%d_%x", listSuffix, at, era, shift, origin, formats)
		same := carrying("main", r.stated)
		broadcast(104, 110, r, same)
		equal(t, same.position(older), r.position(list))
		r.restart(runFrom(2, 0))
		missed := carrying("main", r.stated)
		broadcast(0, 6, r, missed)
		equal(t, r.position(older), [2]int{112, 1})
		equal(t, missed.position(older), [2]int{1 + olderLeap, eraLeap})
	})
}

// restartOutOfStep restarts a source about half a group out of step, for two relays whose measures of that are 10 ms apart.
func restartOutOfStep(t *testing.T, stated bool) {
	t.Helper()
	run := func(id uint32, seq media.Seq) (r fmp4.Run) {
		if stated {
			r = runFrom(id, seq)
		}
		return r
	}
	for pause := 995 * time.Millisecond; pause < 1020*time.Millisecond; pause += 10 * time.Millisecond {
		for _, outage := range []time.Duration{0, 4 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				near, far := carrying("main", run(1, 100)), carrying("main", run(1, 100))
				broadcast(100, 103, near, far)
				time.Sleep(outage + pause)
				near.restart(run(2, 0))
				far.restart(near.stated)
				for seq := range media.Seq(3) {
					time.Sleep(period - 10*time.Millisecond)
					near.send(seq, time.Duration(seq)*period, period, "video", "audio")
					time.Sleep(10 * time.Millisecond)
					far.send(seq, time.Duration(seq)*period, period, "audio", "video")
				}
				for _, track := range []string{"video", "audio"} {
					if a, b := near.outlineOf(t, track), far.outlineOf(t, track); a != b || !strings.HasSuffix(a, "-2") {
						t.Fatalf("the relays disagree: %s, and %s", a, b)
					}
				}
			})
		}
	}
}

func TestRelaysThatSawARestartNumberItsSegmentsAlike(t *testing.T) { restartOutOfStep(t, true) }

func TestRelaysThatSawARestartNumberItsSegmentsAlikeThoughTheSourceStatesNoRun(t *testing.T) {
	knownbug.Always(t, "the relays disagree")
	restartOutOfStep(t, false)
}

func TestAPublishersWrongClockDoesNotNumberARestart(t *testing.T) {
	for _, by := range skews {
		synctest.Test(t, func(t *testing.T) {
			r := carrying("main", runFrom(1, 100))
			broadcast(100, 103, r)
			r.restart(runFrom(2, 0))
			r.stated.Origin = r.stated.Origin.Add(by)
			broadcast(0, 1, r)
			equal(t, r.outline(t), "100 101 102 103 | 104-0 105-1")
			expect(t, r.get("video.104-0.m4s"), http.StatusOK)
		})
	}
}

// A relay lists gaps only when it is asked, so only one of these has used the number with which the source returns.
func TestRelaysAgreeOnARestartThatGoesOnWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, idle := carrying("main", runFrom(1, 100)), carrying("main", runFrom(1, 100))
		broadcast(100, 103, asked, idle)
		time.Sleep(4 * period)
		equal(t, asked.outline(t), "100 101 102 103 gap")
		asked.stated = runFrom(2, 104)
		idle.stated = asked.stated
		broadcast(104, 105, asked, idle)
		equal(t, asked.outline(t), "gap gap gap gap | 108-104 109-105")
		equal(t, idle.outline(t), asked.outline(t))
	})
}
