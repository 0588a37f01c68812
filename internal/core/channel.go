package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/splice"
)

// MaxWatches is the most tracks that one relay splices at once.
const MaxWatches = 50_000

// maxChannelWatches has room for all a channel's tracks, and for as many names
// that may turn out not to be tracks. The caller keeps those within their half.
const maxChannelWatches = 2 * media.MaxTracks

// ErrTooMany refuses a track past a limit.
var ErrTooMany = errors.New("too many tracks")

const (
	// routelessFor keeps a channel announced while a lone source reconnects.
	routelessFor = 6 * time.Second
	// renumberedFor withdraws a channel for long enough that players start again.
	renumberedFor = 500 * time.Millisecond
	// vigilFor is how long an unavailable track is watched with no viewers. Stock
	// clients leave when told, and come back only when the channel is announced.
	vigilFor    = 5 * time.Minute
	reviewEvery = 100 * time.Millisecond
)

// channel is a path that has routes or viewers.
type channel struct {
	path      string
	shared    splice.Channel
	watches   []*Watch
	announced bool
	routed    bool
	unrouted  time.Time // when it lost its last route
	unsure    bool      // listed in Node.unsure
}

// Watch is a track being spliced.
type Watch struct {
	node    *Node
	channel *channel
	track   string
	splicer *splice.Splicer
	closed  time.Time // when its sink left; zero while it has one
}

func (n *Node) channel(path string) *channel {
	ch := n.channels[path]
	if ch == nil {
		ch = &channel{path: path}
		n.channels[path] = ch
	}
	return ch
}

// Watch starts splicing a track into sink.
func (n *Node) Watch(now time.Time, path, track string, budget time.Duration, sink port.Sink) (*Watch, error) {
	if len(path) > media.MaxPath || len(track) > media.MaxName {
		return nil, fmt.Errorf("a channel's path may have %d bytes, and a track's name %d", media.MaxPath, media.MaxName)
	}
	ch := n.channel(path)
	n.doubt(ch)
	var w *Watch
	switch i := slices.IndexFunc(ch.watches, func(w *Watch) bool { return w.track == track && !w.closed.IsZero() }); {
	case i >= 0:
		w = ch.watches[i]
		w.closed = time.Time{}
	case len(ch.watches) >= maxChannelWatches && !endVigil(ch.watches):
		return nil, fmt.Errorf("%w: a channel may have %d", ErrTooMany, media.MaxTracks)
	case len(n.watches) >= MaxWatches && !endVigil(n.watches):
		return nil, fmt.Errorf("%w: a relay serves %d", ErrTooMany, MaxWatches)
	default:
		w = &Watch{node: n, channel: ch, track: track, splicer: splice.New(now, &n.host, &ch.shared, path, track, n.IsState(track))}
		w.splicer.SetPlan(now, n.Routes.Plan(path))
		w.splicer.Index = len(n.watches)
		ch.watches, n.watches, n.due = append(ch.watches, w), append(n.watches, w), append(n.due, now)
	}
	w.splicer.SetSink(sink)
	w.splicer.SetDemand(1, budget)
	return w, nil
}

// endVigil drops a watch that has no viewers, and reports whether there was one.
func endVigil(watches []*Watch) bool {
	i := slices.IndexFunc(watches, func(w *Watch) bool { return !w.closed.IsZero() })
	if i >= 0 {
		watches[i].drop()
	}
	return i >= 0
}

// Set gives the number of viewers and their largest budget.
func (w *Watch) Set(viewers int, budget time.Duration) { w.splicer.SetDemand(viewers, budget) }

// Close takes the sink away.
func (w *Watch) Close(now time.Time) {
	w.closed = now
	w.splicer.SetSink(nil)
	if !w.keepsVigil(now) {
		w.drop()
	}
	w.node.doubt(w.channel)
}

func (w *Watch) keepsVigil(now time.Time) bool {
	c := w.splicer.Condition()
	return (c == port.Unavailable || c == port.Ended) && w.splicer.Exists() && w.channel.routed && now.Sub(w.closed) < vigilFor
}

func (w *Watch) drop() {
	n, i, last := w.node, w.splicer.Index, len(w.node.watches)-1
	w.splicer.Close()
	w.channel.watches = slices.DeleteFunc(w.channel.watches, func(other *Watch) bool { return other == w })
	n.watches[i], n.due[i], n.watches[last].splicer.Index = n.watches[last], n.due[last], i
	n.watches[last], n.watches, n.due = nil, n.watches[:last], n.due[:last]
	n.woken = slices.DeleteFunc(n.woken, func(s *splice.Splicer) bool { return s == w.splicer })
}

// replan follows a change in a channel's routes.
func (n *Node) replan(now time.Time, path string) {
	ch := n.channel(path)
	if len(ch.watches) > 0 {
		plan := n.Routes.Plan(path)
		for _, w := range ch.watches {
			w.splicer.SetPlan(now, plan)
		}
	}
	routed := n.Routes.Has(path)
	if ch.routed && !routed {
		ch.unrouted = now
	}
	if ch.routed = routed; !n.announce(now, ch) {
		n.doubt(ch)
	}
}

func (n *Node) doubt(ch *channel) {
	if !ch.unsure {
		ch.unsure = true
		n.unsure = append(n.unsure, ch)
	}
}

// review looks again at the channels whose announcements were left open.
func (n *Node) review(now time.Time) {
	if now.Sub(n.reviewed) < reviewEvery {
		return
	}
	n.reviewed = now
	n.unsure = slices.DeleteFunc(n.unsure, func(ch *channel) bool {
		for _, w := range slices.Clone(ch.watches) {
			if !w.closed.IsZero() && !w.keepsVigil(now) {
				w.drop()
			}
		}
		if !ch.routed && !ch.announced && len(ch.watches) == 0 {
			delete(n.channels, ch.path)
			return true
		}
		ch.unsure = !n.announce(now, ch)
		return !ch.unsure
	})
}

// announce tells the directory whether the channel can be watched, and reports
// whether that will stand until something else happens.
func (n *Node) announce(now time.Time, ch *channel) (final bool) {
	playing, stopped := false, false
	for _, w := range ch.watches {
		if c := w.splicer.Condition(); w.onAir() {
			over := c == port.Unavailable || c == port.Ended
			playing, stopped = playing || !over, stopped || over
		}
	}
	active := playing || !stopped && (ch.routed || ch.announced && now.Sub(ch.unrouted) < routelessFor)
	if now.Sub(ch.shared.Renumbered()) < renumberedFor {
		active = false
	}
	if active != ch.announced {
		ch.announced = active
		n.cfg.Directory.Announce(ch.path, active)
	}
	return active && ch.routed && !stopped
}
