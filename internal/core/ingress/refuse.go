package ingress

import "github.com/hitless/hitless/internal/core/contract"

// Refuse turns away a source that is connected. None of its groups is finished from now on, and its session then leaves.
func (t *Table) Refuse(channel, name string, why error) {
	if s := t.sources[sourceKey{channel, name}]; s != nil {
		s.refuse(why)
	}
}

func (s *Source) refuse(why error) {
	s.refused = true
	if p, ok := s.puller.(contract.Refuser); ok {
		p.Refuse(why)
	}
}
