package dating

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// learnStride takes the track's stride from a source that has had a chance to show one. The active source goes first.
func (e *Edge) learnStride() {
	shown := func(c *Feed) bool {
		return c.Live() && c.Clock != nil && (c.Report.Stride > 0 || c.Clock.Seq > c.Clock.First.Seq)
	}
	from := e.active
	for _, c := range e.Feeds {
		if !shown(from) && c.Aligned() {
			from = c
		}
	}
	if shown(from) {
		e.Stride = from.Report.Stride
	}
	for _, k := range e.clocks {
		k.Stride = e.Stride
	}
	e.expectNext()
}

// restoreStride mends a timing that came by way of a relay that passes on no stride. Its period is then the time
// of one number, which is too short for a group's. All of a track's clocks must go by one stride.
func (e *Edge) restoreStride(t *media.Timing) {
	if t.Stride > 0 || t.Period == 0 || t.Period >= media.LeastFrame {
		return
	}
	t.Stride = e.Stride
	for _, c := range e.Feeds {
		t.Stride = max(t.Stride, c.Hold.Report().Stride)
	}
	t.Period *= time.Duration(t.Stride.Step())
}

// expectNext works out the number of the group after the last. Steps may differ a little, so a source's word for it beats the stride.
func (e *Edge) expectNext() {
	o, stride := e.position, e.Stride
	if !o.Started {
		return
	}
	if o.Next = stride.Next(o.Last.Seq); stride == 0 {
		return
	}
	seen := false
	see := func(seq media.Seq) {
		if stride.Follows(o.Last.Seq, seq) && (!seen || seq < o.Next) {
			o.Next, seen = seq, true
		}
	}
	for _, c := range e.Feeds {
		if c.Aligned() {
			see(c.Report.Head)
			for _, g := range c.Hold.Since(o.Floor()) {
				see(g.Seq)
			}
		}
	}
}

// Floor returns the number below which all are settled for good.
func (o *Position) Floor() media.Seq {
	if o.Started {
		return min(o.Next, o.Last.Seq+1)
	}
	return o.Next
}
