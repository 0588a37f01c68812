package wire

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Overran returns how much longer than their numbers say the groups from a recent one up to Head lasted, if both state their times.
// A group is long or short where its encoder's keyframes move, and the next is then neither late nor early.
func (r *Report) Overran(seq media.Seq, began FeedTime) time.Duration {
	const recent = 3 // a short group may end after the next has begun, and then has no report of its own
	if r.Head <= seq || r.Head > seq+recent || !r.Feed.Stated || !began.Stated {
		return 0
	}
	span := time.Duration(r.Head-seq) * r.Period
	if by := r.Feed.At + r.Feed.Shift - began.At - began.Shift - span; by.Abs() < span {
		return by
	}
	return 0
}
