package splice

import "github.com/hitless/hitless/internal/format/media"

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
