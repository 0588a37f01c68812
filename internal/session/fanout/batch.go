package fanout

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Delivery is when a subscription is sent a group's bytes.
type Delivery uint8

const (
	// Whole sends nothing until the group is whole. Only that keeps a stock client from
	// showing part of a group that is then cut.
	Whole Delivery = iota
	// Ahead sends the group in batches while it is being made. It is for clients that keep a group to themselves until it ends.
	Ahead
	// Early sends frames as they come, and ends the group as soon as it can.
	Early
)

const (
	// MaxBatch is the most that a batch should hold, in bytes: what one system call sends.
	MaxBatch = 124 << 10
	// SmallGroup is a size in bytes that holds up no line for long.
	SmallGroup = 16 << 10
)

// Batch is a run of an open group's frames that is sent ahead in one write. All viewers
// of a track get the same batches.
type Batch struct {
	End  int // the index after its last frame
	Size int
}

// add appends a frame, and closes a batch if another frame like it would not fit in limit bytes.
func (o *Opening) add(f media.Frame, limit int) (closed bool) {
	o.Frames, o.grewAt = append(o.Frames, f), time.Now()
	// A key frame says nothing of the next frame's size.
	if o.unbatched += len(f); o.unbatched+min(len(f), limit/4) <= limit {
		return false
	}
	o.Batches, o.unbatched = append(o.Batches, Batch{len(o.Frames), o.unbatched}), 0
	return true
}

// NextBatch returns the first batch after so many frames, or nil.
func (o *Opening) NextBatch(sent int) *Batch {
	i, _ := slices.BinarySearchFunc(o.Batches, sent+1, func(b Batch, end int) int { return b.End - end })
	if i == len(o.Batches) {
		return nil
	}
	return &o.Batches[i]
}
