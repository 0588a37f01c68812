package hls

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

func TestTheNearestRenditionInTheSameCodecStandsIn(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.recatalog(func(c *catalog.Catalog) {
			other, small := c.Video.Renditions["video"], c.Video.Renditions["video"]
			other.Codec, small.Height = "hvc1.1.6.L93.B0", 360
			c.Video.Renditions["video1"], c.Video.Renditions["video2"] = other, small
		})
		time.Sleep(period + time.Millisecond)
		r.outline(t)
		r.send(103, 103*period, period, "video1", "video2")
		r.run(104, 104, "video1", "video2")
		equal(t, r.outline(t), "100 101 102 103")
	})
}

// returnWith has a player's source come back with groups of another length, numbered by the same clock.
// It returns the player's playlist at its own relay, and at one that has just started.
func returnWith(t *testing.T, length time.Duration) (own, other string) {
	t.Helper()
	const first = 1_000_000
	run := runFrom(1, first)
	r, fresh := carrying("main", run), newRelay()
	broadcast(first, first+5, r)
	list := r.join(t, "video")
	r.restart(fmp4.Run{ID: 2, Origin: run.Origin, Period: length})
	fresh.source, fresh.stated = r.source, r.stated
	go fresh.get(list)
	next := media.Seq((first+6)*period/length) + 1
	for seq := next; seq < next+3; seq++ {
		time.Sleep(time.Until(run.Origin.Add(time.Duration(seq+1) * length)))
		for _, each := range []*relay{r, fresh} {
			each.send(seq, time.Duration(seq)*length, length, "video", "audio")
		}
	}
	return r.outlineAt(t, list), fresh.outlineAt(t, list)
}

func TestAPlaylistGoesOnWhenItsSourceReturnsWithSlightlyShorterGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if own, _ := returnWith(t, 1920*time.Millisecond); !regexp.MustCompile(`1000005 1000006\w+ 1000007\w+$`).MatchString(own) {
			t.Errorf("the playlist is %s", own)
		}
	})
}

func TestRelaysAgreeOnAPlaylistAfterAChangeOfPeriod(t *testing.T) {
	for _, length := range []time.Duration{3 * time.Second, time.Second} {
		var own, other string
		synctest.Test(t, func(t *testing.T) { own, other = returnWith(t, length) })
		if last := strings.Fields(own); !strings.HasSuffix(other, last[len(last)-1]) {
			t.Errorf("with groups of %v one relay lists %s, and another %s", length, own, other)
		}
	}
}

func TestARelayThatWasPausedListsTheGroupsThatCameMeanwhile(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		var waiting []*media.Group
		for seq := media.Seq(103); seq < 107; seq++ {
			time.Sleep(period)
			g, _ := testGroup(seq, "a")
			waiting = append(waiting, g)
		}
		r.woke = time.Now()
		go r.get("video" + listSuffix) // it is read before the links are
		time.Sleep(time.Millisecond)
		for _, g := range waiting {
			r.deliver(g)
		}
		if got := r.outline(t); strings.Contains(got, "gap") {
			t.Errorf("after the pause it lists %s", got)
		}
	})
}

func TestARelayThatStartsListsSilenceBeforeTheSoundReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 106))
		for seq := media.Seq(100); seq < 106; seq++ {
			g, _ := testGroup(seq, "main")
			g.Born = time.Now().Add(-time.Duration(106-seq) * period)
			r.each(func(k key, l listener) {
				if k.track == "video" || k.track == "audio" && seq >= 104 {
					l.deliver(g)
				}
			})
		}
		if sound := r.outlineOf(t, "audio"); sound != r.outline(t) {
			t.Errorf("it lists only %s of the sound", sound)
		}
	})
}

// lateStart returns a relay that has yet to be asked for groups 100 to 105, of which some had no sound.
func lateStart(t *testing.T, mute ...media.Seq) *relay {
	m := &mesh{t: t, steady: carrying("main", runFrom(1, 100)), next: 100}
	for m.restart(); m.next < 106; {
		if slices.Contains(mute, m.next) {
			m.pass(1, "video")
		} else {
			m.pass(1, "video", "audio")
		}
	}
	return m.other
}

func TestARelayThatIsAskedOnlyForSoundHasItsSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		equal(t, lateStart(t, 102, 103).outlineOf(t, "audio"), "100 101 102 103 104 105")
		expect(t, lateStart(t, 100, 101, 102).get("audio.101.m4s"), http.StatusOK)
	})
}

func TestSoundThatATapCannotReachIsNotTakenForSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := lateStart(t, 100, 101, 102, 103)
		r.shared = "audio"
		r.outline(t)
		equal(t, r.outlineOf(t, "audio"), "104 105")
	})
}

func TestAGroupThatCameTooLateToBeListedIsServed(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(period)
		late, whole := testGroup(103, "a")
		time.Sleep(5 * time.Second)
		equal(t, r.outline(t), "100 101 102 gap")
		r.deliver(late)
		equal(t, r.get("video.103.m4s").Body.String(), string(whole))
	})
}

func TestAPlayerThatJoinsAfterAnOutageFindsNoGapUntilTheNext(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		time.Sleep(period)
		r.run(104, 105, "video", "audio")
		lists := r.lists(t)
		time.Sleep(period)
		r.run(107, 107, "video", "audio")
		equal(t, r.outline(t), "102 gap 104 105 gap 107")
		for _, list := range lists {
			equal(t, r.outlineAt(t, list), "104 105 gap 107")
		}
	})
}

func TestARelayThatStartsListsStandInsForADeadTrackAtOnce(t *testing.T) {
	for _, dead := range []int{3, 5, 12} { // the last is longer than a relay reaches back
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{t: t, steady: carrying("main", runFrom(1, 100)), next: 100, audits: map[string]*auditor{}}
			m.restart()
			m.pass(6, "video", "audio")
			m.pass(dead, "video")
			m.restart()
			asked := time.Now()
			links, last := linksOf(t, m.other, "audio"+listSuffix)
			if took := time.Since(asked); last < int(m.next)-2 || links[last] == "" || took > 3500*time.Millisecond {
				t.Errorf("after %v it lists %v, and the next group is %d", took, links, m.next)
			}
		})
	}
}
