package auth

import (
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestAPassStandsInOnlyForAViewersSignature(t *testing.T) {
	m := newMesh(t, "a", "b")
	watch := Scope{Watch: []string{"news"}}
	good, revoked := token(m, watch), token(m, Scope{Watch: []string{"sport"}})
	expired := Claims{Scope: watch}
	expired.ExpiresAt = jwt.NewNumericDate(time.Now().Add(-time.Minute))
	o := options(m, "b")
	o.Revoked = []string{revoked}
	b, secret := must(Load(o)), NewPassSecret()

	// Only a token with a bad signature shows that this was not checked.
	unsigned := func(token string) string { return token[:len(token)-8] + "AAAAAAAA" }
	passFor := func(token, secret string) Pass {
		return Pass{passText(secret, b.current.Load().keys[0].material, sha256.Sum256([]byte(token))), secret}
	}
	if text := must(must(Load(options(m, "a"))).Authorize("/", good)).Pass(secret); text != passFor(good, secret).Text {
		t.Errorf("the other relay's pass is %q", text)
	}
	viewer, source, old := unsigned(good), unsigned(token(m, Scope{Publish: []string{"news"}})), must(Sign(m.Path(SigningKeyFile), expired))
	for name, c := range map[string]struct {
		token string
		pass  Pass
		want  error
	}{
		"a viewer's":          {viewer, passFor(viewer, secret), nil},
		"a bad":               {good, Pass{"x", secret}, nil},
		"another token's":     {viewer, passFor(good, secret), jwt.ErrTokenSignatureInvalid},
		"an unknown relay's":  {viewer, passFor(viewer, ""), jwt.ErrTokenSignatureInvalid},
		"an earlier secret's": {viewer, Pass{passFor(viewer, NewPassSecret()).Text, secret}, jwt.ErrTokenSignatureInvalid},
		"another key's":       {viewer, Pass{passText(secret, "retired", sha256.Sum256([]byte(viewer))), secret}, jwt.ErrTokenSignatureInvalid},
		"a source's":          {source, passFor(source, secret), jwt.ErrTokenSignatureInvalid},
		"a revoked token's":   {revoked, passFor(revoked, secret), errRevoked},
		"an expired token's":  {old, passFor(old, secret), jwt.ErrTokenExpired},
	} {
		if _, err := b.AuthorizeWith(c.pass, "/", c.token); !errors.Is(err, c.want) {
			t.Errorf("with %s pass: %v", name, err)
		}
	}

	grant := must(b.AuthorizeWith(passFor(good, secret), "/", good))
	o.Revoked = []string{good}
	if check(t, b.Reload(o)); !errors.Is(grant.Revoked(), errRevoked) {
		t.Error("a session that came with a pass outlives its token")
	}
}
