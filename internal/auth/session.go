package auth

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/internal/format/pattern"
)

// MaxSession is the longest that a token may let a player go on for.
const MaxSession = 7 * 24 * time.Hour

const sessionPrefix = "session."

var errBadSession = errors.New("the session is not from a relay of this mesh")

// session is what a relay seals for a player. Its fields have names that nothing else which is sealed has.
type session struct {
	Channel string `json:"watches"`
	Signer  string `json:"signer"` // the fingerprint of the token's key
	// Token bears the session out once its relay has been removed from the mesh, and is no longer taken at its word.
	Token string `json:"token,omitempty"`
}

// Session returns what a player of a channel shows to any relay from now on, in place of a token that would expire sooner.
// It returns "" unless the token allows that. A session has its token's id and key, and so is revoked with either.
func (g Grant) Session(channel string) (string, error) {
	if g.token == nil || g.token.session == 0 || g.Expires.IsZero() || !g.token.watch.match(channel) {
		return "", nil
	}
	until := time.Now().Add(g.token.session)
	if !until.After(g.Expires) {
		return "", nil
	}
	content := session{Channel: channel, Signer: g.token.signer}
	if (rights{watch: subtrees("", []string{channel})}).contain(g.token.rights) { // whoever has the session can read it
		content.Token = g.token.text
	}
	text, err := g.store.seal(content,
		jwt.RegisteredClaims{ID: g.token.id, Audience: g.token.claims.Audience, ExpiresAt: jwt.NewNumericDate(until)})
	if err != nil {
		return "", err
	}
	if text = sessionPrefix + text; len(text) > MaxToken {
		return "", errTooLong
	}
	return text, nil
}

func (s *Store) verifySession(c *credentials, text string) (*verified, error) {
	var content session
	claims, sealer, err := s.unseal(strings.TrimPrefix(text, sessionPrefix), &content, s.knowRelay)
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return nil, errors.New("the session has expired")
	case err != nil || content.Channel == "":
		return nil, errBadSession
	case !c.lists(sealer) && !c.bearsOut(content, claims):
		return nil, errBadSession
	}
	v := &verified{rights: rights{watch: patterns{pattern.Pattern{}.Under(content.Channel)}}, claims: claims, id: claims.ID, signer: content.Signer, sealer: sealer}
	if i := slices.IndexFunc(c.keys, func(k tokenKey) bool { return k.fingerprint == v.signer && k.allows(v.rights) }); i >= 0 {
		v.key = c.keys[i].material
	}
	return v, c.honours(v)
}

// bearsOut reports whether a session is no more than its token could have had from any relay.
func (c *credentials) bearsOut(s session, claims jwt.RegisteredClaims) bool {
	v, err := c.verifyWith(s.Token, jwt.WithoutClaimsValidation())
	return err == nil && v.session > 0 && v.id == claims.ID && v.signer == s.Signer && v.watch.match(s.Channel) &&
		v.claims.ExpiresAt != nil && claims.ExpiresAt != nil && !claims.ExpiresAt.After(v.claims.ExpiresAt.Add(v.session))
}
