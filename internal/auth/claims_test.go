package auth

import (
	"bytes"
	"crypto/elliptic"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/format/pattern"

	"github.com/golang-jwt/jwt/v5"
)

// signAny signs claims that Sign could not write.
func signAny(m Mesh, claims string) string {
	var parsed jwt.MapClaims
	if err := json.Unmarshal([]byte(claims), &parsed); err != nil {
		panic(err)
	}
	key := must(loadKeys(m.Path(SigningKeyFile)))[0]
	token := jwt.NewWithClaims(jwt.SigningMethodES256, parsed)
	token.Header["kid"] = key.KeyID
	return must(token.SignedString(key.Key))
}

func TestWhatClaimsAllow(t *testing.T) {
	m := newMesh(t, "a")
	o := options(m, "a")
	o.Audience = "tv"
	s := must(Load(o))
	for _, c := range []struct{ claims, path, want string }{
		{`{"subscribe": ["news/one"]}`, "/", "news/one"},
		{`{"subscribe": ["news/one"]}`, "/news/one", "news/one"},
		{`{"subscribe": ["news/one"]}`, "/news/one/hd", "allows nothing"},
		{`{"root": "news", "subscribe": ["*"]}`, "/", "news/one news/two"},
		{`{"root": "news", "subscribe": [""]}`, "/", "news"},
		{`{"subscribe": ["news/**"]}`, "/", "news news/one news/one/hd news/two"},
		{`{"subscribe": ["**/one"]}`, "/", "news/one sport/one"},
		{`{"subscribe": ["**/one"]}`, "/sport", "sport/one"},
		{`{"subscribe": ["n*s/t*", "s*t/**/*e"]}`, "/", "news/two sport/one"},
		{`{"subscribe": ["news/one*e", "sport/one"]}`, "/", "sport/one"},
		{`{"get": ["*", "sport"]}`, "/", "sport/one"},
		{`{"subscribe": ["**/a/**"]}`, "/", "a pattern may have"},
		{`{"subscribe": [null]}`, "/", "a pattern may have"},
		{`{"get": "sport", "iss": "x", "sub": "y", "jti": "z", "aud": ["mail", "tv"]}`, "/", "sport/one"},
		{`{"get": "sport", "aud": "mail"}`, "/", "token-audience"},
		{`{"rooot": "news", "get": ""}`, "/", `"rooot" is not known`},
		{`{"root": null, "get": ""}`, "/", "is null"},
		{`{"exp": null, "get": ""}`, "/", "is null"},
		{`{"nbf": null, "get": ""}`, "/", "is null"},
		{`{"nbf": 9223372036854775807, "get": ""}`, "/", "not valid yet"},
		{`{"nbf": 1e30, "get": ""}`, "/", "not valid yet"},
		{`{"exp": -1e30, "get": ""}`, "/", "expired"},
		{`{"exp": 1e30, "get": "sport"}`, "/", "sport/one"},
		{`{"aud": null, "get": ""}`, "/", "is null"},
		{`{"seats": 2, "get": "sport"}`, "/", "sport/one"},
		{`{"seats": 0, "get": ""}`, "/", "1 or more"},
		{`{"seats": null, "get": ""}`, "/", "is null"},
		{`{"aud": [], "get": ""}`, "/", "names nobody"},
	} {
		g, err := s.Authorize(c.path, signAny(m, c.claims))
		var watch []string
		for _, channel := range []string{"news", "news/one", "news/one/hd", "news/two", "sport/one"} {
			if g.CanWatch(channel) {
				watch = append(watch, channel)
			}
		}
		if g.Publishes() || err == nil && strings.Join(watch, " ") != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s at %s: watches %v, error %v; want %s", c.claims, c.path, watch, err, c.want)
		}
	}
	if _, err := must(Load(options(m, "a"))).Authorize("/", signAny(m, `{"get": "", "aud": "tv"}`)); !errors.Is(err, errAudience) {
		t.Errorf("at a relay without an audience: %v", err)
	}
}

// A key's scope rests on contains, so it must never say yes wrongly.
func TestAPatternContainsOnlyWhatItMatches(t *testing.T) {
	words := func(parts ...string) (all []string) {
		for level := []string{""}; strings.Count(level[0], "/") < 3; all = append(all, level...) {
			var next []string
			for _, stem := range level {
				for _, part := range parts {
					next = append(next, stem+"/"+part)
				}
			}
			level = next
		}
		return all
	}
	var all patterns
	for _, text := range words("a", "*", "a*", "*a", "**") {
		var p pattern.Pattern
		if p.UnmarshalJSON([]byte(strconv.Quote(text))) == nil {
			all = append(all, p)
		}
	}
	paths := words("a", "ab", "ba")
	for _, p := range all {
		if !p.Contains(p) {
			t.Fatalf("%v does not contain itself", p)
		}
		for _, q := range all {
			for _, path := range paths {
				if p.Contains(q) && q.Matches(path[1:]) && !p.Matches(path[1:]) {
					t.Fatalf("%v is said to contain %v, but lacks %s", p, q, path)
				}
			}
		}
	}
}

func TestAReloadRevokesATokenOrItsKey(t *testing.T) {
	m := newMesh(t, "a")
	o := options(m, "a")
	s := must(Load(o))
	named, unnamed, kept := signAny(m, `{"put": "", "jti": "van"}`), signAny(m, `{"put": ""}`), signAny(m, `{"put": "news"}`)
	grants := map[string]Grant{}
	for _, tok := range []string{named, unnamed, kept} {
		grants[tok] = must(s.AuthorizeRequest("/", tok))
	}
	expect := func(tok string, want error) {
		t.Helper()
		if _, err := s.AuthorizeRequest("/", tok); !errors.Is(err, want) || !errors.Is(grants[tok].Revoked(), want) {
			t.Errorf("a new session gets %v, and an old one %v; want %v", err, grants[tok].Revoked(), want)
		}
	}
	// The holder of a token can make this second signature without the key.
	dot := strings.LastIndexByte(unnamed, '.') + 1
	signature := must(base64.RawURLEncoding.DecodeString(unnamed[dot:]))
	new(big.Int).Sub(elliptic.P256().Params().N, new(big.Int).SetBytes(signature[32:])).FillBytes(signature[32:])
	twin := unnamed[:dot] + base64.RawURLEncoding.EncodeToString(signature)
	grants[twin] = must(s.Authorize("/", twin))

	o.Revoked = []string{"van", unnamed}
	check(t, m.AddTokenKey())
	must(m.Share("a"))
	check(t, s.Reload(o))
	expect(named, errRevoked)
	expect(unnamed, errRevoked)
	expect(twin, errRevoked)
	expect(kept, nil)
	o.Revoked = []string{"van, Bearer " + unnamed}
	check(t, s.Reload(o))
	expect(named, errRevoked)
	expect(unnamed, errRevoked)
	expect(kept, nil)
	check(t, s.Reload(options(newMesh(t, "a"), "a")))
	expect(kept, errUnknownKey)
}

func TestATokenInThePathIsNeverQuoted(t *testing.T) {
	m := newMesh(t, "a")
	tok := token(m, Scope{Publish: []string{""}})
	for _, s := range []*Store{must(Load(options(m, "a"))), Dev("a")} {
		for _, path := range []string{"/" + tok, "/news&jwt=" + tok} {
			if _, err := s.Authorize(path, tok); err == nil || strings.Contains(err.Error(), tok[:20]) {
				t.Errorf("got %v", err)
			}
		}
	}
}

func TestATokenIsRevokedHoweverItIsPasted(t *testing.T) {
	m := newMesh(t, "a")
	o := options(m, "a")
	named, unnamed, other := signAny(m, `{"put": "", "jti": "van:7=="}`), signAny(m, `{"put": ""}`), signAny(m, `{"put": "", "jti": "7"}`)
	for _, form := range []string{
		"%", "token=%", "HITLESS_TOKEN=%", "tls://lon.example.com:4443/?cost=1&jwt=%", "“%”", `"token":"%",`, "id:%", "(%);",
		`msg="source announced" token=% subject=main`,
	} {
		for listed, tok := range map[string]string{"van:7==": named, named: named, unnamed: unnamed, unnamed[:len(unnamed)-20]: unnamed} {
			if strings.Contains(form, "jwt=") && !HoldsToken(listed) {
				continue
			}
			o.Revoked = []string{strings.Replace(form, "%", listed, 1)}
			s := must(Load(o))
			if _, err := s.Authorize("/", tok); !errors.Is(err, errRevoked) {
				t.Errorf("%s: got %v", o.Revoked, err)
			}
			if _, err := s.Authorize("/", other); err != nil {
				t.Errorf("%s: another token got %v", o.Revoked, err)
			}
		}
	}
}

// Most JWT libraries write no kid unless they are told to.
func TestATokenWithoutAKeyIDOutlivesANewKey(t *testing.T) {
	m := newMesh(t, "a")
	sign := func(m Mesh) string {
		key := must(loadKeys(m.Path(SigningKeyFile)))[0]
		return must(jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"put": ""}).SignedString(key.Key))
	}
	before := sign(m)
	check(t, m.AddTokenKey())
	check(t, m.IssueRelay("a", nil))
	s := must(Load(options(m, "a")))
	for _, token := range []string{before, sign(m)} {
		if _, err := s.Authorize("/", token); err != nil {
			t.Error(err)
		}
	}
	if _, err := s.Authorize("/", sign(newMesh(t, "a"))); !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
		t.Errorf("another mesh's token got %v", err)
	}
}

// JSON may have spaces, so not every issuer's tokens start with "eyJ".
func TestATokenIsRevokedAndHiddenHoweverItsIssuerSpacesItsJSON(t *testing.T) {
	m := newMesh(t, "a")
	key, encode := must(loadKeys(m.Path(SigningKeyFile)))[0], base64.RawURLEncoding.EncodeToString
	for _, start := range []string{"{", "{ ", "{\n  ", "{\r\n\t", " {"} {
		signed := encode([]byte(start+`"alg": "ES256", "kid": "`+key.KeyID+`"}`)) + "." + encode([]byte(start+`"put": ""}`))
		token, o := signed+"."+encode(must(jwt.SigningMethodES256.Sign(signed, key.Key))), options(m, "a")
		if _, err := must(Load(o)).Authorize("/", token); err != nil {
			t.Fatalf("%q, not listed: %v", start, err)
		}
		for _, form := range []string{"%", "Bearer %", "tls://lon.example.com/?jwt=%", "see.%."} {
			o.Revoked = []string{strings.Replace(form, "%", token, 1)}
			if _, err := must(Load(o)).Authorize("/", token); !errors.Is(err, errRevoked) {
				t.Errorf("%q, listed as %s: %v", start, form, err)
			}
			if got := Redact(o.Revoked[0]); got != strings.Replace(form, "%", "TOKEN", 1) || !HoldsToken(o.Revoked[0]) {
				t.Errorf("%q would be logged as %s", start, got)
			}
		}
	}
	if text := "homework-for-everybody.example.com/news.one"; Redact(text) != text || HoldsToken(text) || HoldsBrokenToken(text) {
		t.Errorf("%s is taken for a token", text)
	}
}

func TestOnlyAKeyThatSaysSoMakesPrefixesOfPlainPaths(t *testing.T) {
	m := newMesh(t, "a")
	o := options(m, "a")
	keys := filepath.Join(o.Dir, TokenKeysFile)
	plain := must(os.ReadFile(keys))
	check(t, os.WriteFile(keys, bytes.Replace(plain, []byte(`"kid"`), []byte(`"prefixes": true, "kid"`), 1), 0o600))
	s := must(Load(o))
	news := signAny(m, `{"subscribe": ["news", "sport/*"], "publish": ["news/one"]}`)
	g := must(s.Authorize("/", news))
	if !g.CanWatch("news/one/hd") || g.CanWatch("newsroom") || !g.CanWatch("sport/one") || g.CanWatch("sport/one/hd") || !g.CanPublish("news/one/hd") || g.CanPublish("news/two") {
		t.Errorf("the grant is %+v", g)
	}
	if !must(s.Authorize("/", signAny(m, `{"subscribe": [""]}`))).CanWatch("sport/one") {
		t.Error("an empty prefix is not everything")
	}
	check(t, os.WriteFile(keys, plain, 0o600))
	check(t, s.Reload(o))
	if must(s.Authorize("/", news)).CanWatch("news/one") || g.Revoked() == nil {
		t.Error("a token or its session stayed wide when its key no longer said so")
	}
}

func TestOnlyNamedClaimsAreIgnored(t *testing.T) {
	m := newMesh(t, "a")
	o := options(m, "a")
	o.IgnoredClaims = []string{"plan", "https://tv.example.com/device"}
	s := must(Load(o))
	g, err := s.Authorize("/", signAny(m, `{"get": "news", "plan": {"tier": 2}, "https://tv.example.com/device": null}`))
	if err != nil || !g.CanWatch("news/one") || g.CanWatch("sport") {
		t.Errorf("with named claims: %+v, %v", g, err)
	}
	if _, err := s.Authorize("/", signAny(m, `{"get": "news", "plan": 1, "country": "de"}`)); err == nil || !strings.Contains(err.Error(), "ignored-claims") {
		t.Errorf("with one that is not named: %v", err)
	}
	if !ReadsClaim("Root") || !ReadsClaim("exp") || ReadsClaim("plan") {
		t.Error("the claims that relays read are not told from others")
	}
}

func TestAnOperatorOperatesAndWatchesUnderItsPrefixAlone(t *testing.T) {
	m := newMesh(t, "a")
	o := options(m, "a")
	o.Public = []string{"free"}
	s := must(Load(o))
	g := must(s.Authorize("/", token(m, Scope{Operate: []string{"news"}})))
	if !g.CanOperate("news/one") || !g.CanWatch("news/one") || g.Publishes() || g.CanOperate("newsroom") || g.CanOperate("free") {
		t.Errorf("an operator has %+v", g)
	}
	if g = must(s.Authorize("/", token(m, Scope{Publish: []string{""}, Watch: []string{""}}))); g.CanOperate("news/one") {
		t.Error("a publisher may operate")
	}
}
