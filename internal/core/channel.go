package core

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/splice"
)

const (
	// routelessFor keeps a channel announced while a lone source reconnects.
	routelessFor = 6 * time.Second
	// renumberedFor withdraws a channel for long enough that players start again.
	renumberedFor = 500 * time.Millisecond
	// reviewEvery is the grain of those times, and of lingerFor.
	reviewEvery = 100 * time.Millisecond
)

// channel is a path that has routes or viewers.
type channel struct {
	shard     *Shard
	path      string
	shared    splice.Channel
	watches   []*Watch
	announced bool
	listing   route.Listing // the router's latest word
	planned   bool          // it has had a plan since it gained a watch
	losses    int           // of local sources, that the listing doesn't reflect yet
	unrouted  time.Time     // when it lost its last route
	toReview  bool          // listed in Shard.toReview
}

func (s *Shard) channel(path string) *channel {
	ch := s.channels[path]
	if ch == nil {
		ch = &channel{shard: s, path: path}
		ch.shared.Routing = ch
		s.channels[path] = ch
	}
	return ch
}

func (s *Shard) reviewLater(ch *channel) {
	if !ch.toReview {
		ch.toReview = true
		s.toReview = append(s.toReview, ch)
	}
}

// review looks again at the channels whose announcements were left open, or that have a track which lingers.
func (s *Shard) review(now time.Time) {
	if now.Sub(s.reviewed) < reviewEvery {
		return
	}
	s.reviewed = now
	s.toReview = slices.DeleteFunc(s.toReview, func(ch *channel) bool {
		for _, w := range slices.Clone(ch.watches) {
			if w.unwatched() && !w.lingers(now) {
				w.drop()
			}
		}
		if !ch.listing.Routed && !ch.announced && len(ch.watches) == 0 && ch.losses == 0 {
			delete(s.channels, ch.path)
			return true
		}
		ch.toReview = !s.announce(now, ch) || slices.ContainsFunc(ch.watches, (*Watch).unwatched)
		return !ch.toReview
	})
}

// announce tells the directory whether the channel can be watched, and reports
// whether that will stand until something else happens.
func (s *Shard) announce(now time.Time, ch *channel) (final bool) {
	playing, stopped := false, false
	for _, w := range ch.watches {
		if c := w.splicer.Condition(); w.onAir() {
			over := c == port.Unavailable || c == port.Ended
			playing, stopped = playing || !over, stopped || over
		}
	}
	active := playing || !stopped && (ch.listing.Routed || ch.announced && now.Sub(ch.unrouted) < routelessFor)
	if now.Sub(ch.shared.Renumbered()) < renumberedFor {
		active = false
	}
	if active != ch.announced {
		ch.announced = active
		s.cfg.Directory.Announce(ch.path, active)
	}
	return active && ch.listing.Routed && !stopped
}
