package dating

import (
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
