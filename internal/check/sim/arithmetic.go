package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim/simnet"
)

// resumeTime is P2's limit.
const resumeTime = 3 * time.Second

// BeyondAnyMesh reports whether a run resumed late only because its links are too slow. The judge counts no time for
// crossing a link. This asks whether any group that ended after the fault could have come by the widest path within P2's
// 3 s, in a mesh that asks the standby the moment that a frame is missing, has no delays, sends nothing else and may skip any group.
func (r Result) BeyondAnyMesh() bool {
	if r.Breach == nil || !strings.Contains(r.Breach.Detail, "no group that ended after the fault") {
		return false
	}
	fault := r.Breach.At - resumeTime
	for _, s := range r.Simulation.Subscriptions {
		c, last := s.Channel, lastDelivered(s, fault)
		if last != nil && s.Track < len(c.Tracks) && strings.Contains(r.Breach.Detail, "from "+r.Plan.Relays[last.Relay].Name+") of "+c.Path+" "+c.Tracks[s.Track]) {
			return !slices.ContainsFunc(c.Sources, func(source *plan.Source) bool { return couldResume(r.Plan, source, c.Tracks[s.Track], last, fault) })
		}
	}
	return false
}

func lastDelivered(s *record.Subscription, by time.Duration) (last *record.Event) {
	for i, e := range s.Events {
		if e.Kind == record.Delivered && e.At <= by {
			last = &s.Events[i]
		}
	}
	return last
}

// couldResume reports whether that mesh could bring one of a source's groups in time.
func couldResume(p *plan.Plan, s *plan.Source, track string, last *record.Event, fault time.Duration) bool {
	c := s.Channel
	asked, tracks := showsAt(c.Sources[last.Source], int(last.Group), fault)
	if s.Rank == int(last.Source) {
		asked = 0
	}
	rate, since := widestPath(p, s, int(last.Relay), fault)
	if rate == 0 {
		return false
	}
	crossing := time.Duration(float64(8*(frameSize+simnet.HeaderSize)*tracks) / rate * float64(time.Second)) // of a frame of each track
groups:
	for group := int(last.Group) + 1; s.Nominal(group, 0) < fault+resumeTime; group++ {
		ended, here := time.Duration(0), asked
		for frame := range c.Frames {
			var whole bool
			if ended, whole = s.Emit(track, group, lastOfBatch(s, frame)); !whole {
				continue groups
			}
			if here = max(here, ended); here >= since {
				here += crossing
			}
		}
		if s.FaultAt(ended, scenario.Drop) == nil && ended > fault && here <= fault+resumeTime {
			return true
		}
	}
	return false
}

func lastOfBatch(s *plan.Source, frame int) int {
	batch := max(s.Batch, 1)
	return min(frame/batch*batch+batch, s.Channel.Frames) - 1
}

// showsAt returns when a fault can first be known to those who get a source's frames, and how many tracks it strikes.
// A source that stays connected shows nothing until its next batch is due.
func showsAt(s *plan.Source, group int, fault time.Duration) (at time.Duration, tracks int) {
	c, silent := s.Channel, []scenario.Action{scenario.Stall, scenario.Lag, scenario.Slow, scenario.Truncate}
	i := slices.IndexFunc(s.Faults, func(f *plan.Fault) bool { return f.At == fault })
	for _, track := range c.Tracks {
		if i < 0 || s.Faults[i].Covers(track) {
			tracks++
		}
	}
	if i < 0 || !slices.Contains(silent, s.Faults[i].Do) {
		return fault, tracks
	}
	for frame := 0; at < fault; frame++ {
		at = s.Nominal(group+frame/c.Frames, lastOfBatch(s, frame%c.Frames))
	}
	return at, tracks
}

// widestPath returns the most bits a second that any path carries from a source to a relay during P2's time, and since when its links have all been that slow.
func widestPath(p *plan.Plan, s *plan.Source, to int, fault time.Duration) (rate float64, since time.Duration) {
	links := slices.Repeat([]float64{math.Inf(1)}, len(p.Links))
	for _, f := range p.Faults {
		if f.At > fault || f.Undo < fault+resumeTime {
			continue
		}
		for i, l := range p.Links {
			struck := slices.ContainsFunc(f.Links, func(w plan.Way) bool { return w.Link == i })
			switch dead := slices.Contains(f.Relays, l.From) || slices.Contains(f.Relays, l.To); {
			case struck && f.Rate > 0:
				links[i], since = min(links[i], float64(f.Rate)), max(since, f.At)
			case struck && (f.Do == scenario.Cut || f.Do == scenario.Isolate), dead && (f.Do == scenario.Kill || f.Do == scenario.PowerOff):
				links[i] = 0
			}
		}
	}
	reach := make([]float64, len(p.Relays))
	for i, relay := range p.Relays {
		if slices.Contains(s.Relays, i) || slices.ContainsFunc(s.Faults, func(f *plan.Fault) bool { return f.To == relay.Name }) {
			reach[i] = math.Inf(1)
		}
	}
	for range p.Relays {
		for i, l := range p.Links {
			reach[l.To] = max(reach[l.To], min(reach[l.From], links[i]))
			reach[l.From] = max(reach[l.From], min(reach[l.To], links[i]))
		}
	}
	return reach[to], since
}
