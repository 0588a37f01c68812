package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

// entryOf returns the entry in the health records of a channel's sources, or this relay's own if there are no records.
func entryOf(routes []status.Route, own lineup.Entry) lineup.Entry {
	var records []string
	for _, r := range routes {
		if r.Record != "" {
			records = append(records, r.Record)
		}
	}
	if records == nil {
		return own
	}
	entry, _ := health.MergeEntries(health.EntryTexts(records))
	entry.Encoders = cmp.Or(entry.Encoders, own.Encoders) // which an older relay's records leave out
	return entry
}

// meantToBeAlone reports whether the operator has said that a channel has no standby.
func meantToBeAlone(entry lineup.Entry) bool { return len(entry.Sources) == 1 }

// checkSources compares a channel's sources with those that its entry lists.
func checkSources(c *report.Channel, f facts, entry lineup.Entry) {
	found := func(risk report.Risk, format string, args ...any) {
		c.Risks, c.Reasons = append(c.Risks, risk), append(c.Reasons, fmt.Sprintf(format, args...))
	}
	for _, s := range entry.Sources {
		if !slices.ContainsFunc(slices.Concat(f.routes, f.slates), func(r status.Route) bool { return r.Source == s.Name }) {
			c.Missing++
			found(report.MissingSource, "Source %s is not connected at %s.", s.Name, strings.Join(s.Relays, " or "))
		}
	}
	for _, r := range f.routes {
		if len(entry.Sources) > 0 && entry.Admit(r.Source, r.Ingress()) != nil {
			found(report.Mismatched, "The line-up no longer lists source %s at %s, which will be refused when it reconnects.", r.Source, r.Ingress())
		}
	}
}
