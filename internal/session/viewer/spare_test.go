package viewer_test

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestSparesAreBoundedByWhatTheyCostTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for kind, want := range map[transport.Kind]int{transport.TLS: 7500, transport.QUIC: 1500} {
		inRig(t, viewer.Options{}, func(r *rig) {
			ctx, leave := context.WithCancel(context.Background())
			defer leave()
			for i := 0; i <= want && r.hub.WantsSpares(); i++ {
				r.hub.NewViewer(viewer.Config{Session: &client{kind: kind, ctx: ctx}, Spare: true})
			}
			if got := r.hub.Stats().Spares; got != want || r.hub.Busy(false) {
				r.Errorf("a core keeps %d spares on %v, want %d and room for a viewer", got, kind, want)
			}
			leave()
			sleep(time.Second)
			if !r.hub.WantsSpares() {
				r.Errorf("no spare is wanted after those on %v have gone", kind)
			}
		})
	}
}
