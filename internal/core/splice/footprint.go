package splice

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for Heard.
func (c *candidate) AddFootprint(l *footprint.List) {
	s := c.splicer
	l.Add(&c.splicer, &c.heard, &c.frames, &c.jitter, &s.isState, &s.sink, &s.output.open, &s.output.sent)
	l.AddOwned(s.sink)
}

// AddFootprint implements footprint.Owner, for Step.
func (s *Splicer) AddFootprint(l *footprint.List) {
	l.Add(s, s.channel, s.candidates, s.edge, s.edge.Feeds, s.events, s.end)
	for _, c := range s.candidates {
		l.Add(c, c.Feed, c.Clock)
		l.AddOwned(c.Hold)
	}
}

// FetchLatest brings into the cache what Step touches, and is too new for a footprint.
func (s *Splicer) FetchLatest() {
	for _, c := range s.candidates {
		c.Hold.FetchLatest()
	}
}
