package sim

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/sim/simnet"
	"github.com/hitless/hitless/internal/status"
	"github.com/hitless/hitless/internal/wire"
)

// relay is a host that runs the real core.
type relay struct {
	*simnet.Host
	world *world
	node  *core.Node

	down, paused, starved int
	waiting               int // of its pauses, those that are waits for the CPU
	bootedAt              time.Duration
	failedAt              time.Duration // when it was last anything but healthy

	budget    time.Duration // of its viewers; 0 while it has none
	viewers   []*viewer     // one for each track
	story     []string      // of its video viewers
	announced bool

	second   time.Duration
	requests int // sent in that second

	// The hop lists of the feeds open on its links, read off the wire.
	upstream, downstream map[feedKey][]string
	passing              []string // the list of the feed whose frame it is handling
}

type feedKey struct {
	peer string
	id   wire.FeedID
}

func (w *world) addRelay(name string) *relay {
	r := &relay{Host: w.AddHost(name), world: w}
	w.relays = append(w.relays, r)
	return r
}

func (r *relay) boot() simnet.Node {
	w := r.world
	r.viewers, r.announced, r.bootedAt = nil, false, w.Elapsed()
	for _, s := range w.sources {
		s.knownLife[r.Index] = 0
	}
	r.upstream, r.downstream = map[feedKey][]string{}, map[feedKey][]string{}
	r.node = core.New(core.Config{
		Name: r.Name, Incarnation: w.Rand.Uint64(), Send: r.send, Directory: r,
		OnSwitch: func(s status.Switch) {
			w.logf("%s %s: %s at group %d: %s %v to %s %v", r.Name, s.Track, s.Cause, s.Group, s.From.Source, s.From.Hops, s.To.Source, s.To.Hops)
		},
	})
	w.After(0, r.watch)
	return r
}

func (r *relay) restart() {
	if r.down--; r.down == 0 {
		r.Start()
		if r.paused > 0 {
			r.Pause()
		}
	}
}

func (r *relay) pause() {
	r.paused++
	r.Pause()
}

func (r *relay) wake() {
	if r.paused--; r.paused == 0 {
		r.Wake()
	}
}

func (r *relay) healthy() bool { return r.Working() && r.down+r.starved == 0 }

// serves reports whether the promises rest on the relay. They do on one that is starved.
func (r *relay) serves() bool {
	return r.Node != nil && r.down == 0 && r.paused == r.waiting && r.starved <= 1
}

func (r *relay) watch() {
	w := r.world
	r.Do(func() {
		if r.budget == 0 || r.viewers != nil {
			return
		}
		for t, name := range trackNames {
			if t == audio && !w.audio {
				continue
			}
			v := newViewer(r, t)
			var sink port.Sink = v
			if w.tamper != nil {
				sink = w.tamper(v)
			}
			var err error
			if v.watch, err = r.node.Watch(w.Now(), channel, name, r.budget, sink); err != nil {
				w.breach("refused", "%s: %v", r.Name, err)
				return
			}
			r.viewers = append(r.viewers, v)
		}
	})
}

func (r *relay) unwatch() {
	r.Do(func() {
		for _, v := range r.viewers {
			v.watch.Close(r.world.Now())
		}
		r.viewers = nil
	})
}

// Announce implements port.Directory. Stock players stop when a channel is withdrawn.
func (r *relay) Announce(_ string, active bool) {
	r.world.logf("%s announces %v", r.Name, active)
	if r.announced = active; !active && len(r.viewers) > 0 && !r.world.anyRenumbered() {
		r.viewers[video].judgeRefusal("withdrawn")
	}
}

func (r *relay) LinkUp(now time.Time, peer string, cost uint32) {
	r.world.logf("%s: link to %s is up", r.Name, peer)
	r.node.LinkUp(now, peer, cost)
}

func (r *relay) LinkDown(now time.Time, peer string) {
	r.world.logf("%s: link to %s is down", r.Name, peer)
	r.node.LinkDown(now, peer)
}

func (r *relay) LinkQuiet(_ time.Time, peer string, quiet bool) { r.node.Feeds.LinkQuiet(peer, quiet) }

func (r *relay) Tick(now time.Time) { r.node.Tick(now) }

func (r *relay) Receive(now time.Time, peer string, m wire.Message) error {
	switch m := m.(type) {
	case wire.Subscribe:
		r.downstream[feedKey{peer, m.ID}] = m.Hops
	case wire.Frame:
		r.passing = r.upstream[feedKey{peer, m.ID}]
		defer func() { r.passing = nil }()
	}
	return r.node.Receive(now, peer, m)
}

// send checks that no feed loops. Every hop list must be free of repeats, and a
// frame may only pass to a feed whose list is its own with this relay in front.
func (r *relay) send(peer string, m wire.Message) bool {
	w := r.world
	switch m := m.(type) {
	case wire.Subscribe:
		r.upstream[feedKey{peer, m.ID}] = m.Hops
		all := slices.Sorted(slices.Values(append([]string{r.Name}, m.Hops...)))
		if m.Hops[0] != peer || len(slices.Compact(all)) != len(m.Hops)+1 {
			w.breach("P5 loop", "%s asks %s for a feed by %v", r.Name, peer, m.Hops)
		}
	case wire.Frame:
		if hops := r.downstream[feedKey{peer, m.ID}]; r.passing != nil && !slices.Equal(hops[1:], r.passing) {
			w.breach("P5 loop", "%s passes a frame that came by %v to a feed by %v", r.Name, r.passing, hops)
		}
	}
	if r.countRequest(m); r.requests > 2*maxRequests {
		return true // a spin over a link with no delay would never let time pass
	}
	w.logMessage(r, peer, m)
	return r.Send(peer, m)
}

// maxRequests is far more than one channel's failover needs in a second.
const maxRequests = 150

// countRequest catches a choice of route that spins.
func (r *relay) countRequest(m wire.Message) {
	switch m.(type) {
	case wire.Subscribe, wire.Update, wire.Unsubscribe:
		if second := r.world.Elapsed().Truncate(time.Second); second != r.second {
			r.second, r.requests = second, 0
		}
		if r.requests++; r.requests > maxRequests {
			r.world.breach("spin", "%s sends more than %d requests in a second", r.Name, maxRequests)
		}
	}
}
