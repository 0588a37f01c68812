package relay

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/ingress"
	"github.com/hitless/hitless/internal/link"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/wire"
)

// engine puts a core.Node behind one lock, for links (link.Handler), sources
// (port.Origin) and viewers (port.Edge). Nothing under the lock blocks or copies
// media: the node only hands references to the links' and viewers' own queues.
type engine struct {
	flush func()

	mu     sync.Mutex
	node   *core.Node
	outbox *link.Outbox
	busy   time.Duration // spent on events
}

// do applies one batch of events, and sends what follows from them.
func (e *engine) do(events func(n *core.Node, now time.Time)) {
	defer dieOfPanic()
	e.mu.Lock()
	now := time.Now()
	events(e.node, now)
	e.node.Settle(now)
	e.outbox.Post()
	e.busy += time.Since(now)
	e.mu.Unlock()
	e.flush()
}

func read[T any](e *engine, get func(*core.Node) T) T {
	defer dieOfPanic()
	e.mu.Lock()
	defer e.mu.Unlock()
	return get(e.node)
}

// dieOfPanic, when deferred, ends the process on a panic. The core's state can't be trusted
// after one, and a caller such as net/http would recover and leave the relay looking healthy.
func dieOfPanic() {
	if p := recover(); p != nil {
		report := fmt.Sprintf("%v\n\n%s", p, debug.Stack())
		go panic(report) // nothing can recover on a goroutine of its own
		select {}
	}
}

func (e *engine) run(ctx context.Context) {
	timer := time.NewTimer(core.TickEvery)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			var began time.Time
			e.do(func(n *core.Node, now time.Time) {
				began = now
				n.Tick(now)
			})
			timer.Reset(restAfter(time.Since(began)))
		case <-ctx.Done():
			return
		}
	}
}

// restAfter returns how long to leave the lock to links and sources after a tick
// that took so long. When every track is in trouble, each tick looks at them all,
// and back to back they would keep out the very frames that end the trouble.
func restAfter(tick time.Duration) time.Duration {
	// The node takes a longer gap between ticks for a pause.
	const share, longestGap = 4, 80 * time.Millisecond
	gap := min(max(share*tick, core.TickEvery), longestGap)
	return max(gap-tick, tick)
}

func (e *engine) LinkUp(peer string, cost uint32) {
	e.do(func(n *core.Node, now time.Time) { n.LinkUp(now, peer, cost) })
}

func (e *engine) LinkDown(peer string) {
	e.do(func(n *core.Node, now time.Time) { n.LinkDown(now, peer) })
}

func (e *engine) LinkQuiet(peer string, quiet bool) {
	e.do(func(n *core.Node, _ time.Time) { n.Feeds.LinkQuiet(peer, quiet) })
}

func (e *engine) Receive(peer string, batch []wire.Message) (err error) {
	e.do(func(n *core.Node, now time.Time) {
		for i := 0; i < len(batch) && err == nil; i++ {
			err = n.Receive(now, peer, batch[i])
		}
	})
	return err
}

func (e *engine) IsState(track string) bool { return e.node.IsState(track) }

func (e *engine) Watch(channel, track string, budget time.Duration, sink port.Sink) (port.Demand, error) {
	d := &demand{engine: e}
	var err error
	e.do(func(n *core.Node, now time.Time) { d.watch, err = n.Watch(now, channel, track, budget, sink) })
	if err != nil {
		return nil, err
	}
	return d, nil
}

type demand struct {
	*engine
	watch *core.Watch // nil once closed; guarded by the engine's lock
}

func (d *demand) Set(viewers int, budget time.Duration) {
	d.do(func(*core.Node, time.Time) {
		if d.watch != nil {
			d.watch.Set(viewers, budget)
		}
	})
}

func (d *demand) Close() {
	d.do(func(_ *core.Node, now time.Time) {
		if d.watch != nil {
			d.watch.Close(now)
			d.watch = nil
		}
	})
}

func (e *engine) Attach(channel, name string, cost uint32, p port.Puller) (port.Ingest, error) {
	in := &ingest{engine: e}
	var err error
	e.do(func(n *core.Node, now time.Time) { in.source, err = n.Sources.Attach(now, channel, name, cost, p) })
	if err != nil {
		return nil, err
	}
	return in, nil
}

type ingest struct {
	*engine
	source *ingress.Source
}

func (in *ingest) Info(track string, info media.Info) {
	in.do(func(*core.Node, time.Time) { in.source.Info(track, info) })
}

func (in *ingest) Begin(track string, seq media.Seq) {
	in.do(func(_ *core.Node, now time.Time) { in.source.Begin(now, track, seq) })
}

func (in *ingest) Frame(track string, seq media.Seq, f media.Frame) {
	in.do(func(_ *core.Node, now time.Time) { in.source.Frame(now, track, seq, f) })
}

func (in *ingest) End(track string, seq media.Seq) {
	in.do(func(_ *core.Node, now time.Time) { in.source.End(now, track, seq) })
}

func (in *ingest) Abort(track string, seq media.Seq) {
	in.do(func(_ *core.Node, now time.Time) { in.source.Abort(now, track, seq) })
}

func (in *ingest) TrackOver(track string, clean bool) {
	in.do(func(_ *core.Node, now time.Time) { in.source.TrackOver(now, track, clean) })
}

func (in *ingest) Leave(clean bool) {
	in.do(func(_ *core.Node, now time.Time) { in.source.Leave(now, clean) })
}
