package splice

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// learnStride takes the track's stride from a source that has had a chance to show one. The active source goes first.
func (s *Splicer) learnStride() {
	e := &s.edge
	shown := func(c *candidate) bool {
		return c.live() && c.clock != nil && (c.report.Stride > 0 || c.clock.seq > c.clock.first.seq)
	}
	from := s.active
	for _, c := range s.candidates {
		if !shown(from) && c.aligned() {
			from = c
		}
	}
	if shown(from) {
		e.stride = from.report.Stride
	}
	for _, k := range e.clocks {
		k.stride = e.stride
	}
	s.expectNext()
}

// restoreStride mends a timing that came by way of a relay that passes on no stride. Its period is then the time
// of one number, which is too short for a group's. All of a track's clocks must go by one stride.
func (s *Splicer) restoreStride(t *media.Timing) {
	if t.Stride > 0 || t.Period == 0 || t.Period >= media.LeastFrame {
		return
	}
	t.Stride = s.edge.stride
	for _, c := range s.candidates {
		t.Stride = max(t.Stride, c.hold.Report().Stride)
	}
	t.Period *= time.Duration(t.Stride.Step())
}

// expectNext works out the number of the group after the last. Steps may differ a little, so a source's word for it beats the stride.
func (s *Splicer) expectNext() {
	o, stride := &s.output, s.edge.stride
	if !o.started {
		return
	}
	if o.next = stride.Next(o.last.seq); stride == 0 {
		return
	}
	seen := false
	see := func(seq media.Seq) {
		if stride.Follows(o.last.seq, seq) && (!seen || seq < o.next) {
			o.next, seen = seq, true
		}
	}
	for _, c := range s.candidates {
		if c.aligned() {
			see(c.report.Head)
			for _, g := range c.hold.Since(o.floor()) {
				see(g.Seq)
			}
		}
	}
}

// floor returns the number below which all are settled for good.
func (o *output) floor() media.Seq {
	if o.started {
		return min(o.next, o.last.seq+1)
	}
	return o.next
}
