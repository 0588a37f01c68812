package hls

import (
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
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

func TestTimestampsRiseForAPlayerThatMovesToARelayThatMissedARestart(t *testing.T) {
	knownbug.Always(t, "the timestamps went back")
	synctest.Test(t, func(t *testing.T) {
		list, witness, cold := afterARestart(t)
		start := func(r *relay, link string) time.Duration {
			return must(fmp4.ParseFragments(r.get(link).Body.Bytes(), testTrack))[0].PTS()
		}
		had := witness.segments(list)
		if was, now := start(witness, had[len(had)-1]), start(cold, cold.segments(list)[0]); now <= was {
			t.Fatalf("the timestamps went back from %v to %v", was, now)
		}
	})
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
