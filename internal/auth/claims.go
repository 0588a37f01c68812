package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/golang-jwt/jwt/v5"
)

// Scope is a set of channels, in the claims that every version of moq-relay reads.
// Each prefix is relative to Root; "" is all of Root, and an empty list is nothing.
type Scope struct {
	Root    string           `json:"root,omitempty"`
	Publish jwt.ClaimStrings `json:"put,omitempty"`
	Watch   jwt.ClaimStrings `json:"get,omitempty"`
	// Operate is ours alone. It allows takes and previews, and watching.
	Operate jwt.ClaimStrings `json:"operate,omitempty"`
}

// Claims are the contents of a token that Sign issues.
type Claims struct {
	Scope
	// Seats, unless 0, is how many subscriptions its holders may have at one relay.
	Seats int `json:"seats,omitempty"`
	// HLSSession, unless 0, is for how many seconds an HLS player that starts with the token may go on, even past its expiry.
	HLSSession int `json:"hls_session,omitempty"`
	jwt.RegisteredClaims
}

// rights are the channels that a token or a key allows, by their full paths.
type rights struct {
	publish, watch, operate patterns
	seats                   int
	session                 time.Duration
}

func (s Scope) rights() rights {
	return rights{publish: subtrees(s.Root, s.Publish), watch: subtrees(s.Root, slices.Concat(s.Watch, s.Operate)), operate: subtrees(s.Root, s.Operate)}
}

func (r rights) contain(other rights) bool {
	return r.publish.contain(other.publish) && r.watch.contain(other.watch) && r.operate.contain(other.operate)
}

var (
	scopeFields      = []string{"root", "put", "get", "publish", "subscribe", "operate"}
	registeredFields = []string{"exp", "nbf", "iat", "aud", "iss", "sub", "jti", "seats", "hls_session"}
)

// ReadsClaim reports whether relays act on a claim, which can therefore not be ignored. Go's JSON reader takes a name in any case.
func ReadsClaim(name string) bool {
	return slices.ContainsFunc(slices.Concat(scopeFields, registeredFields), func(known string) bool { return strings.EqualFold(known, name) })
}

// parseRights reads a token's claims or a key's scope. A field that is not known
// is an error: it may have been meant to narrow the rights, as a misspelt root is.
func parseRights(data []byte, alsoKnown []string, prefixes bool) (rights, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return rights{}, err
	}
	for name := range fields {
		if !slices.Contains(scopeFields, name) && !slices.Contains(alsoKnown, name) {
			return rights{}, fmt.Errorf("the claim %.40q is not known, or listed under ignored-claims", name)
		}
	}
	// Each of these narrows a token, and null would pass for its absence. JavaScript writes NaN as null.
	for _, name := range []string{"root", "exp", "nbf", "aud", "seats"} {
		if string(fields[name]) == "null" {
			return rights{}, fmt.Errorf("the claim %q is null", name)
		}
	}
	var wire struct {
		Scope
		Audience        jwt.ClaimStrings `json:"aud"`
		PublishPatterns patterns         `json:"publish"`
		WatchPatterns   patterns         `json:"subscribe"`
		Seats           *int             `json:"seats"`
		Session         float64          `json:"hls_session"`
	}
	if err := json.Unmarshal(data, &wire); err != nil {
		return rights{}, err
	}
	if fields["aud"] != nil && len(wire.Audience) == 0 {
		return rights{}, errors.New(`the claim "aud" names nobody`)
	}
	r := wire.rights()
	if wire.Seats != nil {
		if r.seats = *wire.Seats; r.seats < 1 {
			return rights{}, errors.New(`the claim "seats" must be 1 or more`)
		}
	}
	if wire.Session < 0 || wire.Session > MaxSession.Seconds() {
		return rights{}, fmt.Errorf(`the claim "hls_session" must be from 0 to %.0f seconds`, MaxSession.Seconds())
	}
	r.session = time.Duration(wire.Session) * time.Second
	r.publish = append(r.publish, wire.PublishPatterns.under(wire.Root, prefixes)...)
	r.watch = append(r.watch, wire.WatchPatterns.under(wire.Root, prefixes)...)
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
	var times struct{ Exp, Nbf json.Number }
	err := errors.Join(json.Unmarshal(data, &p.RegisteredClaims), json.Unmarshal(data, &times))
	keepInRange(p.ExpiresAt, times.Exp)
	keepInRange(p.NotBefore, times.Nbf)
	return err
}

// keepInRange mends a time that is so far off that the library's conversion may have overflowed.
func keepInRange(date *jwt.NumericDate, stated json.Number) {
	const farthest = 1 << 40
	if seconds, _ := stated.Float64(); date != nil && math.Abs(seconds) > farthest {
		date.Time = time.Unix(int64(math.Copysign(farthest, seconds)), 0)
	}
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

// RevokedIDs reads a list whose entries are ids, or whole tokens. Those within an entry count too: "A, B"
// without its brackets, or a pasted header, URL or line of the log, must not leave a token good.
func RevokedIDs(entries []string) map[string]bool {
	ids := make(map[string]bool, len(entries))
	for _, entry := range entries {
		for _, match := range append(wholeTokens(entry), tokenText.FindAllStringSubmatch(entry, -1)...) {
			if id, ok := idOf(match[1]); ok {
				ids[id], entry = true, strings.Replace(entry, match[0], " ", 1)
			}
		}
		ids[strings.TrimSpace(entry)] = true
		for word := range strings.FieldsFuncSeq(entry, func(r rune) bool { return unicode.In(r, unicode.White_Space, unicode.Quotation_Mark) || r == ',' }) {
			ids[word] = true
			word = strings.Trim(word, "`.;()<>[]{}")
			ids[word], ids[idLabel.ReplaceAllString(word, "")] = true, true
		}
	}
	delete(ids, "")
	return ids
}

// idLabel is what may stand before an id, as "token=" does in the log.
var idLabel = regexp.MustCompile(`^(?i:\w+=|(token|id|jti):)`)

// idOf takes a token without its signature.
func idOf(signed string) (string, bool) {
	var p payload
	if _, _, err := jwt.NewParser().ParseUnverified(signed+".", &p); err != nil {
		return "", false
	}
	return p.id(signed + "."), true
}

// HoldsBrokenToken reports whether text has the start of a token, but too little of it to tell which.
func HoldsBrokenToken(text string) bool {
	for _, match := range wholeTokens(text) {
		text = strings.ReplaceAll(text, match[0], " ")
	}
	return slices.ContainsFunc(tokenText.FindAllStringSubmatch(text, -1), func(match []string) bool {
		_, ok := idOf(match[1])
		return !ok
	})
}
