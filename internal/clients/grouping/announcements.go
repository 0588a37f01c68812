package grouping

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/scte35"
)

// While a cue waits for its picture, the feed may repeat it, move it or cancel it.
//
// A cancellation is always published, since a partner may have missed it. It waits in the place of
// the cue that it calls off, so that its time says which is meant. See journal/breaks.md.

// overruledLead is how long before its splice a cancellation is published once the event has been announced again. That is
// more than a pair's skew, and so little that edges take the copy of a partner that missed the announcement for a repeat.
const overruledLead = 2 * time.Second

func (q *cues) add(c cue) {
	q.unsaved = true
	for i := range q.waiting {
		if o := &q.waiting[i]; o.OnlyCancels() && slices.ContainsFunc(c.Events, o.Cancels) && scte35.OneSplice(ticksApart(c.at, o.at)) {
			o.at -= toTicks(overruledLead)
		}
	}
	if times := q.callOff(c); c.floats() && (times > 0 || slices.ContainsFunc(q.waiting, c.sameEvent)) {
		return
	}
	q.waiting = slices.DeleteFunc(slices.Clone(q.waiting), func(o cue) bool { return q.moves(c, o) })
	q.wait(c)
}

// floats reports whether the cue is a cancellation that can be given any time.
func (c cue) floats() bool { return c.OnlyCancels() && !c.Timed }

// callOff carries out a cue's cancellations, and returns for how many splices it has left one waiting.
func (q *cues) callOff(c cue) (times int) {
	// A cue goes out a little before its splice, and can be cancelled until then.
	pending := slices.DeleteFunc(slices.Clone(q.past), func(o cue) bool { return o.at-q.offset <= q.now })
	pending = append(shifted(pending, -q.offset), q.waiting...)
	q.waiting = slices.DeleteFunc(q.waiting, func(o cue) bool { return c.Voids(o.Cue, 0) })
	for _, o := range pending {
		ownTimeServes := !c.floats() && scte35.OneSplice(ticksApart(c.at, o.at))
		if !slices.ContainsFunc(o.Events, c.Cancels) || ownTimeServes || times > 0 && o.Kind == scte35.In {
			continue
		}
		no := c
		if no.at, no.stepped = o.at, o.stepped; !c.floats() {
			no.Cue, no.section = c.Cancellations()
		}
		if times++; times == 1 {
			q.waiting = slices.DeleteFunc(q.waiting, func(w cue) bool { return no.sameEvent(w) && ticksApart(no.at, w.at) < scte35.RepeatWindow })
		}
		q.wait(no)
	}
	return times
}

func (q *cues) wait(c cue) {
	if len(q.waiting) == maxCues {
		q.log.Warn("leaving out a cue, since too many wait for their pictures", "most", maxCues)
		return
	}
	q.waiting = append(q.waiting, c)
	q.sort()
}

func (q *cues) sort() {
	slices.SortStableFunc(q.waiting, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
}

// sameEvent reports whether one cue restates the other, whatever their times.
func (c cue) sameEvent(o cue) bool {
	return bytes.Equal(c.section, o.section) || c.Kind != scte35.Other && c.Timed && o.Timed && slices.EqualFunc(c.Events, o.Events, scte35.Event.Restates)
}

// moves reports whether c is a waiting cue again, at its time or moved a little. Some encoders give every break
// the same ID, so it is another if the earlier one's break is over by the later one.
func (q *cues) moves(c, waiting cue) bool {
	apart := ticksApart(c.at, waiting.at)
	if !c.Timed || !c.sameEvent(waiting) || apart >= scte35.RepeatWindow {
		return false
	}
	first, second := waiting, c
	if c.at < waiting.at {
		first, second = c, waiting
	}
	return !slices.ContainsFunc(first.Events, func(e scte35.Event) bool {
		return e.Kind == scte35.Out && e.Duration > 0 && (e.Duration <= apart || apart > 0 && scte35.OneSplice(e.Duration-apart)) || q.turns(e, first.at, second.at)
	})
}

// turns reports whether a cue waits between two times that ends the break which e starts, or starts the one which e ends.
func (q *cues) turns(e scte35.Event, from, to int64) bool {
	if e.Kind == scte35.Out { // at one instant, ends come before starts
		from, to = from+1, to+1
	}
	return slices.ContainsFunc(q.waiting, func(w cue) bool {
		return from <= w.at && w.at < to && slices.ContainsFunc(w.Events, func(o scte35.Event) bool { return o.SameBreak(e) && o.Kind != e.Kind })
	})
}
