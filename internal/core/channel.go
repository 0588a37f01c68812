package core

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/slate"
	"github.com/hitless/hitless/internal/core/splice"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// routelessFor keeps a channel announced while a lone source reconnects.
	routelessFor = 6 * time.Second
	// renumberedFor withdraws a channel for long enough that players start again.
	renumberedFor = 500 * time.Millisecond
	// A channel whose watched tracks have all stopped is withdrawn. After stoppedFor, by when its sources' health shows
	// whether the rest have stopped too, that is looked at every pollEvery.
	stoppedFor, pollEvery = 5 * time.Second, time.Second
	// reviewEvery is the grain of those times, and of lingerFor.
	reviewEvery = 100 * time.Millisecond
)

// channel is a path that has routes or viewers.
type channel struct {
	shard     *Shard
	path      string
	preview   bool // or a bridge, or the slates of another
	shared    splice.Channel
	watches   []*Watch
	announced bool
	listing   route.Listing // the router's latest word
	planned   bool          // it has had a plan since it gained a watch
	adopted   []string      // the entries that shared.Entry was made from; nil if it is this relay's own
	open      bool          // some source of it may enter at any relay
	losses    int           // of local sources, that the listing doesn't reflect yet
	unrouted  time.Time     // when it lost its last route
	toReview  bool          // listed in Shard.toReview
	outage    outage
	recovered time.Time // when a track came back that had stopped beside others that flowed

	slate *channel // that of its slates, or nil
	air   slate.Channel
}

// outage is a time in which all of a channel's watched tracks are stopped.
type outage struct {
	tracks  []string
	pollAt  time.Time
	flowing []string // the tracks that some source is sending, by the router's last answer
}

// partial reports whether it is only those tracks that the sources have stopped sending.
func (o *outage) partial() bool {
	return len(o.flowing) > 0 && !slices.ContainsFunc(o.tracks, func(track string) bool { return slices.Contains(o.flowing, track) })
}

// noteStopped keeps the channel's outage up to date.
func (s *Shard) noteStopped(now time.Time, ch *channel, stopped []string, playing bool) {
	o := &ch.outage
	if len(stopped) < len(o.tracks) && o.partial() {
		ch.recovered = now // stock viewers of that track wait for a new announcement
	}
	if playing || len(stopped) == 0 || !ch.listing.Routed {
		*o = outage{}
		return
	}
	if o.tracks = stopped; o.pollAt.IsZero() {
		o.pollAt = now.Add(stoppedFor)
	}
	if !now.Before(o.pollAt) {
		o.pollAt = now.Add(pollEvery)
		s.ask(func(r *Router, _ time.Time) { r.poll(ch.path) })
	}
}

func (s *Shard) channel(path string) *channel {
	ch := s.channels[path]
	if ch == nil {
		ch = &channel{shard: s, path: path, preview: media.ChannelOf(path) != path || media.IsSlate(path)}
		_, bridge := avoided(path) // whose feeds must not give way, since a failover is when they are needed
		ch.shared.Routing, ch.shared.Preview, ch.shared.Bridge = ch, ch.preview && !bridge, bridge
		if own := s.channels[media.ChannelOf(path)]; bridge && own != nil {
			ch.air.Inherit(&own.air)
		}
		ch.useOwnEntry()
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
		var resumed []string
		for _, w := range slices.Clone(ch.watches) {
			if w.splicer.TakeResumption() {
				resumed = append(resumed, w.track)
			}
			if w.unwatched() && !w.lingers(now) {
				w.drop()
			}
		}
		if !ch.listing.Routed && !ch.announced && len(ch.watches) == 0 && ch.losses == 0 && ch.slate == nil {
			delete(s.channels, ch.path)
			s.unlinkSlate(ch)
			return true
		}
		ch.toReview = !s.announce(now, ch) || slices.ContainsFunc(ch.watches, (*Watch).unwatched)
		for _, track := range resumed { // after any announcement, which tells everybody
			s.cfg.Directory.Resumed(ch.path, track)
		}
		return !ch.toReview
	})
}

// announce tells the directory whether the channel can be watched, and reports
// whether that will stand until something else happens.
func (s *Shard) announce(now time.Time, ch *channel) (final bool) {
	if ch.isPreview() {
		return ch.listing.Routed
	}
	var stopped []string
	playing, renumbered, offered := false, ch.shared.Renumbered(), ch.listing.Routed || ch.slateOnOffer()
	for _, w := range ch.watches {
		if at := w.renumbered(); at.After(renumbered) {
			renumbered = at
		}
		switch c := w.condition(); {
		case !w.onAir() && (!w.showsSlate() || s.IsState(w.track)):
		case c == contract.Unavailable || c == contract.Ended:
			stopped = append(stopped, w.track)
		default:
			playing = true
		}
	}
	s.noteStopped(now, ch, stopped, playing)
	active := playing || ch.outage.partial() || stopped == nil && (offered || ch.announced && now.Sub(ch.unrouted) < routelessFor)
	if now.Sub(renumbered) < renumberedFor || now.Sub(ch.recovered) < renumberedFor {
		active = false
	}
	if active != ch.announced {
		ch.announced = active
		s.cfg.Directory.Announce(ch.path, active)
	}
	return active && offered && stopped == nil
}
