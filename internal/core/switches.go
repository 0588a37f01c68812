package core

import (
	"time"

	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// Operators are told of the switches that viewers get, which under a slate are not the splicer's.

// A pause of longPause lets this relay's links and feeds time out. It is the cause of the failovers until pauseFelt after it.
const longPause, pauseFelt = time.Second, 5 * time.Second

// reportSwitch takes a splicer's.
func (s *Shard) reportSwitch(sw status.Switch) {
	if !s.underSlate {
		sw.Paused = !sw.Planned() && sw.At.Sub(s.woke) < pauseFelt
		s.cfg.OnSwitch(sw)
	}
}

// reportHandover follows a step of either of a track's splicers.
func (s *Shard) reportHandover(now time.Time, w *Watch) {
	h, happened := w.filler.TakeHandover()
	if !happened || !w.onAir() {
		return
	}
	sw := status.Switch{
		At: now, Channel: w.channel.path, Track: w.track, From: w.routeTo(h.From), To: w.routeTo(h.To),
		Group: uint64(h.Seq), Since: h.Since, Hit: h.Hit, Viewers: w.splicer.Status().Viewers,
	}
	switch taken := w.channel.air.Taken(); {
	case h.To == media.Slate && taken:
		sw.Cause = "take"
	case h.To == media.Slate && !w.channel.listing.Routed:
		sw.Cause = "source_lost"
	case h.To == media.Slate, taken:
		sw.Cause = "silent"
	default:
		sw.Cause = "failback"
	}
	s.cfg.OnSwitch(sw)
}

// routeTo returns the route that the track has to a source or the slate. It has no hops if that has gone.
func (w *Watch) routeTo(source string) status.Route {
	r, splicer := status.Route{Channel: w.channel.path, Source: source, Slate: source == media.Slate}, w.splicer
	if r.Slate && w.slates != nil {
		splicer = w.slates.splicer
	}
	for f := range splicer.Feeds {
		if (f.Source == source || splicer != w.splicer) && (r.Hops == nil || f.State == "active") {
			r.Hops, r.Cost = f.Hops, f.Cost
		}
	}
	return r
}
