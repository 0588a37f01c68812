package hls

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// Two relays get the same groups at the same times. Some are late, and some tracks drop out. One relay is asked all the time.
// See journal/bugs/playlist-depends-on-who-asked.md.
func TestAPlaylistIsTheSameHoweverOftenItWasAskedFor(t *testing.T) {
	knownbug.Always(t, `one lists .*, and the other .*gap`)
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			random, run := rand.New(rand.NewPCG(seed, 3)), runFrom(1, 100)
			busy, quiet := carrying("main", run), carrying("main", run)
			broadcast(100, 103, busy, quiet)
			both := []string{"video", "audio"}
			ask := func(r *relay) string { return r.outlineOf(t, "video") + ", " + r.outlineOf(t, "audio") }
			var held map[string][]media.Seq
			holds, loses := map[string]int{}, false
			for seq := media.Seq(104); seq < 164; seq++ {
				if seq%6 == 2 {
					if got, want := ask(quiet), ask(busy); got != want {
						t.Fatalf("one lists %s, and the other %s", got, want)
					}
					held, loses = map[string][]media.Seq{}, random.IntN(2) == 0
					for _, track := range [][]string{both, both[:1], both[1:]}[random.IntN(3)] {
						holds[track] = 1 + int(seq+media.Seq(seed))%4
					}
				}
				for range 8 {
					time.Sleep(period / 8)
					ask(busy)
				}
				for _, track := range both {
					if holds[track]--; holds[track] >= 0 && loses {
						continue
					} else if held[track] = append(held[track], seq); holds[track] >= 0 {
						continue
					}
					for _, number := range held[track] {
						g := busy.group(track, number, time.Duration(number)*period, period)
						g.Born = run.Origin.Add(time.Duration(number) * period)
						busy.deliverTo(track, g)
						quiet.deliverTo(track, g)
					}
					held[track] = nil
				}
			}
		})
	}
}
