package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
)

// MaxToken is the most bytes in a token.
const MaxToken = 4096

// Scope is a set of channels, in the claims that moq-relay uses. Each prefix is
// relative to Root; "" is all of Root, and an empty list is nothing.
type Scope struct {
	Root    string           `json:"root,omitempty"`
	Publish jwt.ClaimStrings `json:"put,omitempty"`
	Watch   jwt.ClaimStrings `json:"get,omitempty"`
}

func (s Scope) covers(other Scope) bool {
	within := func(asked, allowed []string) bool {
		allowed = cleanAll(s.Root, allowed)
		for _, path := range cleanAll(other.Root, asked) {
			if !underAny(path, allowed) {
				return false
			}
		}
		return true
	}
	return within(other.Publish, s.Publish) && within(other.Watch, s.Watch)
}

// Claims are a token's contents.
type Claims struct {
	Scope
	jwt.RegisteredClaims
}

// tokenKey is a JSON Web Key. It is used with its own algorithm only, whatever
// a token's header says.
type tokenKey struct {
	jose.JSONWebKey
	scope *Scope // if set, the most that its tokens may allow
}

func (k *tokenKey) UnmarshalJSON(data []byte) error {
	if err := k.JSONWebKey.UnmarshalJSON(data); err != nil {
		return err
	}
	if m := jwt.GetSigningMethod(k.Algorithm); m == nil || m == jwt.SigningMethodNone {
		return fmt.Errorf(`key %q: "alg" is %q; want one such as ES256 or HS256`, k.KeyID, k.Algorithm)
	}
	if secret, ok := k.Key.([]byte); ok && len(secret) < 32 {
		return fmt.Errorf("key %q: a shared secret needs at least 32 bytes", k.KeyID)
	}
	return json.Unmarshal(data, &struct{ Scope **Scope }{&k.scope})
}

// verifier returns the part of the key that a relay needs.
func (k *tokenKey) verifier() jose.JSONWebKey {
	if _, shared := k.Key.([]byte); shared {
		return k.JSONWebKey
	}
	return k.Public()
}

// loadKeys reads a file that holds one key or a key set.
func loadKeys(path string) ([]tokenKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var set struct{ Keys []tokenKey }
	if err = json.Unmarshal(data, &set); err == nil && set.Keys == nil {
		set.Keys = make([]tokenKey, 1)
		err = json.Unmarshal(data, &set.Keys[0])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return set.Keys, nil
}

// Sign issues a token with the first key in a file.
func Sign(keyPath string, claims Claims) (string, error) {
	keys, err := loadKeys(keyPath)
	if err != nil {
		return "", err
	}
	if len(keys) == 0 || keys[0].IsPublic() {
		return "", fmt.Errorf("%s holds no private key", keyPath)
	}
	key := keys[0]
	if key.scope != nil && !key.scope.covers(claims.Scope) {
		return "", errBeyondScope
	}
	token := jwt.NewWithClaims(jwt.GetSigningMethod(key.Algorithm), claims)
	if key.KeyID != "" {
		token.Header["kid"] = key.KeyID
	}
	signed, err := token.SignedString(key.Key)
	if len(signed) > MaxToken {
		return "", errTooLong
	}
	return signed, err
}

var (
	errUnknownKey  = errors.New("the token is signed by an unknown key")
	errBeyondScope = errors.New("the token allows more than its key's scope")
	errTooLong     = fmt.Errorf("the token is over %d bytes", MaxToken)
)

func (c *credentials) verify(token string) (*Claims, error) {
	if len(token) > MaxToken {
		return nil, errTooLong
	}
	keys := c.keys
	var key *tokenKey
	claims := new(Claims)
	_, err := jwt.ParseWithClaims(token, claims, func(t *jwt.Token) (any, error) {
		id, _ := t.Header["kid"].(string)
		for i, k := range keys {
			if k.Algorithm == t.Method.Alg() && (k.KeyID == id || len(keys) == 1 && (id == "" || k.KeyID == "")) {
				key = &keys[i]
				return key.verifier().Key, nil
			}
		}
		return nil, errUnknownKey
	})
	if err != nil {
		// The parser's own messages may quote parts of the token.
		for _, known := range []error{errUnknownKey, jwt.ErrTokenExpired, jwt.ErrTokenNotValidYet, jwt.ErrTokenSignatureInvalid} {
			if errors.Is(err, known) {
				return nil, known
			}
		}
		return nil, jwt.ErrTokenMalformed
	}
	if key.scope != nil && !key.scope.covers(claims.Scope) {
		return nil, errBeyondScope
	}
	return claims, nil
}
