package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// A viewer who states its buffer shows frames as they come, and sees a still if one waits for long.

const (
	// MostGathering is the longest that early frames are gathered into one write.
	MostGathering = 200 * time.Millisecond
	// GatheringGrain rounds that time, so that viewers with like buffers are woken together.
	GatheringGrain = 25 * time.Millisecond
)

// Gathering returns the longest that the viewer's early frames may gather. That
// is a quarter of its buffer, since the rest is for the line and the sources' skew.
func (c *Contract) Gathering() time.Duration {
	if c.Buffer == 0 {
		return MostGathering
	}
	return min(c.Buffer/4, MostGathering).Truncate(GatheringGrain)
}

// joinOpen starts such a joiner at the open group, since it would show none of the last whole one.
// Events are left out: the last caption may still be on the screen.
func (t *Turn) joinOpen() {
	v, o := &t.View, &t.View.Open
	if t.Buffer > 0 && !t.placed && (v.Steady || groupSize(v) > fanout.SmallGroup) && len(o.Frames) > 0 && t.wants(o.Seq) {
		t.StartAt(o.Seq)
	}
}

// keepsUp reports whether such a viewer is owed only the newest frames, and no second copy or backlog.
func (c *Cursor) keepsUp(v *fanout.View, now time.Time) bool {
	const newest = MostGathering + 100*time.Millisecond
	o, latest, rest := &v.Open, v.Latest(), v.From(c.next)
	if latest == nil {
		return true
	}
	frameTime := v.Period / time.Duration(max(len(latest.Frames), 1))
	owed := len(o.Frames) - c.sent
	switch {
	case c.writing && c.attempt == o.LastWhole && len(rest) == 1:
		owed += len(latest.Frames)
	case len(rest) > 0, c.writing && c.attempt != o.Attempt:
		return false
	case !o.CutAt.IsZero() && now.Sub(o.Born)-time.Duration(c.sent)*frameTime > newest+media.MaxSkew:
		return false // a second copy may come a few frames at a time
	}
	return time.Duration(owed-1)*frameTime <= newest
}
