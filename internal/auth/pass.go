package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
)

// A Pass is one relay's word to another that a viewer's token has a good signature, which saves a sixth of a second
// connection's cost. It vouches for nothing else: the token's key, times, audience and revocation are all checked afresh.
type Pass struct {
	Text string
	// Secret is that of the relay which is said to have made it. Without one, no pass is good.
	Secret string
}

// NewPassSecret returns a Secret.
func NewPassSecret() string { return rand.Text() }

// Pass returns the text of a Pass for the connection's token, or "" if it has none.
func (g Grant) Pass(secret string) string {
	if g.token == nil || secret == "" {
		return ""
	}
	return passText(secret, g.token.key, g.token.digest)
}

func passText(secret, key string, token [sha256.Size]byte) string {
	const size = 16
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write(token[:])
	mac.Write([]byte(key))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:size])
}

func (p Pass) vouches(key string, token [sha256.Size]byte) bool {
	return p.Secret != "" && hmac.Equal([]byte(p.Text), []byte(passText(p.Secret, key, token)))
}

// AuthorizeWith is Authorize for a client that has a pass. One that is no good is ignored. So is
// one for a token that may do more than watch: a relay can already watch everything, and must gain nothing by lying.
func (s *Store) AuthorizeWith(pass Pass, path, token string) (Grant, error) {
	return s.authorize(path, token, func(c *credentials, token string) (*verified, error) {
		v, err := c.verifyWith(pass, token)
		if err == nil && len(v.publish)+len(v.operate) > 0 {
			return c.verify(token)
		}
		return v, err
	})
}
