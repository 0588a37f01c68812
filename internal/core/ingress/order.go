package ingress

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// order tells a group that was merely overtaken from one that is sent again,
// and both from a source that has started counting afresh.
type order struct {
	recent []media.Seq // begun lately, the latest last
	head   media.Seq

	// The run of low numbers that the source is in, if any.
	low      media.Seq
	lowSince time.Time
}

const (
	recentGroups = 256
	// restartAfter: overtaken groups come in a burst. Low numbers that go on
	// rising for this long, with nothing new between them, are a restart.
	restartAfter = 500 * time.Millisecond
)

type verdict int

const (
	inOrder verdict = iota
	repeated
	restarted
)

// admit takes a group. If the numbers may leap, one that is far below the highest may still be the one before it.
func (o *order) admit(now time.Time, seq media.Seq, period time.Duration, leaps bool) verdict {
	switch {
	case len(o.recent) == 0 || seq > o.head:
		o.head, o.lowSince = seq, time.Time{}
	case o.lowSince.IsZero() || seq != o.low+1:
		o.low, o.lowSince = seq, now
	case now.Sub(o.lowSince) >= max(restartAfter, period/2):
		*o = order{recent: []media.Seq{seq}, head: seq}
		return restarted
	default:
		o.low = seq
	}
	forgotten := o.head-seq >= recentGroups && (!leaps || len(o.recent) == recentGroups && seq < slices.Min(o.recent))
	if forgotten || slices.Contains(o.recent, seq) {
		return repeated
	}
	if len(o.recent) == recentGroups {
		o.recent = slices.Delete(o.recent, 0, 1)
	}
	o.recent = append(o.recent, seq)
	return inOrder
}
