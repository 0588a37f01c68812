package feeds

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

var slateStories = flag.Uint64("slate-stories", 8, "how many random stories to play under a taken slate")

// mishaps are what may happen under a take, none of which harms the slate or its way to the edge.
var mishaps = []struct {
	name string
	do   func(st *station, upTo func(time.Duration) time.Duration)
}{
	{"crash", func(st *station, upTo func(time.Duration) time.Duration) {
		st.main.kill()
		st.play(upTo(12 * s))
		st.main.start()
	}},
	{"finish", func(st *station, upTo func(time.Duration) time.Duration) {
		st.must(st.main.source.Publisher.Close(st.t.Context()))
		st.main.kill()
		st.play(upTo(8 * s))
		st.main.start()
	}},
	{"encoder restarts", func(st *station, upTo func(time.Duration) time.Duration) {
		st.encoder.stop()
		st.play(upTo(8 * s))
		st.encoder.start(max(upTo(18*time.Hour)-9*time.Hour, 0).Truncate(s))
	}},
	{"step", func(st *station, upTo func(time.Duration) time.Duration) { st.encoder.step(upTo(200*s) - 100*s) }},
	{"scene cut", func(st *station, _ func(time.Duration) time.Duration) { st.encoder.forceKeyframe() }},
	{"late for good", func(st *station, upTo func(time.Duration) time.Duration) {
		st.main.skew = upTo(9 * s)
		st.backup.skew = st.main.skew
		st.play(upTo(30 * s))
	}},
	{"stall", func(st *station, upTo func(time.Duration) time.Duration) { st.main.stall(upTo(8*s), 4) }},
	{"ingress restarts", func(st *station, upTo func(time.Duration) time.Duration) {
		st.sites[0].kill()
		st.play(upTo(8 * s))
		st.sites[0].start()
		st.play(4 * s)
	}},
	{"ingress cut off", func(st *station, upTo func(time.Duration) time.Duration) {
		defer st.sites[0].cutOff()()
		st.play(upTo(12 * s))
	}},
}

func TestATakenSlateIsAllThatViewersGetInRandomStories(t *testing.T) {
	t.Parallel()
	for seed := range *slateStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 74))
			upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
			whileTaken(t, func(st *station, sc *screen, _ func()) {
				if st.viewer.watcher.Close(); r.IntN(3) > 0 {
					st.backup.kill()
				}
				screens := []*screen{sc}
				for range 4 {
					m := mishaps[r.IntN(len(mishaps))]
					t.Log(st.now(), m.name)
					m.do(st, upTo)
					st.play(upTo(5 * s))
					joiner := st.newScreenWith(st.sites[1+r.IntN(2)], client.SubscribeOptions{Budget: []time.Duration{4 * s, 20 * s}[r.IntN(2)]})
					defer joiner.close()
					screens = append(screens, joiner)
					st.play(upTo(5 * s))
				}
				st.play(35 * s)
				for _, sc := range screens {
					sc.wantNoProgramme()
					sc.wantNoWait()
				}
			})
		})
	}
}
