package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/internal/format/textfile"
)

// MaxToken is the most bytes in a token.
const MaxToken = 4096

// A JWT's first two parts are JSON objects, whose base64 nearly always starts with "ey".
var tokenShape = regexp.MustCompile(`ey[\w-]{10,}\.ey[\w-]{6,}\.`)

// HoldsToken reports whether text has what looks like a JWT in it, and so must not be logged.
func HoldsToken(text string) bool {
	return strings.Count(text, ".") >= 2 && (tokenShape.MatchString(text) || len(wholeTokens(text)) > 0)
}

// tokenText matches a token, and as much of one as there is. Its group is the part that is signed.
var tokenText = regexp.MustCompile(`(eyJ[\w-]{9,}(?:\.[\w-]*)?)(?:\.[\w-]*)?`)

var dottedWords = regexp.MustCompile(`[\w-]{12,}(?:\.[\w-]+){2,}`)

// wholeTokens finds tokens by parsing them, and so those that tokenText misses because
// their JSON starts with white space. Its results are as tokenText's.
func wholeTokens(text string) (matches [][]string) {
	for _, run := range dottedWords.FindAllString(text, -1) {
		for parts := strings.Split(run, "."); len(parts) >= 3; parts = parts[1:] {
			signed := parts[0] + "." + parts[1]
			if _, ok := idOf(signed); ok {
				matches = append(matches, []string{signed + "." + parts[2], signed})
			}
		}
	}
	return matches
}

// Redact returns text without the tokens in it.
func Redact(text string) string {
	for _, match := range wholeTokens(text) {
		text = strings.ReplaceAll(text, match[0], "TOKEN")
	}
	return tokenText.ReplaceAllString(text, "TOKEN")
}

// tokenKey is a JSON Web Key. It is used with its own algorithm only, whatever
// a token's header says.
type tokenKey struct {
	jose.JSONWebKey
	scope *rights // if set, the most that its tokens may allow
	// prefixes says that its issuer means each path in "publish" and "subscribe" to cover all that is under it.
	// Earlier issuers mean that path alone, so only a key can say it: any other way would widen their tokens.
	prefixes bool
	// material is the same for two entries that verify the same signatures, and read their claims alike.
	material    string
	public      string // the part of material that no edit changes
	fingerprint string // of that
	text        []byte // as it was written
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
	material, err := jose.JSONWebKey{Key: k.verifier().Key, Algorithm: k.Algorithm}.MarshalJSON()
	if err != nil {
		return err
	}
	k.public, k.fingerprint, k.text = string(material), keyFingerprint(string(material)), slices.Clone(data)
	var extra struct {
		Scope    *json.RawMessage
		Prefixes bool
	}
	if err := json.Unmarshal(data, &extra); err != nil {
		return fmt.Errorf("key %q: %w", k.KeyID, err)
	}
	k.prefixes, k.material = extra.Prefixes, fmt.Sprint(string(material), extra.Prefixes)
	if extra.Scope == nil {
		return nil
	}
	scope, err := parseRights(*extra.Scope, nil, k.prefixes)
	if err != nil {
		return fmt.Errorf("the scope of key %q: %w", k.KeyID, err)
	}
	k.scope = &scope
	return nil
}

func (k *tokenKey) allows(r rights) bool { return k.scope == nil || k.scope.contain(r) }

// verifier returns the part of the key that a relay needs.
func (k *tokenKey) verifier() jose.JSONWebKey {
	if _, shared := k.Key.([]byte); shared {
		return k.JSONWebKey
	}
	return k.Public()
}

// loadKeys reads a file that holds one key or a key set.
func loadKeys(path string) ([]tokenKey, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	keys, err := parseKeys(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

func parseKeys(data []byte) ([]tokenKey, error) {
	var set struct{ Keys []tokenKey }
	err := json.Unmarshal(data, &set)
	if err == nil && set.Keys == nil {
		set.Keys = make([]tokenKey, 1)
		err = json.Unmarshal(data, &set.Keys[0])
	}
	return set.Keys, err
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
	if !key.allows(claims.rights()) {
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
	errRevoked     = errors.New("the token has been revoked")
	errAudience    = errors.New(`the token's "aud" does not name this mesh's token-audience`)
	errTooLong     = fmt.Errorf("the token is over %d bytes", MaxToken)
)

// verified is a token whose signature is good.
type verified struct {
	rights
	claims jwt.RegisteredClaims
	id     string
	key    string // the material of the key that signed it
	signer string // and its fingerprint
	sealer string // the relay that gave it, if it is a session
	text   string // for its session to hold; none if it is long
}

func (c *credentials) verify(token string) (*verified, error) { return c.verifyWith(token) }

func (c *credentials) verifyWith(token string, options ...jwt.ParserOption) (*verified, error) {
	if len(token) > MaxToken {
		return nil, errTooLong
	}
	claims, key, err := c.parse(token, options)
	if err != nil {
		// The parser's own messages may quote parts of the token.
		for _, known := range []error{errUnknownKey, jwt.ErrTokenExpired, jwt.ErrTokenNotValidYet, jwt.ErrTokenSignatureInvalid} {
			if errors.Is(err, known) {
				return nil, known
			}
		}
		return nil, jwt.ErrTokenMalformed
	}
	v := &verified{claims: claims.RegisteredClaims, id: claims.id(token), key: key.material, signer: key.fingerprint}
	if v.rights, err = parseRights(claims.raw, c.otherClaims, key.prefixes); err != nil {
		return nil, fmt.Errorf("in the token, %w", err)
	}
	if !key.allows(v.rights) {
		return nil, errBeyondScope
	}
	if v.session > 0 && len(token) <= MaxToken/4 {
		v.text = strings.Clone(token)
	}
	return v, c.honours(v)
}

// parse finds the key that signed a token. Where the token or a key has no kid, only trying tells.
func (c *credentials) parse(token string, options []jwt.ParserOption) (*payload, *tokenKey, error) {
	claims := new(payload)
	t, _, err := jwt.NewParser().ParseUnverified(token, claims)
	if err != nil {
		return nil, nil, err
	}
	id, _ := t.Header["kid"].(string)
	err = errUnknownKey
	for i, k := range c.keys {
		if k.Algorithm != t.Method.Alg() || k.KeyID != id && k.KeyID != "" && id != "" {
			continue
		}
		_, err = jwt.ParseWithClaims(token, claims, func(*jwt.Token) (any, error) { return k.verifier().Key, nil }, options...)
		if !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
			return claims, &c.keys[i], err
		}
	}
	return nil, nil, err
}

// honours returns why a token is no good under these credentials, which may be
// later than those that verified it. It checks no signature, so it is cheap.
func (c *credentials) honours(v *verified) error {
	switch {
	case c.revoked[v.id]:
		return errRevoked
	case slices.Contains(c.retired, v.signer):
		return errRetired
	case len(v.claims.Audience) > 0 && (c.audience == "" || !slices.Contains(v.claims.Audience, c.audience)):
		return errAudience
	}
	err := errUnknownKey
	for _, k := range c.keys {
		if k.material != v.key {
			continue
		}
		if k.allows(v.rights) {
			return nil
		}
		err = errBeyondScope
	}
	return err
}
