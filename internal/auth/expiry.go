package auth

import (
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// LongestNotice is how long before its end a token counts as near it, unless that is over a quarter of its life.
const LongestNotice = 14 * 24 * time.Hour

// Expiry says when a token ends. The zero value is for one that doesn't.
type Expiry struct {
	ID, Subject string
	At, Notice  time.Time // it is near its end from Notice on
}

// Near reports whether it is time to replace the token.
func (e Expiry) Near(now time.Time) bool { return !e.At.IsZero() && !now.Before(e.Notice) }

func expiryOf(id string, claims jwt.RegisteredClaims) Expiry {
	if claims.ExpiresAt == nil {
		return Expiry{}
	}
	notice := LongestNotice
	if claims.IssuedAt != nil {
		notice = min(notice, claims.ExpiresAt.Sub(claims.IssuedAt.Time)/4)
	}
	return Expiry{id, claims.Subject, claims.ExpiresAt.Time, claims.ExpiresAt.Add(-notice)}
}

// Expiry returns that of the grant's token.
func (g Grant) Expiry() Expiry {
	if g.token == nil {
		return Expiry{}
	}
	return expiryOf(g.token.id, g.token.claims)
}

// ExpiryOf returns that of a client's own token, which it can't verify.
func ExpiryOf(token string) Expiry {
	var p payload
	if _, _, err := jwt.NewParser().ParseUnverified(token, &p); err != nil {
		return Expiry{}
	}
	return expiryOf(p.id(token), p.RegisteredClaims)
}
