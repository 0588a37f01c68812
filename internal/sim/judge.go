package sim

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/sim/simnet"
)

// The terms of the promises. The judge goes by the script and by what sources
// sent, never by what a relay believes.
const (
	resumeWithin = 3 * time.Second  // P2
	countsAfter  = 3 * time.Second  // a path or source counts this long after it heals
	signalWithin = 10 * time.Second // P4
	lateForGood  = 20 * time.Second // P3's exception
	// shadow is how long after a fault a viewer may still be feeling it.
	shadow      = 6 * time.Second
	surveyEvery = 100 * time.Millisecond
)

// judgement is what the judge remembers about one viewer.
type judgement struct {
	servedSince time.Duration // since when some source has counted without a break; never if none does
	counts      []span        // for each source, the last time for which it counted
	onTimeAt    time.Duration // of the last delivery that showed where the live edge is
	left        []*source     // the sources that it has changed from
	faulted     bool          // a fault had struck by its last change
	returns     int           // to one of those
}

type span struct{ from, to time.Duration }

func newJudgement(w *world) judgement {
	return judgement{servedSince: never, onTimeAt: never, counts: slices.Repeat([]span{{never, never}}, len(w.sources))}
}

// strike records the start of a fault.
func (w *world) strike() { w.struck = append(w.struck, w.Elapsed()) }

// since counts the times from t on.
func since(times []time.Duration, t time.Duration) int {
	i, _ := slices.BinarySearch(times, t)
	return len(times) - i
}

// survey works out which sources count for which viewers, and checks the promises
// that the passing of time can break.
func (w *world) survey() {
	now := w.Elapsed()
	w.surveyedAt = now
	for _, r := range w.relays {
		if !r.serves() {
			r.failedAt = now
		}
	}
	for _, l := range w.Links {
		// The model's relays dial only while both run without a break.
		starved := w.relays[l.Hosts[0].Index].starved+w.relays[l.Hosts[1].Index].starved > 0
		if !l.Intact() || starved && !l.Up() || l.Slow() || w.delayed[l] > 0 {
			w.linkFailed[l] = now
		}
	}
	for _, s := range w.sources {
		for t := range s.tracks {
			if !s.healthy(t) {
				s.tracks[t].failedAt = now
			}
			if k := &s.tracks[t]; k.muted+k.omitted > 0 {
				k.mutedAt = now
			}
		}
	}
	healed := func(at time.Duration) bool { return now-at >= countsAfter }
	for _, r := range w.relays {
		dist := w.Shortest(r.Host, func(l *simnet.Link) bool {
			return healed(w.linkFailed[l]) && healed(w.relays[l.Hosts[0].Index].failedAt) && healed(w.relays[l.Hosts[1].Index].failedAt)
		})
		counts := func(s *source, track int) bool {
			return healed(r.failedAt) && dist[s.host.Index].Hops >= 0 && healed(s.tracks[track].failedAt)
		}
		for _, s := range w.sources {
			for _, other := range w.relays {
				if healed(r.failedAt) && dist[other.Index].Hops >= 0 { // it has had time to tell
					s.knownLife[r.Index] = max(s.knownLife[r.Index], s.knownLife[other.Index])
				}
			}
			for t := range s.tracks {
				if counts(s, t) {
					s.tracks[t].countedAt[r.Index], s.knownLife[r.Index] = now, s.life
				}
			}
		}
		for _, v := range r.viewers {
			if r.Node != nil {
				v.survey(func(s *source) bool { return counts(s, v.track) && !s.looksLate(v.track) })
			}
		}
	}
}

func (v *viewer) survey(counts func(*source) bool) {
	now, served := v.Elapsed(), false
	for i, s := range v.sources {
		// A source that numbers its groups differently is no use to this subscription.
		if counts(s) && (v.last == nil || v.track == catalog || s.numberOf(v.last.group) == int(v.last.seq)) {
			if now-v.counts[i].to > surveyEvery {
				v.counts[i].from = now
			}
			v.counts[i].to, served = now, true
		}
	}
	switch {
	case !served:
		v.servedSince = never
	case v.servedSince == never:
		v.servedSince = now
	}
	if served && (v.track != catalog || v.last == nil) {
		v.checkResumed()
	}
	// Sources that declare no period may have nothing to say on one track while they go on with another.
	resting := v.track == catalog && v.last != nil || !v.allDeclare() && v.siblingFlows() && slices.ContainsFunc(v.sources, func(s *source) bool {
		return now-s.tracks[v.track].mutedAt <= v.period // it resumes at a group's start
	})
	if v.condition > port.CutOff || !v.relay.Working() && !v.relay.serves() || resting {
		v.heardAt = now
	} else if now-v.heardAt > signalWithin {
		v.failf("P4 silence", "neither a group nor a signal since %v", v.heardAt)
	}
}

// siblingFlows reports whether the relay has just delivered a group of another media track.
func (v *viewer) siblingFlows() bool {
	return slices.ContainsFunc(v.relay.viewers, func(o *viewer) bool {
		return o != v && o.track != catalog && o.last != nil && v.Elapsed()-o.last.at <= surveyEvery
	})
}

func (v *viewer) checkResumed() {
	from := v.servedSince
	if len(v.struck) > 0 {
		from = max(from, v.struck[len(v.struck)-1])
	}
	if v.last != nil {
		from = max(from, v.endOf(v.last.group))
	}
	if v.Elapsed()-from > resumeWithin {
		v.failf("P2 resume", "no new group since %v, though it could be served since %v", from, v.servedSince)
	}
}

// countedSince reports whether a source has counted from t until now.
func (v *viewer) countedSince(s *source, t time.Duration) bool {
	c := v.counts[s.index]
	return c.from <= t && c.to == v.surveyedAt
}

// anotherCountedSince is countedSince for any source but s.
func (v *viewer) anotherCountedSince(s *source, t time.Duration) bool {
	return slices.ContainsFunc(v.sources, func(o *source) bool { return o != s && v.countedSince(o, t) })
}

// startOf and endOf give a group's first frame at the earliest source, and its last
// at the latest.
func (w *world) startOf(group int) time.Duration { return w.frameTime(group*w.frames) + w.earliest }
func (w *world) endOf(group int) time.Duration   { return w.frameTime((group+1)*w.frames-1) + w.latest }

func (v *viewer) judgeDelivery(d *delivery) {
	defer func() { v.playedAt[int(d.seq)-d.group] = d.at }()
	v.judgeWhole(d)
	v.judgeAge(d)
	if v.last == nil {
		v.judgeCount(d)
		return
	}
	if d.source != v.last.source {
		v.judgeChange(v.last.source, d.source)
	}
	skipped := int(d.seq-v.last.seq) - 1
	if skipped > 0 {
		v.tell("skip")
	}
	// The promise allows one for each failover. The targets allow none, and none is needed.
	if v.servedSince == never || v.servedSince > v.startOf(v.last.group+1) {
		return
	}
	if skipped > 0 {
		v.failf("P2 skip", "%d groups skipped before %d", skipped, d.seq)
	}
	v.result.Lateness = max(v.result.Lateness, d.at-v.endOf(d.group))
}

// judgeCount fails a joiner who is started on a count that the channel's other viewers
// have seen to be astray, while theirs could be had.
func (v *viewer) judgeCount(d *delivery) {
	if at, played := v.playedAt[int(d.seq)-d.group]; played && d.at-at < lateForGood {
		return
	}
	theirs := false
	for _, r := range v.relays {
		for _, o := range r.viewers {
			if o.track != v.track || o.last == nil || d.at-o.last.at > v.period+time.Second || d.at-o.joined < shadow {
				continue
			}
			s := o.last.source
			theirs = theirs || v.frameTime((int(o.last.seq)-int(d.seq))*v.frames).Abs() > 2*time.Minute && s.numberOf(o.last.group) == int(o.last.seq) &&
				v.countedSince(s, v.joined+surveyEvery) && d.source.tracks[v.track].countedAt[r.Index] == v.surveyedAt
		}
	}
	if theirs {
		v.failf("P2 stray", "it starts on group %d from %s, which is not the channel's count", d.seq, d.source.name)
	}
}

// judgeChange allows one return to an earlier source for each fault and each undoing.
func (v *viewer) judgeChange(from, to *source) {
	if len(v.struck) == 0 && v.joined > shadow && v.allDeclare() {
		v.failf("needless switch", "from %s to %s, with no fault", from.name, to.name)
	}
	if len(v.struck) > 0 && !v.faulted {
		v.faulted, v.left = true, nil // it may have joined on a standby, which a fault brings back
	}
	if v.left = append(v.left, from); slices.Contains(v.left, to) {
		v.returns++
	}
	if v.returns > len(v.struck)+len(v.undone) {
		v.failf("P5 oscillation", "%d changes of source for %d faults", len(v.left), len(v.struck))
	}
}

// judgeWhole accepts a short group only if its source finished it so, and nobody
// had a longer one, or a second fault hid that, or the ingress had not seen what is usual.
func (v *viewer) judgeWhole(d *delivery) {
	if (d.final.frame+1)%v.frames == 0 {
		return
	}
	pulledFor, finished := v.shortened[d.final]
	if !finished {
		v.failf("P1 partial", "group %d from %s has %d frames", d.seq, d.source.name, d.final.frame%v.frames+1)
	}
	if pulledFor < 3*v.period || v.budget < v.period+2*time.Second {
		return
	}
	began := v.startOf(d.group)
	v.After(v.endOf(d.group)+surveyEvery-d.at, func() {
		if v.anotherCountedSince(d.source, began) {
			v.failf("P1 truncated", "group %d from %s was short, and another source has it whole", d.seq, d.source.name)
		}
	})
}

// judgeAge holds a relay to the budget whenever anything could tell it the live
// edge: a source that counts, or a group on time within lateForGood, here or at the ingress.
func (v *viewer) judgeAge(d *delivery) {
	// A frame is sent at the end of the time that it covers.
	age, calm := d.at-v.frameTime(d.group*v.frames-1)-v.leadingSkew(d), len(v.struck) == 0
	known := calm || v.anotherCountedSince(d.source, d.at-time.Second) && !v.anyRenumbered() ||
		d.at-v.onTimeAt < lateForGood-2*v.period || v.datable[d.final]
	if known && age > v.budget {
		v.failf("P3 stale", "group %d from %s is %v old", d.seq, d.source.name, age)
	}
	if d.at-v.endOf(d.group) < 100*time.Millisecond && v.datable[d.final] && !v.anyRenumbered() {
		v.onTimeAt = d.at
	}
}

// leadingSkew is the skew of the source that sets the live edge for a group. One that
// has stopped goes on setting it for lateForGood, and for as long as it can be remembered.
func (v *viewer) leadingSkew(d *delivery) time.Duration {
	skew, dist := max(v.latest, d.source.shownSkew()), v.Shortest(v.relay.Host, (*simnet.Link).Working)
	for _, s := range v.sources {
		counted := s.tracks[v.track].countedAt
		lately := d.at-max(counted[v.relay.Index], counted[d.source.host.Index]) < lateForGood || v.remembers(s, counted[v.relay.Index])
		calm := len(v.struck) == 0 && dist[s.host.Index].Hops >= 0
		if s == d.source && s.healthy(v.track) || (lately || calm) && s.numberOf(d.group) == int(d.seq) {
			skew = min(skew, s.shownSkew())
		}
	}
	return skew
}

// remembers reports whether the viewer's relay can know that a source, which last counted there at the given time, was earlier.
// It can't if it has restarted, or if the source came back later than it was before anybody watched there.
func (v *viewer) remembers(s *source, counted time.Duration) bool {
	return counted > v.relay.bootedAt && (counted > v.joined || counted > s.connectedAt)
}

func (w *world) anyRenumbered() bool {
	return slices.ContainsFunc(w.sources, func(s *source) bool { return s.renumbered })
}

// judgeCut allows a group to be cut only in the shadow of a fault. A failback
// comes later, and must wait for a boundary.
func (v *viewer) judgeCut() {
	from := v.Elapsed() - shadow
	if v.track != catalog && v.lasting == 0 && since(v.struck, from)+since(v.undone, from) == 0 && v.joined < from {
		v.failf("P5 mid-group", "group %d is cut, with no fault to cause it", v.openSeq)
	}
}

func (v *viewer) judgeSignal(c port.Condition) {
	switch c {
	case port.Ended:
		for _, s := range v.sources {
			// Relays keep nothing on disk, so one that lived to see it must have been in reach.
			if max(s.knownLife[v.relay.Index], s.lifeAtExit) > s.exitedLife {
				v.failf("P4 ended", "%s has not finished", s.name)
			}
		}
	case port.TooLong:
		if v.budget > v.period+time.Second {
			v.failf("P4 too long", "groups last %v and the budget is %v", v.period, v.budget)
		}
	case port.Renumbered:
		if !v.anyRenumbered() {
			v.failf("P1 renumbered", "no source has changed its numbers")
		}
		fallthrough
	default:
		v.judgeRefusal(conditionNames[c])
	}
}

// judgeRefusal fails a relay that gives up on a channel that it could serve.
func (v *viewer) judgeRefusal(how string) {
	if v.servedSince != never {
		v.failf("P4 unavailable", "%s, though it could be served since %v", how, v.servedSince)
	}
}
