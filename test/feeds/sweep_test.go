package feeds

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var seeds = flag.Int("seeds", 6, "how many random stories to play")

func eachSeed(t *testing.T, run func(*testing.T, dice)) {
	t.Helper()
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seeded(seed))
		})
	}
}

// Each story has three of the events that the other tests have, at any point of a group, and a failover each way after each.
func TestRandomStories(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, oneOf(d, pal, ntsc), oneOf(d, fromStart, usualStart+d.upTo(2*s), wrap-d.upTo(100*s)), func(st *station) {
			oneOf(d, st.main, st.backup).skew = d.upTo(500 * ms)
			for range 3 {
				st.play(8*s + d.upTo(2*s))
				d.event(st)
				st.failOver()
			}
		})
	})
}

type dice struct{ *rand.Rand }

func seeded(seed int) dice { return dice{rand.New(rand.NewPCG(uint64(seed), 0))} }

func oneOf[T any](d dice, all ...T) T { return all[d.IntN(len(all))] }

func (d dice) upTo(most time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(most))).Round(ms)
}

// step is from 0.4 s to an hour, either way.
func (d dice) step() time.Duration {
	return time.Duration(400*math.Pow(9000, d.Float64())*oneOf(d, -1.0, 1.0)) * ms
}

func (d dice) event(st *station) {
	r, by, away := oneOf(d, st.main, st.backup), d.step(), 1500*ms+d.upTo(10*s)
	tell := func(what string) { st.t.Logf("at %v %s (%s, step %v, away %v)", st.now(), what, r.name, by, away) }
	switch d.IntN(7) {
	case 0:
		tell("the feed steps")
		st.encoder.step(by)
	case 1:
		tell("a receiver restarts near a step")
		r.kill()
		for _, i := range d.Perm(2) {
			st.play(d.upTo(3 * s))
			[]func(){r.start, func() { st.encoder.step(by) }}[i]()
		}
	case 2, 3:
		first := oneOf(d, fromStart, st.encoder.next()+away+by)
		if (first - st.encoder.next()).Abs() < s {
			first = fromStart // one that resumes where it stopped is late
		}
		reconnect := oneOf(d, nil, []*receiver{r}, []*receiver{st.main, st.backup})
		tell(fmt.Sprintf("the encoder restarts from %v, with %d new connections", first, len(reconnect)))
		st.restartEncoder(away, first, reconnect...)
	case 4:
		tell("the feed steps, and the standby restarts beyond a cut")
		st.encoder.step(by)
		st.play(d.upTo(6 * s))
		heal := st.rebootCutOff(st.backup)
		st.play(away)
		heal()
	case 5:
		tell("a break forces keyframes")
		st.encoder.forceKeyframe()
		st.play(4*s + away)
		st.encoder.forceKeyframe()
	case 6:
		tell("a rough splice")
		st.encoder.splice(by)
	}
}
