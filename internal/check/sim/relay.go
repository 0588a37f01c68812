package sim

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/wire"
)

// relay is a host that runs the real core.
type relay struct {
	*simnet.Host
	world *world
	node  *core.Node

	down, paused, starved int

	seats []seat // by channel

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
	r := &relay{Host: w.AddHost(name), world: w, seats: make([]seat, len(w.plan.Channels))}
	w.relays = append(w.relays, r)
	return r
}

func (r *relay) boot() simnet.Node {
	w := r.world
	for i := range r.seats {
		r.seats[i].announced = false
	}
	r.upstream, r.downstream = map[feedKey][]string{}, map[feedKey][]string{}
	var saved status.Choices // a relay saves each take before it confirms it
	if r.node != nil && !w.emptyDisks {
		saved = r.node.Routes.Choices()
	}
	r.node = core.New(core.Config{
		StateTracks: []string{catalogName, scoreTrack},
		Name:        r.Name, Incarnation: w.Rand.Uint64(), Send: r.send, Outlet: r.outlet, Directory: r, Lineup: w.lineup,
		OnSwitch: func(s status.Switch) {
			w.logf("%s %s: %s at group %d: %s %v to %s %v", r.Name, s.Track, s.Cause, s.Group, s.From.Source, s.From.Hops, s.To.Source, s.To.Hops)
		},
	})
	r.node.Routes.Restore(w.Now(), saved)
	w.After(0, func() {
		for _, c := range w.channels {
			r.watch(c)
		}
	})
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

// stop ends the relay's process, and with it its viewers' subscriptions.
func (r *relay) stop(how func(*simnet.Host)) {
	for i := range r.seats {
		r.seats[i].vacate()
	}
	how(r.Host)
}

// Announce implements contract.Directory.
func (*relay) Resumed(_, _ string) {}

func (r *relay) Announce(path string, active bool) {
	r.world.logf("%s announces %v", r.Name, active)
	s := &r.seats[slices.IndexFunc(r.world.channels, func(c *channel) bool { return c.spec.Path == path })]
	if s.announced = active; !active && len(s.viewers) > 0 {
		s.viewers[0].note(record.Event{Kind: record.Withdrawn}, "")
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

// outlet checks that a frame passes only to a feed whose hop list is its own with this relay in front.
func (r *relay) outlet(peer string) feed.Outlet {
	return func(f wire.Frame, expires time.Time) bool {
		if hops := r.downstream[feedKey{peer, f.ID}]; r.passing != nil && !slices.Equal(hops[1:], r.passing) {
			r.world.breach("loop", "%s passes a frame that came by %v to a feed by %v", r.Name, r.passing, hops)
		}
		return r.SendFrame(peer, f, expires)
	}
}

// send checks that every hop list is free of repeats.
func (r *relay) send(peer string, m wire.Message) bool {
	w := r.world
	if m, ok := m.(wire.Subscribe); ok {
		r.upstream[feedKey{peer, m.ID}] = m.Hops
		all := slices.Sorted(slices.Values(append([]string{r.Name}, m.Hops...)))
		if m.Hops[0] != peer || len(slices.Compact(all)) != len(m.Hops)+1 {
			w.breach("loop", "%s asks %s for a feed by %v", r.Name, peer, m.Hops)
		}
	}
	if r.countRequest(m); r.requests > 2*w.maxRequests() {
		return true // a spin over a link with no delay would never let time pass
	}
	w.logMessage(r, peer, m)
	return r.Send(peer, m)
}

// maxRequests is far more than the channels' failovers need in a second. Their slates are channels too.
func (w *world) maxRequests() int { return 150 * len(w.channels) * (1 + min(len(w.slates), 1)) }

// countRequest catches a choice of route that spins.
func (r *relay) countRequest(m wire.Message) {
	switch m.(type) {
	case wire.Subscribe, wire.Update, wire.Unsubscribe:
		if second := r.world.Elapsed().Truncate(time.Second); second != r.second {
			r.second, r.requests = second, 0
		}
		if r.requests++; r.requests > r.world.maxRequests() {
			r.world.breach("spin", "%s sends %d requests in a second", r.Name, r.requests)
		}
	}
}
