package viewer_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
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
	cfg := holder(t, 1)
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, old := r.Sink("video"), r.ConnectAs(0, cfg)
		old.Viewer.Session = &behindABalancer{Client: old}
		old.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		again := r.ConnectAs(0, cfg)
		control := again.Watch("video", lite.Terms{})
		if hubtest.Play(sink, 2, 3); control.Ending() != "" || len(again.Finished(0)) == 0 {
			r.Errorf("it came back, and had %v and then %q", again.Finished(0), control.Ending())
		}
	})
}

// backlogged is a live session whose pings wait behind other bytes, at the relay or at a balancer.
type backlogged struct {
	behindABalancer
	inFlight int
	delay    time.Duration
}

func (b *backlogged) Ping() func() bool {
	b.behindABalancer.Ping()
	asked := time.Now()
	return func() bool { return time.Since(asked) >= b.delay }
}

func (b *backlogged) Progress() transport.Progress {
	p := b.behindABalancer.Progress()
	p.InFlight = b.inFlight
	return p
}

func TestAViewerOnASlowLineKeepsItsTokensSeat(t *testing.T) {
	cfg := holder(t, 1)
	for where, line := range map[string]*backlogged{"a balancer": {delay: 2500 * time.Millisecond}, "the relay": {inFlight: 100_000, delay: 5 * time.Second}} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, first := r.Sink("video"), r.ConnectAs(0, cfg)
			line.Client, first.Viewer.Session = first, line
			kept := first.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 1)
			refused := r.ConnectAs(0, cfg).Watch("video", lite.Terms{})
			if hubtest.Play(sink, 2, 3); kept.Ending() != "" || refused.Ending() != "limit" {
				r.Errorf("with a backlog at %s, the holder got %q and the other %q", where, kept.Ending(), refused.Ending())
			}
		})
	}
}
