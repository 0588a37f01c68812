package admin

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hitless/hitless/internal/auth"
)

// collectExpiring names the tokens that end first.
func collectExpiring(out samples, tokens []auth.Expiry) {
	slices.SortFunc(tokens, func(a, b auth.Expiry) int { return a.At.Compare(b.At) })
	named := map[string]bool{}
	for _, e := range tokens {
		if !named[e.ID] && len(named) < maxSeries {
			named[e.ID] = true
			out.gauge("token_expiry_timestamp_seconds", "When a token expires that a source or a service uses, once that is near.", float64(e.At.Unix()), "token", e.ID, "subject", e.Subject)
		}
	}
}

// OwnToken gives a service's token the metric that a relay has for its sources'.
func OwnToken(token string) prometheus.Collector {
	e := auth.ExpiryOf(token)
	return prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) {
		if e.Near(time.Now()) {
			collectExpiring(ch, []auth.Expiry{e})
		}
	})
}
