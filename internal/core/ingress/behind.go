package ingress

import "github.com/hitless/hitless/internal/core/port"

// warnSources tells each source whose viewers are behind a link that is too slow.
func (t *Table) warnSources() {
	for key, s := range t.sources {
		link := ""
		for _, k := range t.tracks[key] {
			link = max(link, k.feed.Behind())
		}
		if w, ok := s.puller.(port.Warnable); ok && link != "" {
			w.Behind(link)
		}
	}
}
