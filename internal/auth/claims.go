package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// Scope is a set of channels, in the claims that every version of moq-relay reads.
// Each prefix is relative to Root; "" is all of Root, and an empty list is nothing.
type Scope struct {
	Root    string           `json:"root,omitempty"`
	Publish jwt.ClaimStrings `json:"put,omitempty"`
	Watch   jwt.ClaimStrings `json:"get,omitempty"`
}

// Claims are the contents of a token that Sign issues.
type Claims struct {
	Scope
	jwt.RegisteredClaims
}

// rights are the channels that a token or a key allows, by their full paths.
type rights struct{ publish, watch patterns }

func (s Scope) rights() rights {
	return rights{subtrees(s.Root, s.Publish), subtrees(s.Root, s.Watch)}
}

func (r rights) contain(other rights) bool {
	return r.publish.contain(other.publish) && r.watch.contain(other.watch)
}

var (
	scopeFields      = []string{"root", "put", "get", "publish", "subscribe"}
	registeredFields = []string{"exp", "nbf", "iat", "aud", "iss", "sub", "jti"}
)

// parseRights reads a token's claims or a key's scope. A field that is not known
// is an error: it may have been meant to narrow the rights, as a misspelt root is.
func parseRights(data []byte, alsoKnown []string) (rights, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return rights{}, err
	}
	for name := range fields {
		if !slices.Contains(scopeFields, name) && !slices.Contains(alsoKnown, name) {
			return rights{}, fmt.Errorf("the claim %.40q is not known", name)
		}
	}
	if string(fields["root"]) == "null" {
		return rights{}, errors.New(`the claim "root" is null`)
	}
	var wire struct {
		Scope
		PublishPatterns patterns `json:"publish"`
		WatchPatterns   patterns `json:"subscribe"`
	}
	if err := json.Unmarshal(data, &wire); err != nil {
		return rights{}, err
	}
	r := wire.rights()
	for _, p := range wire.PublishPatterns {
		r.publish = append(r.publish, p.under(wire.Root))
	}
	for _, p := range wire.WatchPatterns {
		r.watch = append(r.watch, p.under(wire.Root))
	}
	return r, nil
}

// payload is a token's claims as they are parsed. The rights are read from raw
// only once the signature is known to be good.
type payload struct {
	jwt.RegisteredClaims
	raw []byte
}

func (p *payload) UnmarshalJSON(data []byte) error {
	p.raw = slices.Clone(data)
	return json.Unmarshal(data, &p.RegisteredClaims)
}

// id returns a token's jti or, without one, a digest. That leaves the signature
// out, since anybody can turn an ECDSA signature into another that is as good.
func (p *payload) id(token string) string {
	if p.ID != "" {
		return p.ID
	}
	sum := sha256.Sum256([]byte(token[:strings.LastIndexByte(token, '.')]))
	return "sha256-" + hex.EncodeToString(sum[:10])
}

// revokedIDs reads a list whose entries are ids, or whole tokens. An entry's words count
// too, since "A, B" without its brackets, or a pasted "Bearer TOKEN", must not leave a token good.
func revokedIDs(entries []string) map[string]bool {
	ids := make(map[string]bool, len(entries))
	for _, entry := range entries {
		ids[strings.TrimSpace(entry)] = true
		for word := range strings.FieldsSeq(strings.ReplaceAll(entry, ",", " ")) {
			var p payload
			if _, _, err := jwt.NewParser().ParseUnverified(word, &p); err == nil {
				word = p.id(word)
			}
			ids[word] = true
		}
	}
	return ids
}
