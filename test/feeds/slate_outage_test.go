package feeds

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/world/network"
	"github.com/hitless/hitless/internal/core/status"
)

func TestShortOutagesBesideTwoSlatesCostNoGroup(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{55, 56, 75, 77, 106} { // after a group that was held up, or whose sound trails
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shortOutage(t, seeded(seed))
		})
	}
}

func TestRandomShortOutagesBesideTwoSlates(t *testing.T) { eachSeed(t, shortOutage) }

// shortOutage is so short that the sources are coming back while the slates take over. One of those dies.
func shortOutage(t *testing.T, d dice) {
	withSlate(t, oneOf(d, pal, ntsc), func(st *station, sc *screen, stop func()) {
		stop()
		uplinks, stops := map[string]*network.Line{}, map[string]func(){}
		for _, at := range st.sites[:2] {
			stops[at.name] = st.startSlate(at)
			defer stops[at.name]()
			uplinks[at.name] = &network.Line{Delay: d.upTo(60 * ms)}
			st.net.Change(func() { at.client.Up = uplinks[at.name] })
		}
		st.encoder.soundLag, st.backup.skew = oneOf(d, 0, d.upTo(600*ms)), oneOf(d, 0, 250*ms)
		st.play(14*s + d.upTo(2*s))
		crash, silently, lasts := d.IntN(2) == 0, d.IntN(2) == 0, s+d.upTo(3*s)
		dies, began := d.upTo(lasts+3*s), st.now()
		t.Logf("at %v, for %v; crash: %v; a slate dies after %v; silently: %v; sound trails by %v", began, lasts, crash, dies, silently, st.encoder.soundLag)
		if st.main.deaf, st.backup.deaf = true, true; crash {
			st.main.kill()
			st.backup.kill()
		}
		for dead := false; !dead || st.main.deaf; st.play(20 * ms) {
			if st.main.deaf && st.now() >= began+lasts {
				for _, r := range []*receiver{st.main, st.backup} {
					if r.hearAgain(); crash {
						r.start()
					}
				}
			}
			if !dead && st.now() >= began+dies {
				routes := st.sites[2].relay.Routes("tv")
				first := routes[slices.IndexFunc(routes, func(r status.Route) bool { return r.Slate })].Ingress()
				if dead = true; silently {
					st.net.Change(func() { uplinks[first].Cuts++ })
				} else {
					stops[first]()
				}
			}
		}
		st.play(12 * s)
		sc.wantEveryGroup()
	})
}

// wantEveryGroup fails the test unless every number has come, with no signal between.
func (sc *screen) wantEveryGroup() {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, track := range tracks {
		got := sc.got[track]
		for i, g := range got[1:] {
			if g.seq != got[i].seq+1 {
				sc.st.t.Errorf("%s: %+v follows %+v", track, g, got[i])
			}
		}
		if last := got[len(got)-1]; sc.st.now()-last.at > 3*s || last.source == "slate" {
			sc.st.t.Errorf("%s ended with %+v", track, last)
		}
	}
}

func TestAMoverWithALongBudgetGetsTheSlatesPastAtAnEdgeThatNobodyWatched(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"crash", "stall"} {
		withSlate(t, pal, func(st *station, sc *screen, _ func()) {
			long := client.SubscribeOptions{Budget: 20 * s}
			defer st.newScreenWith(st.sites[2], long).close()
			st.backup.kill()
			if st.main.deaf = true; fault == "crash" {
				st.main.kill()
			}
			st.play(5 * s)
			long.Start = sc.latest()
			st.play(8 * s)
			mover := st.newScreenWith(st.sites[0], long)
			defer mover.close()
			st.play(6 * s)
			if mover.want("slate"); mover.sources("video")[long.Start] == "" {
				t.Errorf("after a %s the mover lacks group %d", fault, long.Start)
			}
			mover.wantNoHole()
		})
	}
}
