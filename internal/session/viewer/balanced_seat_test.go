package viewer_test

import (
	"sync/atomic"
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// behindABalancer is a session whose viewer has vanished. The balancer's TCP still acknowledges each ping.
type behindABalancer struct {
	*hubtest.Client
	pings atomic.Uint64
}

func (b *behindABalancer) Ping() func() bool {
	b.pings.Add(1)
	return func() bool { return false }
}

func (b *behindABalancer) Progress() transport.Progress {
	p := b.Client.Progress()
	p.Answered += b.pings.Load()
	return p
}

func TestAViewerThatHasVanishedBehindABalancerGivesUpItsTokensSeat(t *testing.T) {
	knownbug.Always(t, `it came back, and got "limit"`)
	cfg := holder(t, 1)
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, old := r.Sink("video"), r.ConnectAs(0, cfg)
		old.Viewer.Session = &behindABalancer{Client: old}
		old.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		control := r.ConnectAs(0, cfg).Watch("video", lite.Terms{})
		if hubtest.Play(sink, 2, 3); control.Ending() != "" {
			r.Errorf("it came back, and got %q", control.Ending())
		}
	})
}
