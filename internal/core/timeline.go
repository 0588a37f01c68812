package core

import (
	"maps"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// timelineMemory is how long a channel's timeline outlasts its sources. Few players wait longer for it to return.
	timelineMemory = 10 * time.Minute
	// maxPastBytes is room for the records of tens of thousands of channels.
	maxPastBytes = 32 << 20
)

// past has each channel's last health record that kept time, for a publisher that starts again at this relay.
// The records are decoded only when one does, since a cut ends thousands at once.
type past struct {
	records map[string]pastRecord
	size    int
	pruned  time.Time
}

type pastRecord struct {
	route.Health
	until time.Time
}

func (p *past) note(now time.Time, channel string, h route.Health) {
	if health.HasTimeline(h.Record) && p.size < maxPastBytes {
		p.size += len(h.Record) - len(p.records[channel].Record)
		p.records[channel] = pastRecord{h, now}
	}
}

func (p *past) forget(now time.Time) {
	if now.Sub(p.pruned) < time.Minute {
		return
	}
	p.pruned = now
	maps.DeleteFunc(p.records, func(_ string, r pastRecord) bool {
		old := now.Sub(r.until) > timelineMemory
		if old {
			p.size -= len(r.Record)
		}
		return old
	})
}

// Timeline returns where a channel's timestamps stand, for one of its sources: by the
// other source that is furthest on, or else by the last that any source has said.
func (r *Router) Timeline(now time.Time, channel, source string) (furthest media.Timeline) {
	last := r.past.records[channel]
	for _, found := range r.Routes.Routes(channel) {
		switch h := r.Routes.Health(found); {
		case !health.HasTimeline(h.Record):
		case found.Source == source:
			last = pastRecord{h, now}
		default:
			if t := health.TimelineOf(h.Record, now.Sub(h.Made)); t.Reached > furthest.Reached {
				furthest, furthest.Live = t, true
			}
		}
	}
	if !furthest.Live && last.Record != "" {
		furthest = health.TimelineOf(last.Record, now.Sub(last.Made))
		furthest.Idle = now.Sub(last.until)
	}
	return furthest
}
