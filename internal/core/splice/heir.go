package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// maxPast is how many of a source's births are kept. It covers countLasts with the shortest groups that have an heir.
const maxPast = int(countLasts / longGroup)

const youngGroups = 7

// heir is an undeclared source that was in step with one that has fallen silent. The silent one's last period would
// misdate groups that have got longer since. The heir shows when they begin, but for the lead that the other had.
type heir struct {
	of   *clock
	lead time.Duration

	step      time.Duration // between frames, while the two were in step
	weighed   bool          // a group of the heir's has been delivered
	stretched time.Duration // how much longer those have lasted than their frames account for
}

// remember keeps k's latest birth, as it is about to move on to a later group.
func (k *clock) remember() {
	if len(k.past) == maxPast {
		k.past = slices.Delete(k.past, 0, 1)
	}
	k.past = append(k.past, k.mark)
}

// bornAt returns when a group began by k's own dates, if k has reached it and remembers it.
func (k *clock) bornAt(seq media.Seq) (time.Time, bool) {
	if seq == k.seq {
		return k.born, true
	}
	i := slices.IndexFunc(k.past, func(m mark) bool { return m.seq == seq })
	if i < 0 {
		return time.Time{}, false
	}
	return k.past[i].born, true
}

// inherit has k, which is moving on to a later group, become the heir of those that are left behind in step with it.
func (e *liveEdge) inherit(k *clock) {
	// An ingress needs some groups to learn what a late one looks like.
	young := !k.sighted && e.stride.Groups(k.first.seq, k.seq) < youngGroups
	if k.declared || k.misaligned || young || e.period < longGroup {
		return
	}
	k.remember()
	for _, left := range e.clocks {
		if left == k || left.declared || left.seq > k.seq || left.heir.of != nil || left.seq < k.seq && !e.keptBy(left) {
			continue
		}
		if lead := k.born.Sub(e.projectBy(left.mark, k.seq, left.period)); lead.Abs() <= inStep {
			left.heir = heir{of: k, lead: lead, step: e.step}
		}
	}
}

// weigh takes a group that k has supplied, with the time from its first frame to its last. A longer group with no
// more frames is either a lower frame rate or a source that has slowed, and freshness wins.
func (e *liveEdge) weigh(k *clock, frames int, played time.Duration) {
	if e.step = 0; frames < 2 {
		return
	}
	e.step = played / time.Duration(frames-1)
	for _, left := range e.clocks {
		if h := &left.heir; h.of == k {
			if !h.weighed && played+e.step <= left.period+left.period/20 {
				h.step = e.step // the two may differ in frame rate
			}
			h.weighed, h.stretched = true, max(h.stretched+(e.step-h.step)*time.Duration(frames), 0)
		}
	}
}

// byHeir returns when a group after k's last began, going by its heir.
func (e *liveEdge) byHeir(k *clock, seq media.Seq) (time.Time, bool) {
	h := k.heir.of
	if h == nil || h.misaligned || seq <= k.seq {
		return time.Time{}, false
	}
	if e.single {
		return time.Time{}, false // no count of frames shows its ingress whether a group is longer, or late
	}
	if k.heir.stretched > 2*lateAllowance {
		return e.projectBy(k.mark, seq, k.period), k.steady // the track's period may be the slow one by now
	}
	if h.progress.Sub(h.fellBehind) < countLasts {
		return time.Time{}, false // it may be called live again, and its dates would then be no measure of the other's
	}
	born, known := h.bornAt(seq)
	if seq > h.seq {
		born, known = e.project(h.mark, seq), e.steady
	}
	return born.Add(-k.heir.lead), known
}
