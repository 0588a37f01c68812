package notice

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a notice. It leaves out the session.
func (s *Stream) AddFootprint(l *footprint.List) {
	l.Add(s)
	if o := s.out.Load(); o != nil {
		l.AddOwned(o.stream)
		o.mu.Lock()
		defer o.mu.Unlock()
		l.Add(o, o.pending, o.spare)
	}
}
