package auth

import (
	"crypto/sha256"
	"strings"
	"sync"
	"time"
)

// maxSeen is more HLS players than one relay can serve.
const maxSeen = 1 << 16

// seenTokens holds the claims of tokens whose signatures were good.
type seenTokens struct {
	mu     sync.Mutex
	claims map[[sha256.Size]byte]*verified
}

// verifyOnce checks a token's signature only the first time, and its times always.
func (s *Store) verifyOnce(c *credentials, token string) (*verified, error) {
	if len(token) > MaxToken {
		return nil, errTooLong
	}
	id := sha256.Sum256([]byte(token))
	if claims := c.seen.get(id); claims != nil && (claims.claims.ExpiresAt == nil || time.Now().Before(claims.claims.ExpiresAt.Time)) {
		return claims, nil
	}
	verify := (*credentials).verify
	if strings.HasPrefix(token, sessionPrefix) {
		verify = s.verifySession
	}
	claims, err := verify(c, token)
	if err == nil {
		c.seen.add(id, claims)
	}
	return claims, err
}

func (s *seenTokens) get(id [sha256.Size]byte) *verified {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.claims[id]
}

// add makes room by dropping a token at random, which costs its player one check.
func (s *seenTokens) add(id [sha256.Size]byte, claims *verified) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claims == nil {
		s.claims = map[[sha256.Size]byte]*verified{}
	}
	for other := range s.claims {
		if len(s.claims) < maxSeen {
			break
		}
		delete(s.claims, other)
	}
	s.claims[id] = claims
}
