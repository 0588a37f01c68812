package admit_test

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestSparesAreBoundedByWhatTheyCostTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for kind, want := range map[transport.Kind]int{transport.TLS: 7500, transport.QUIC: 1500} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			ctx, leave := context.WithCancel(context.Background())
			defer leave()
			for i := 0; i <= want && r.Hub.WantsSpares(); i++ {
				r.Hub.NewViewer(viewer.Config{Session: &hubtest.Client{Over: kind, Ctx: ctx}, Spare: true})
			}
			if got := r.Hub.Stats().Spares; got != want || r.Hub.Busy(false) {
				r.Errorf("a core keeps %d spares on %v, want %d and room for a viewer", got, kind, want)
			}
			leave()
			hubtest.Sleep(time.Second)
			if !r.Hub.WantsSpares() {
				r.Errorf("no spare is wanted after those on %v have gone", kind)
			}
		})
	}
}

func TestARelayInvitesFewerHandshakesTheBusierItIs(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, c := range map[string]struct {
		use                 float64
		runnable, newcomers int
		viewers, spares     float64
	}{
		"idle":               {0, 0, 0, 150, 150},
		"newcomers":          {0, 0, 25, 150, 50},
		"busy":               {0.5, 0, 0, 50, 50},
		"very busy":          {0.9, 0, 0, 19, 19},
		"its cores withheld": {0.2, 50, 0, 19, 19},
	} {
		var spent atomic.Int64
		opts := viewer.Options{CPU: func() time.Duration { return time.Duration(spent.Load()) }}
		hubtest.Run(t, opts, func(r *hubtest.Rig) {
			r.Runnable.Store(int64(c.runnable))
			var viewers, spares float64
			for range 80 {
				hubtest.Sleep(time.Second / 4)
				spent.Add(int64(c.use * float64(time.Second/4)))
				for range c.newcomers {
					r.Hub.NewViewer(viewer.Config{Session: &hubtest.Client{Ctx: context.Background()}})
				}
				viewers, spares, _ = r.Hub.Intake(0)
			}
			if math.Round(viewers) != c.viewers || math.Round(spares) != c.spares {
				r.Errorf("%s: it invites %.0f viewers and %.0f spares a second", name, viewers, spares)
			}
		})
	}
}
