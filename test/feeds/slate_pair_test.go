package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/world/network"
	"github.com/hitless/hitless/internal/core/status"
)

func TestASecondSlateIsInTimeWhenTheFirstDiesSilently(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string][]int32{"plain": {0}, "reordered": {2, 5, 2, 0, 1}} {
		for _, why := range []string{"crash", "stall", "take"} {
			for _, after := range []time.Duration{3600 * ms, 8700 * ms, 9600 * ms} {
				t.Run(fmt.Sprint(name, " ", why, " ", after), func(t *testing.T) {
					t.Parallel()
					withSlate(t, pal, func(st *station, sc *screen, stop func()) {
						stop()
						uplinks := map[string]*network.Line{}
						for _, at := range st.sites[:2] {
							defer st.startSlateWith(at, offsets...)()
							uplinks[at.name] = &network.Line{Delay: 120 * ms}
							st.net.Change(func() { at.client.Up = uplinks[at.name] })
						}
						st.play(4300 * ms)
						if why == "take" {
							_, err := st.sites[0].relay.Take(st.t.Context(), status.Take{Channel: "tv", Source: client.Slate, Holder: "mcr", Version: 1})
							st.must(err)
						} else if st.main.deaf, st.backup.deaf = true, true; why == "crash" {
							st.main.kill()
							st.backup.kill()
						}
						st.play(after)
						routes := st.sites[2].relay.Routes("tv")
						onAir := routes[slices.IndexFunc(routes, func(r status.Route) bool { return r.Slate && r.State == "active" })]
						st.net.Change(func() { uplinks[onAir.Ingress()].Cuts++ })
						st.play(10 * s)
						sc.want("main slate")
						sc.wantEveryGroupInTime()
					})
				})
			}
		}
	}
}

// wantEveryGroupInTime is wantUnbroken for a slate whose pictures may be reordered, so that their times of decoding end early.
func (sc *screen) wantEveryGroupInTime() {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, track := range tracks {
		got := sc.got[track][1:] // the first may come from a cache
		for i, g := range got[1:] {
			if late := g.at - got[0].at - (g.first - got[0].first); g.seq != got[i].seq+1 || late > s {
				sc.st.t.Errorf("%s: %+v follows %+v, and is %v late", track, g, got[i], late)
			}
		}
		if last := got[len(got)-1]; sc.st.now()-last.at > 3*s {
			sc.st.t.Errorf("%s stopped at %v", track, last.at)
		}
	}
}
