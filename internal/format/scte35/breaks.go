package scte35

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"time"
)

// MaxRestated is how many cues a group restates at most.
const MaxRestated = 32

// Placed is a cue with the time of its splice on the pictures' timeline.
type Placed struct {
	Cue
	At      time.Duration
	Section []byte
	// Date is for a playlist, which sets it when it first lists the cue, since a tag may never change.
	Date time.Time

	identity Identity
}

// Breaks is a channel's recent cues, in order of time. What it says depends on which it has, and not on the order in which they came.
type Breaks []*Placed

// Add takes a cue unless it has come before, and then keeps no more than most. Those that are over first go first.
func (b *Breaks) Add(at time.Duration, c Cue, section []byte, most int) {
	identity, readable := Identify(section)
	if !readable {
		identity.says = string(section)
	}
	if slices.ContainsFunc(b.around(at, RepeatWindow), func(o *Placed) bool {
		return o.identity.Same(identity, o.At-at) && (OneSplice(o.At-at) || slices.Equal(o.Events, c.Events))
	}) {
		return
	}
	p := &Placed{Cue: c, At: at, Section: slices.Clone(section), identity: identity}
	i, _ := slices.BinarySearchFunc(*b, p, func(x, y *Placed) int {
		return cmp.Or(cmp.Compare(x.At, y.At), cmp.Compare(x.identity.says, y.identity.says), -1)
	})
	*b = slices.Insert(*b, i, p)
	if len(*b) > most {
		ends := b.ends()
		b.Forget(ends[slices.MinFunc(*b, func(x, y *Placed) int { return cmp.Compare(ends[x], ends[y]) })])
	}
}

// around returns the cues within d of some time. A recording's playlist has thousands, so no cue is compared with all others.
func (b Breaks) around(at, d time.Duration) Breaks {
	b = b[sort.Search(len(b), func(i int) bool { return b[i].At >= at-d }):]
	return b[:sort.Search(len(b), func(i int) bool { return b[i].At > at+d })]
}

// Forget drops the cues that mean nothing after some time.
func (b *Breaks) Forget(upTo time.Duration) {
	ends := b.ends()
	*b = slices.DeleteFunc(*b, func(p *Placed) bool { return ends[p] <= upTo })
}

// ends returns until when each cue matters.
func (b Breaks) ends() map[*Placed]time.Duration {
	ends := map[*Placed]time.Duration{}
	for _, p := range b {
		ends[p] = p.At
	}
	marks := b.Marks()
	for _, m := range marks {
		ends[m.Cue] = max(ends[m.Cue], m.Until)
	}
	// A source that missed a cancellation restates the break for as long as that would have lasted.
	for _, p := range b {
		for _, e := range p.Events {
			if by := b.cancellation(p, e); by != nil {
				ends[p] = max(ends[p], p.At+e.longest())
				ends[by] = max(ends[by], ends[p])
			}
		}
	}
	// A start may share its section with a longer break. Without its end it would seem to be on again.
	for _, m := range marks {
		if m.closer != nil {
			ends[m.closer] = max(ends[m.closer], ends[m.Cue])
		}
	}
	return ends
}

// longest returns how long after its splice an event is taken to be over, if nothing ends it.
func (e Event) longest() time.Duration {
	const overrun, unplanned = 10 * time.Second, 15 * time.Minute
	switch {
	case e.Kind != Out:
		return 0
	case e.Duration == 0:
		return unplanned
	}
	return e.Duration + overrun
}

// cancellation returns the cue that calls off one of p's events, or nil. It is too late for those of an immediate cue.
func (b Breaks) cancellation(p *Placed, e Event) *Placed {
	for _, o := range b.around(p.At, sameSplice) {
		if p.Timed && o != p && o.Cancels(e) {
			return o
		}
	}
	return nil
}

// Mark is the start or the end of one break, or else a cue that has neither. The Event of that is of kind Other.
type Mark struct {
	Event
	Cue   *Placed
	Start *Mark         // of the break that it ends, if that is known
	Until time.Duration // when the break that it starts is over, or else its own time

	closer *Placed // that ended the break which it starts
}

// Name is the same for the start and the end of a break, and for no other marks.
func (m *Mark) Name() string {
	m = cmp.Or(m.Start, m)
	name := fmt.Sprintf("scte35-%d-%d", m.ID.Number, m.Cue.At.Milliseconds())
	switch {
	case m.Kind == Other:
		return fmt.Sprintf("%s-%08x", name, crc32.ChecksumIEEE([]byte(m.Cue.identity.says)))
	case m.ID.Segmentation:
		return fmt.Sprintf("%s-%02x", name, m.Type)
	case m.Kind == In:
		return name + "-in"
	}
	return name
}

// Marks returns what the cues do, in order of time. It leaves out what has been cancelled.
func (b Breaks) Marks() (marks []*Mark) {
	for _, p := range b {
		marks = b.appendMarks(marks, p)
	}
	// At one instant, ends come before starts.
	slices.SortStableFunc(marks, func(x, y *Mark) int { return cmp.Or(cmp.Compare(x.Cue.At, y.Cue.At), cmp.Compare(y.Kind, x.Kind)) })
	var open []*Mark
	for _, m := range marks {
		open = m.follow(slices.DeleteFunc(open, func(o *Mark) bool { return o.Until < m.Cue.At }))
	}
	return marks
}

func (b Breaks) appendMarks(marks []*Mark, p *Placed) []*Mark {
	const most = 16 // which is more than an end and a start of every type
	before, stands := len(marks), len(p.Events) == 0
	recent := sort.Search(before, func(i int) bool { return p.At-marks[i].Cue.At <= sameSplice })
	plain := Event{Kind: Other}
	for _, e := range p.Events {
		if len(marks)-before == most || b.cancellation(p, e) != nil {
			continue
		}
		if !stands {
			stands, plain.ID = true, e.ID
		}
		if e.Kind != Other && !slices.ContainsFunc(marks[recent:], func(o *Mark) bool { return o.Restates(e) }) {
			marks = append(marks, &Mark{Event: e, Cue: p, Until: p.At + e.longest()})
		}
	}
	if stands && len(marks) == before {
		if len(p.Events) == 1 {
			plain.Duration = p.Events[0].Duration
		}
		marks = append(marks, &Mark{Event: plain, Cue: p, Until: p.At})
	}
	return marks
}

// follow takes the starts of the breaks that are on before m, and returns those that are on after it.
func (m *Mark) follow(open []*Mark) []*Mark {
	if m.Kind == Other {
		return open
	}
	own := slices.IndexFunc(open, func(o *Mark) bool { return o.SameBreak(m.Event) })
	// A splice_insert's return to the network may have an id of its own, and also ends those that left it earlier.
	returns := m.Kind == In && !m.ID.Segmentation
	for i, o := range slices.Backward(open) {
		inserted := returns && !o.ID.Segmentation
		if own < 0 && inserted {
			own = i
		}
		if i == own && m.Kind == In {
			m.Start = o
		}
		if i == own || i < own && inserted {
			o.Until, o.closer, open = m.Cue.At, m.Cue, slices.Delete(open, i, i+1)
		}
	}
	if m.Kind == Out {
		open = append(open, m)
	}
	return open
}
