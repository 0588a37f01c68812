package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Random faults reach cases in which two worlds look alike to every relay, and need different answers.
// A simulated run sets a breach aside in those, and a drill never does. journal/age.md has the arguments.

const (
	// onTime is how soon after its end a group must come to show where the live edge is.
	onTime = 100 * time.Millisecond
	// newsStep is how often news of a source is followed from relay to relay.
	newsStep = 100 * time.Millisecond
)

// checkKnowableAge checks P3 on the i-th event. A relay is held to the budget whenever anything could
// tell it the live edge, and by the earliest source that it has had a chance to see.
func (t *trial) checkKnowableAge(i int, birth time.Duration) {
	e, budget := t.Events[i], t.Viewer.Audience.Budget
	if e.At-t.startOf(e.Group)+t.Channel.Group/time.Duration(t.Channel.Frames) <= budget {
		return
	}
	if began, ok := t.newLiveEdge(e); ok {
		birth = began
	}
	known := t.knownBirth(e)
	if knowable := t.edgeKnown(i) && e.At-known > budget; knowable || e.At-birth > budget {
		t.breach(3, e.At, !knowable, "group %d was delivered at the age of %v; the budget is %v", e.Seq, (e.At - min(birth, known)).Round(time.Millisecond), budget)
	}
}

// edgeKnown reports whether the live edge could be known at the i-th event: from a source that
// counts, or from a group on time within lateForGood, at the viewer's relay or at the ingress.
func (t *trial) edgeKnown(i int) bool {
	e := t.Events[i]
	if !t.Notes[i].Undated || upTo(t.exact.struck, e.At) == 0 || t.exact.anotherServes(e, e.At-time.Second, e.At) && !t.renumbered(e.At) {
		return true
	}
	for n, d := range slices.Backward(t.Events[:i]) {
		if d.Kind == record.Renumbered || d.Kind == record.Ended { // what follows is a new programme
			break
		}
		if d.Kind == record.Delivered && d.At-t.endOf(d.Group) < onTime && !t.Notes[n].Undated && !t.renumbered(d.At) {
			return e.At-d.At < lateForGood-2*t.Channel.Group
		}
	}
	return false
}

// knownBirth returns the start of the time that a group covers at the source that sets the live edge. One that
// has stopped goes on setting it for lateForGood, and for as long as it can be remembered.
func (t *trial) knownBirth(e record.Event) time.Duration {
	w, c, relay, supplier := t.world, t.Channel, t.relays[0], t.Channel.Sources[e.Source]
	frame := c.Group / time.Duration(c.Frames)
	// Without timestamps, a group can be seen to begin only when its first frames are sent.
	shown := func(s *plan.Source) time.Duration {
		if s.Unstamped {
			return s.Nominal(int(e.Group), s.Batch-1) + s.Jitter
		}
		return s.Nominal(int(e.Group), 0)
	}
	began := shown(supplier)
	for _, s := range c.Sources {
		began = max(began, s.Nominal(int(e.Group), 0))
	}
	for _, s := range c.Sources {
		here, countedHere := w.counts(s, t.track, relay).Latest(e.At)
		there, countedThere := w.counts(s, t.track, w.ingress(supplier, e.At)).Latest(e.At)
		lately := countedHere && (e.At-here.To < lateForGood || t.remembers(s, here.To, e.At)) || countedThere && e.At-there.To < lateForGood
		calm := upTo(t.exact.struck, e.At) == 0 && w.working.at(e.At).joins(relay, w.ingress(s, e.At))
		if s == supplier && w.healthy(s, t.track, e.At, e.At) || (lately || calm) && w.sent(s).Seq(int(e.Group), e.At) == e.Seq {
			began = min(began, shown(s))
		}
	}
	return began - frame // a frame is sent at the end of the time that it covers
}

// remembers reports whether the viewer's relay can know, at a time, that a source which last counted there at another was earlier.
// It can't if it has restarted, or if the source came back later than it was before anybody watched there.
func (t *trial) remembers(s *plan.Source, counted, at time.Duration) bool {
	connects := t.world.sent(s).Connects
	return !t.world.restarts(t.relays[0], counted, at) && (counted > t.joined(at) || upTo(connects, counted) == upTo(connects, at))
}

// restarts reports whether a relay starts again, empty, during a time.
func (w *world) restarts(relay int, from, to time.Duration) bool {
	return slices.ContainsFunc(w.alive.faults, func(f *plan.Fault) bool {
		return (f.Do == scenario.Kill || f.Do == scenario.PowerOff) && stops(f, relay) && from <= f.Undo && f.Undo <= to
	})
}

// lossKnown reports whether the viewer's relay could know, at a time, that a source has connected since its last clean
// exit. Relays keep nothing on disk, so one that lived to see that must have been in its reach, or in that of the latest exit's ingress.
// A line-up names the source's ingress, so there it is enough that the ingress knows.
func (t *trial) lossKnown(s *plan.Source, at time.Duration) bool {
	w := t.world
	lastExit := func(s *plan.Source) time.Duration {
		exits := w.sent(s).Exits
		return slices.Max(append([]time.Duration{0}, exits[:upTo(exits, at)]...))
	}
	last := slices.MaxFunc(t.Channel.Sources, func(a, b *plan.Source) int { return int(lastExit(a) - lastExit(b)) })
	from, exit := lastExit(s), lastExit(last)
	return t.Channel.Listed && w.hears(s, w.ingress(s, at), from, at) || w.hears(s, t.relays[0], from, at) || w.hears(s, w.ingress(last, exit-1), from, exit-1)
}

// hears reports whether a relay knows, at the end of a time, that a source counted somewhere during it.
func (w *world) hears(s *plan.Source, relay int, from, to time.Duration) bool {
	knows := make([]bool, len(w.Relays))
	for at := to - (to - from).Truncate(newsStep); from <= at && at <= to; at += newsStep {
		mesh := w.settled.at(at)
		for r := range knows {
			knows[r] = (knows[r] || w.counts(s, "", r).Touch(max(at-newsStep, from), at)) && !w.restarts(r, at-newsStep, at)
		}
		for r := range knows {
			for other, known := range knows {
				knows[r] = knows[r] || known && mesh.joins(r, other)
			}
		}
	}
	return knows[relay]
}

// rests returns the moments that show a track to be resting. Sources that declare no period
// may have nothing to say on one track while they go on with another. Video that has kept time may not.
func (t *trial) rests() (moments []record.Period) {
	if t.allDeclare() || t.track == "video" && t.keptTime() {
		return nil
	}
	muted := func(at time.Duration) bool {
		return slices.ContainsFunc(t.edges(), func(e plan.Edge) bool {
			f := e.Fault // the track resumes at a group's start
			return !inMesh(f) && t.track != "" && f.Fault.Sources.Track == t.track && f.At <= at && at <= f.Undo+t.Channel.Group
		})
	}
	for _, o := range t.exact.peers {
		for _, d := range o.deliveries {
			if o.relays[0] == t.relays[0] && o.Track != t.Track && !o.isCatalog() && muted(d.At) {
				moments = append(moments, record.Period{From: d.At, To: d.At + onTime})
			}
		}
	}
	return moments
}

// keptTime reports whether the viewer had enough groups before any fault to show that the track keeps time.
func (t *trial) keptTime() bool {
	const enough = 5
	return len(t.deliveries) >= enough && upTo(t.exact.struck, t.deliveries[enough-1].At) == 0
}
