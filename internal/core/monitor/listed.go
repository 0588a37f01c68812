package monitor

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
)

// listing compares a source's catalog with its entry in the line-up.
type listing struct {
	entry   lineup.Entry
	offers  map[string]lineup.Offer // from the last catalog that could be read
	fit     lineup.Fit
	checked map[string]lineup.Offer // the offers of the present connection's last catalog
}

func (l *listing) setEntry(entry lineup.Entry) { l.entry, l.fit = entry, entry.Fit(l.offers) }

// check takes a catalog, and returns an error if it brings a track that is unlike the listed one. A track that
// changes later, or whose entry does, only raises an alarm: to refuse it would take the rest of the source off the air.
func (l *listing) check(c *catalog.Catalog) error {
	known := l.checked
	l.offers = lineup.Offers(c)
	l.checked, l.fit = l.offers, l.entry.Fit(l.offers)
	return l.fit.Refusal(known)
}

// listed returns the listed track that one of the source's own stands for.
func (l *listing) listed(own string) (lineup.Track, bool) {
	return l.entry.Track(cmp.Or(l.fit.Supplies[own], own))
}

// owed returns the listed names, but for those of tracks that the source has under others.
func (l *listing) owed() (names []string) {
	renamed := slices.Collect(maps.Values(l.fit.Supplies))
	for _, t := range l.entry.Tracks {
		if !slices.Contains(renamed, t.Name) {
			names = append(names, t.Name)
		}
	}
	return names
}
