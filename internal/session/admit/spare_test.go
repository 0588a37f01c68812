package admit_test

import (
	"context"
	"runtime"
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
