package ingress

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/port"
)

// checkWait is how long after a source's first whole group its catalog may come, and still keep that group from viewers.
const checkWait = 500 * time.Millisecond

// Refuse turns away a source that is connected. None of its groups is finished from now on, and its session then leaves.
func (t *Table) Refuse(channel, name string, why error) {
	if s := t.sources[sourceKey{channel, name}]; s != nil {
		s.refuse(why)
	}
}

func (s *Source) refuse(why error) {
	s.refused = true
	if p, ok := s.puller.(port.Refuser); ok {
		p.Refuse(why)
	}
}

// Checked says that a source's catalog has been compared with the line-up.
func (t *Table) Checked(channel, name string) {
	if s := t.sources[sourceKey{channel, name}]; s != nil {
		s.checked = true
	}
}

// awaitsCheck reports whether g, which has ended, must wait because its source may yet be refused for a format that the line-up lists.
func (k *track) awaitsCheck(now time.Time, g *group) bool {
	s := k.source
	if s == nil || s.checked || k.feed.HoldsState() {
		return false
	}
	s.checked = now.Sub(g.Ended) >= checkWait || !slices.ContainsFunc(k.entry().Tracks, func(t lineup.Track) bool {
		return t.Codec != "" || t.SampleRate > 0 || t.Channels > 0 || t.Language != "" || t.Role != ""
	})
	return !s.checked
}
