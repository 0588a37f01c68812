package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const tokenNotice = 14 * 24 * time.Hour

// warnOfExpiry logs once a day that a source's token is about to end, until ctx does.
// A pair's tokens tend to be issued together, so both would stop within a minute.
func warnOfExpiry(ctx context.Context, token string, log *slog.Logger) {
	var claims jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil || claims.ExpiresAt == nil {
		return
	}
	for wait := time.Until(claims.ExpiresAt.Time) - tokenNotice; ; wait = 24 * time.Hour {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
			log.Warn("the token expires soon; restart this source with a new one", "expires", claims.ExpiresAt.UTC().Format(time.RFC3339))
		}
	}
}
