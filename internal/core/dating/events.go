package dating

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// An ingress dates events by their arrival, less the lateness of their source's media. A source that
// comes back late at another ingress is seen to be late only by an edge, which adds that.

// Events reports whether the track's groups come when there is something to say. Their numbers then tell no time.
func (e *Edge) Events() bool { return e.events }

// Sort takes the feeds' latest word for that. A new connection's ingress may not know yet, so only a steady pace undoes it.
func (e *Edge) Sort() {
	// Events may have been given higher numbers. A source whose own have been passed would lose its next groups.
	goesOn := func(c *Feed) bool {
		return c.Report.Steady && (c.InProgress() >= e.position.Next || e.track.Kind().Media())
	}
	e.events = slices.ContainsFunc(e.Feeds, e.saysEvents) || e.events && !slices.ContainsFunc(e.Feeds, goesOn)
}

// saysEvents discounts an ingress that has only guessed, as it does for any name until its source has answered.
// That counts for nothing on pictures or sound, or beside a source that keeps a pace.
func (e *Edge) saysEvents(c *Feed) bool {
	r := &c.Report
	return r.Basis == media.Events && (r.Life != 0 || r.Rests || !e.track.Kind().Media() && !slices.ContainsFunc(e.Feeds, keepsPace))
}

func keepsPace(c *Feed) bool { return c.Live() && c.Report.Steady }

// Lateness is what a channel's media tracks have shown of its sources, beyond what their ingresses know. The zero value is ready.
type Lateness struct{ of map[SourceID]lateness }

type lateness struct {
	by   time.Duration
	seen time.Time
	from *Edge // which alone can take it back
}

// shareLateness notes the sources that this track shows to be late, by more than skew. What no track repeats is forgotten.
func (e *Edge) shareLateness(now time.Time) {
	l := e.track.Lateness()
	maps.DeleteFunc(l.of, func(_ SourceID, old lateness) bool { return now.Sub(old.seen) > WorkingSlack })
	for _, c := range e.Feeds {
		if k := c.Clock; k != nil && e.Steady && c.Live() && c.Aligned() {
			if by := e.behind(k) - c.Report.Lag; by > InStep {
				if l.of == nil {
					l.of = map[SourceID]lateness{}
				}
				l.of[c.Source] = lateness{by, now, e}
			} else if l.of[c.Source].from == e {
				delete(l.of, c.Source)
			}
		}
	}
}

// eventBorn returns when an event began.
func (e *Edge) eventBorn(c *Feed, g *feed.Copy) time.Time {
	return c.Birth(g).Add(-c.Report.Lag - e.eventLag(c))
}

// eventLag returns how much later than their dates c's events are.
func (e *Edge) eventLag(c *Feed) time.Duration {
	if c.Report.Basis != media.Events {
		return 0
	}
	return max(e.track.Lateness().of[c.Source].by, e.behindItself(c))
}

// pastBeat is a connection's, and when its media was last known to flow.
type pastBeat struct {
	wire.Beat
	flowed time.Time
}

// trailedBy returns how late a later connection's beat is, or 0. One that is behind where this one stopped has a new count.
func (old pastBeat) trailedBy(own wire.Beat) time.Duration {
	if lead, _ := old.Leads(own); lead > InStep && lead <= own.Born.Sub(old.flowed)+own.Step {
		return lead
	}
	return 0
}

// NoteBeats remembers each connection's for as long as its count would tell the time.
func (e *Edge) NoteBeats(now time.Time) {
	maps.DeleteFunc(e.beats, func(_ SourceID, old pastBeat) bool { return now.Sub(old.flowed) > CountLasts })
	for _, c := range e.Feeds {
		if r := &c.Report; c.Live() && r.Rests && r.Beat.Step > 0 && len(e.beats) < maxClocks {
			if e.beats == nil {
				e.beats = map[SourceID]pastBeat{}
			}
			// A connection that is on time, or has a new count, leaves nothing to learn from the ones before.
			maps.DeleteFunc(e.beats, func(id SourceID, old pastBeat) bool {
				return id.Name == c.Source.Name && old.flowed.Before(now) && old.trailedBy(r.Beat) == 0
			})
			e.beats[c.Source] = pastBeat{r.Beat, now}
		}
	}
}

// behindItself returns how late c's source is by its beat, if that goes on from where it stopped at another ingress.
func (e *Edge) behindItself(c *Feed) (by time.Duration) {
	for id, old := range e.beats {
		if lead := old.trailedBy(c.Report.Beat); id != c.Source && id.Name == c.Source.Name && lead > 0 {
			by = max(by, lead-c.Report.Lag)
		}
	}
	return by
}
