package cursor

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// A busy relay sends a group in one write if it fits in one batch. That is too late for a narrow line, where a move
// then has no time to fetch the group again. So such a viewer alone is sent batches, and the others cost no more.

const (
	// narrowAfter is how many whole groups running must be slow. A lost packet can delay one on any line.
	narrowAfter = 2
	// ownBatchShare of a group goes in each of those batches, which makes three writes.
	ownBatchShare = 0.4
)

// narrowness counts the groups that were slow, up to narrowAfter.
type narrowness int8

// wide is that of a line which has brought one quickly.
const wide narrowness = -1

// lacksBatches reports whether the viewer would take batches, and the track may have none though its groups are not small.
func (c *Cursor) lacksBatches(v *fanout.View) bool {
	size := groupSize(v)
	return size > fanout.SmallGroup && size <= fanout.MaxBatch && v.Period >= 4*leastHeadStart && c.takesBatches()
}

// timesNarrowness reports whether the Parcel, which is whole, is confirmed to find that out.
// A first group says little, since its connection is still starting slowly.
func (t *Turn) timesNarrowness() bool {
	return t.narrowness != wide && t.narrowness < narrowAfter && t.Parcel.timed && t.joined && t.first != t.Parcel.Seq &&
		t.lacksBatches(&t.View) && !t.RelayToBlame(t.host)
}

// noteNarrowness follows a group that has been finished.
func (t *Turn) noteNarrowness() {
	switch {
	case !t.Parcel.then.confirms() || !t.timesNarrowness():
	case t.took-cmp.Or(t.host.MinRTT(), t.Line.RTT) < leastHeadStart:
		t.narrowness = wide
	default:
		if t.narrowness++; t.narrowness == narrowAfter {
			t.SentAhead = true // or its groups would come so much sooner that a second copy would freeze it
		}
	}
}

// hasOwnBatches also holds for a line so long that the budget has no time for TCP's slow start once a group is whole.
func (c *Cursor) hasOwnBatches(v *fanout.View) bool {
	long := c.Terms.MaxLatency-v.Period < 3*c.Line.RTT
	return (c.narrowness == narrowAfter || long) && len(v.Open.Batches) == 0 && c.lacksBatches(v)
}

// unsent returns the open group's frames that the viewer lacks.
func (t *Turn) unsent() []media.Frame {
	if o := &t.View.Open; t.writing && t.attempt == o.Attempt {
		return o.Frames[t.sent:]
	}
	return t.View.Open.Frames
}

// cutOwnBatch adds a batch to the Turn's View if enough has gathered, and asks for a turn when the next should have.
func (t *Turn) cutOwnBatch() {
	v := &t.View
	if !t.hasOwnBatches(v) || t.now.Sub(v.Due) > v.Period {
		return
	}
	size := 0
	for _, f := range t.unsent() {
		size += len(f)
	}
	lacks := ownBatchShare - float64(size)/float64(groupSize(v))
	if lacks < ownBatchShare/4 {
		t.ownBatch[0], lacks = fanout.Batch{End: len(v.Open.Frames), Size: size}, ownBatchShare
		v.Open.Batches = t.ownBatch[:]
	}
	t.wake(t.now.Add(time.Duration(lacks * float64(v.Period))))
}
