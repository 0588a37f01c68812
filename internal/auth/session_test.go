package auth

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func shortToken(m Mesh, session time.Duration) string {
	return must(Sign(m.Path(SigningKeyFile), Claims{Scope: Scope{Watch: []string{"sport"}, Publish: []string{"sport"}}, HLSSession: int(session.Seconds()),
		RegisteredClaims: jwt.RegisteredClaims{ID: "ticket", ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Minute))}}))
}

func sessionAt(s *Store, token string) string {
	return must(must(s.AuthorizeRequest("sport/one", token)).Session("sport/one"))
}

func TestASessionOutlastsItsTokenAtEveryRelayUntilItsOwnEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, "a", "b")
		a, b := must(Load(options(m, "a"))), must(Load(options(m, "b")))
		token := shortToken(m, 4*time.Hour)
		session := sessionAt(a, token)

		time.Sleep(4*time.Hour - time.Second)
		if _, err := b.AuthorizeRequest("sport/one", token); err == nil {
			t.Error("the token outlived its expiry")
		}
		g := must(b.AuthorizeRequest("", session))
		if !g.CanWatch("sport/one") || g.CanWatch("sport/two") || g.CanWatch("sport/one/more") || g.Publishes() || g.CanOperate("sport/one") {
			t.Errorf("the session allows %+v, and not just watching its channel", g.rights)
		}
		if again := sessionAt(b, session); again != "" {
			t.Error("a session renews itself")
		}
		if _, err := b.Authorize("sport/one", session); err == nil {
			t.Error("a session passes for a token")
		}

		time.Sleep(2 * time.Second)
		if _, err := b.AuthorizeRequest("sport/one", session); err == nil {
			t.Error("the session outlived its end")
		}
	})
}

func TestOnlyATokenThatSaysSoGivesASession(t *testing.T) {
	m := newMesh(t, "a")
	a := must(Load(options(m, "a")))
	for _, length := range []time.Duration{0, time.Second} {
		if sessionAt(a, shortToken(m, length)) != "" {
			t.Errorf("a token of a minute gave a session of %v", length)
		}
	}
	for _, length := range []time.Duration{-time.Hour, 2 * MaxSession} {
		if _, err := a.AuthorizeRequest("sport/one", shortToken(m, length)); err == nil {
			t.Errorf("a token with a session of %v was taken", length)
		}
	}
}

func TestASessionEndsWithItsTokensRights(t *testing.T) {
	m := newMesh(t, "a", "b")
	token := shortToken(m, time.Hour)
	session := sessionAt(must(Load(options(m, "a"))), token)
	reload := func(b *Store, revoked ...string) {
		o := options(m, "b")
		o.Revoked = revoked
		check(t, b.Reload(o))
	}
	for _, c := range []struct {
		what string
		end  func(*Store)
	}{
		{"its id is revoked", func(b *Store) { reload(b, "ticket") }},
		{"its token is", func(b *Store) { reload(b, token) }},
		{"a link that holds it is", func(b *Store) { reload(b, "https://b/hls/sport/one/video.list.m3u8?jwt="+session) }},
		{"another relay revokes it", func(b *Store) { b.AlsoRevoke(among(RevokedTokens([]string{"ticket"})...)) }},
		{"its key is deleted", func(b *Store) {
			others := must(os.ReadFile(newMesh(t).Path(TokenKeysFile)))
			check(t, os.WriteFile(filepath.Join(m.RelayDir("b"), TokenKeysFile), others, 0o600))
			reload(b)
		}},
	} {
		b := must(Load(options(m, "b")))
		must(b.AuthorizeRequest("sport/one", session))
		c.end(b)
		if _, err := b.AuthorizeRequest("sport/one", session); err == nil {
			t.Errorf("the session goes on when %s", c.what)
		}
	}
}

func TestOnlyARelayOfTheMeshMakesSessions(t *testing.T) {
	m, other := newMesh(t, "a"), newMesh(t, "a")
	a := must(Load(options(m, "a")))
	for what, text := range map[string]string{
		"another mesh's": sessionAt(must(Load(options(other, "a"))), shortToken(other, time.Hour)),
		"another seal":   sessionPrefix + must(a.Seal(map[string]string{"channel": "sport/one"})),
		"a token":        sessionPrefix + shortToken(m, time.Hour),
	} {
		if _, err := a.AuthorizeRequest("sport/one", text); err == nil {
			t.Errorf("%s passed for a session", what)
		}
	}
}

func TestARemovedRelaysSessionsLastOnlyAsFarAsTheirTokensBearThemOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, "a", "b")
		o := options(m, "b")
		o.Relays = []string{"b"}
		a, b := must(Load(options(m, "a"))), must(Load(o))
		signFor := func(path string, session int) string {
			return must(Sign(m.Path(SigningKeyFile), Claims{Scope: Scope{Watch: []string{path}}, HLSSession: session,
				RegisteredClaims: jwt.RegisteredClaims{ID: "ticket", ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Minute))}}))
		}
		token := signFor("sport/one", 3600)
		genuine, signer := sessionAt(a, token), must(a.AuthorizeRequest("sport/one", token)).token.signer
		forge := func(channel, token, id string, lasts time.Duration) string {
			return sessionPrefix + must(a.seal(session{channel, signer, token}, jwt.RegisteredClaims{ID: id, ExpiresAt: jwt.NewNumericDate(time.Now().Add(lasts))}))
		}
		forged := map[string]string{
			"with no token":                           forge("sport/one", "", "ticket", time.Hour),
			"of a token that allows none":             forge("sport/one", signFor("sport/one", 0), "ticket", 59*time.Second),
			"of another mesh's token":                 forge("sport/one", shortToken(newMesh(t), time.Hour), "ticket", time.Hour),
			"for another channel":                     forge("news", token, "ticket", time.Hour),
			"under another id":                        forge("sport/one", token, "other", time.Hour),
			"for longer than its token allows":        forge("sport/one", token, "ticket", 2*time.Hour),
			"of a token for more, which is not in it": sessionAt(a, signFor("sport", 3600)),
			"of a source's, which is not in it":       sessionAt(a, shortToken(m, time.Hour)),
		}
		for what, text := range forged {
			if _, err := b.AuthorizeRequest("", text); err == nil {
				t.Errorf("a session %s was taken from a removed relay", what)
			}
		}

		time.Sleep(59 * time.Minute)
		if g, err := b.AuthorizeRequest("", genuine); err != nil || !g.CanWatch("sport/one") {
			t.Errorf("a player's session ended with the removal of the relay at which it began: %v", err)
		}
		o.Pools.Revoked = []string{"a"}
		check(t, b.Reload(o))
		if _, err := b.AuthorizeRequest("", genuine); err == nil {
			t.Error("the session outlasted that relay's revocation")
		}
	})
}
