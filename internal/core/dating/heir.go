package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// maxPast is how many of a source's births are kept. It covers CountLasts with the shortest groups that have an heir.
const maxPast = int(CountLasts / LongGroup)

const youngGroups = 7

// heir is an undeclared source that was in step with one that has fallen silent. The silent one's last period would
// misdate groups that have got longer since. The heir shows when they begin, but for the lead that the other had.
type heir struct {
	of   *Clock
	lead time.Duration

	step      time.Duration // between frames, while the two were in step
	weighed   bool          // a group of the heir's has been delivered
	stretched time.Duration // how much longer those have lasted than their frames account for
}

// remember keeps k's latest birth, as it is about to move on to a later group.
func (k *Clock) remember() {
	if len(k.past) == maxPast {
		k.past = slices.Delete(k.past, 0, 1)
	}
	k.past = append(k.past, k.Mark)
}

// bornAt returns when a group began by k's own dates, if k has reached it and remembers it.
func (k *Clock) bornAt(seq media.Seq) (time.Time, bool) {
	if seq == k.Seq {
		return k.Born, true
	}
	i := slices.IndexFunc(k.past, func(m Mark) bool { return m.Seq == seq })
	if i < 0 {
		return time.Time{}, false
	}
	return k.past[i].Born, true
}

// inherit has k, which is moving on to a later group, become the heir of those that are left behind in step with it.
func (e *Edge) inherit(k *Clock) {
	// An ingress needs some groups to learn what a late one looks like.
	young := !k.sighted && e.Stride.Groups(k.First.Seq, k.Seq) < youngGroups
	if k.Declared || k.misaligned || young || e.Period < LongGroup {
		return
	}
	k.remember()
	for _, left := range e.clocks {
		if left == k || left.Declared || left.Seq > k.Seq || left.heir.of != nil || left.Seq < k.Seq && !e.keptBy(left) {
			continue
		}
		if lead := k.Born.Sub(e.projectBy(left.Mark, k.Seq, left.Period)); lead.Abs() <= InStep {
			left.heir = heir{of: k, lead: lead, step: e.step}
		}
	}
}

// weigh takes a group that k has supplied, with the time from its first frame to its last. A longer group with no
// more frames is either a lower frame rate or a source that has slowed, and freshness wins.
func (e *Edge) weigh(k *Clock, frames int, played time.Duration) {
	if e.step = 0; frames < 2 {
		return
	}
	e.step = played / time.Duration(frames-1)
	for _, left := range e.clocks {
		if h := &left.heir; h.of == k {
			if !h.weighed && played+e.step <= left.Period+left.Period/20 {
				h.step = e.step // the two may differ in frame rate
			}
			h.weighed, h.stretched = true, max(h.stretched+(e.step-h.step)*time.Duration(frames), 0)
		}
	}
}

// byHeir returns when a group after k's last began, going by its heir.
func (e *Edge) byHeir(k *Clock, seq media.Seq) (time.Time, bool) {
	h := k.heir.of
	if h == nil || h.misaligned || seq <= k.Seq {
		return time.Time{}, false
	}
	if e.single && !h.vouched {
		return time.Time{}, false // no count of frames shows its ingress whether a group is longer, or late
	}
	if k.heir.stretched > 2*LateAllowance && !h.vouched {
		return e.projectBy(k.Mark, seq, k.Period), k.Steady // the track's period may be the slow one by now
	}
	if h.progress.Sub(h.fellBehind) < CountLasts {
		return time.Time{}, false // it may be called live again, and its dates would then be no measure of the other's
	}
	born, known := h.bornAt(seq)
	if seq > h.Seq {
		born, known = e.Project(h.Mark, seq), e.Steady
	}
	return born.Add(-k.heir.lead), known
}
