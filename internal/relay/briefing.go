package relay

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	// briefingTime is how long a neighbour may take to dial, to show that it is near, and to report.
	briefingTime = 2 * time.Second
	// One briefing after another may last longestBriefing, which a newcomer's patience outlasts. Then none begins for briefingTime.
	longestBriefing = 2 * briefingTime
	// A relay that has had no tick for lapse was paused, and one that has heard no peer was cut off.
	lapse = 3 * site.TickEvery
)

// briefing is how a relay stood at a tick. One that has started, was paused or has heard no peer doesn't know what room to keep for its neighbours.
type briefing struct {
	tickedAt, heardAt time.Time
	began, until      time.Time
	alone             bool // it has been cut off, or has yet to hear a peer
	inSite            bool // it has ever had a neighbour
}

func (r *Relay) hearsAPeer() bool {
	return slices.ContainsFunc(r.links.Links(), func(l link.Status) bool { return l.Up && !l.Quiet })
}

// awaitsSite reports whether newcomers should wait until it does. They can come before the next tick.
func (r *Relay) awaitsSite() bool {
	switch b := r.briefing.Load(); {
	case b.inSite && time.Since(b.tickedAt) > lapse, b.alone && r.hearsAPeer():
		return true
	default:
		return time.Now().Before(b.until) && (r.called || len(r.links.Links()) > 0)
	}
}

// keepReserve gives the hub the room that the site needs of it. Call it at each tick.
func (r *Relay) keepReserve(s *site.Site) (reserves bool) {
	was, now, hears := r.briefing.Load(), time.Now(), r.hearsAPeer()
	is := *was
	if is.tickedAt, is.inSite = now, was.inSite || s.Neighbours() > 0; hears {
		is.heardAt = now
	}
	is.alone = !hears && (was.alone || is.inSite && now.Sub(is.heardAt) >= lapse)
	if was.alone && hears || was.inSite && now.Sub(was.tickedAt) > lapse {
		if !was.inSite || now.Sub(was.until) > briefingTime {
			is.began = now
		}
		is.until = now.Add(min(briefingTime-site.TickEvery, longestBriefing-now.Sub(is.began)))
	}
	reserve, settled := s.Reserve()
	if settled || hears && now.Before(is.until) {
		r.hub.Reserve(reserve)
		r.hub.SetNeighbours(s.Neighbours())
	}
	r.briefing.Store(&is)
	return settled && reserve > 0
}
