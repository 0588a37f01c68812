package ingress

import (
	"slices"

	"github.com/hitless/hitless/internal/core/contract"
)

// warnSources tells each source whose viewers are behind a link that is too slow.
func (t *Table) warnSources() {
	for key, s := range t.sources {
		link := ""
		for _, k := range t.tracks[key] {
			link = max(link, k.feed.Behind())
		}
		if w, ok := s.puller.(contract.Movable); ok && link != "" {
			w.Behind(link, t.allBehind(key))
		}
	}
}

// allBehind reports whether a source's media leaves this relay only by links that are too slow.
func (t *Table) allBehind(key sourceKey) bool {
	var outlets []string
	for _, k := range t.tracks[key] {
		if !k.feed.HoldsState() {
			outlets = append(outlets, k.feed.Outlets()...)
		}
	}
	for _, k := range t.tracks[key] {
		outlets = slices.DeleteFunc(outlets, k.feed.Slowed)
	}
	return len(outlets) == 0
}
