package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/hitless/hitless/internal/auth"
)

// warnOfExpiry logs once a day that a service's token is about to end, until ctx does.
// A pair's tokens tend to be issued together, so both would stop within a minute.
func warnOfExpiry(ctx context.Context, token string, log *slog.Logger) {
	expiry := auth.ExpiryOf(token)
	if expiry.At.IsZero() {
		return
	}
	for wait := time.Until(expiry.At.Add(-auth.LongestNotice)); ; wait = 24 * time.Hour {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
			log.Warn("the token expires soon, and this stops when it does; give it a new one", "expires", expiry.At.UTC().Format(time.RFC3339))
		}
	}
}
