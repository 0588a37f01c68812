package auth

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newMesh(t testing.TB, relays ...string) Mesh {
	m := Mesh(t.TempDir())
	check(t, m.Init())
	for _, name := range relays {
		check(t, m.IssueRelay(name, []string{name + ".example"}))
	}
	return m
}

func options(m Mesh, name string) Options { return Options{Name: name, Dir: m.RelayDir(name)} }

func token(m Mesh, scope Scope) string {
	return must(Sign(m.Path(SigningKeyFile), Claims{Scope: scope}))
}

// handshake returns the names that the two ends learnt.
func handshake(t *testing.T, client, server *tls.Config) (serverName, clientName string, err error) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	c := tls.Client(must(net.Dial("tcp", ln.Addr().String())), client)
	s := tls.Server(must(ln.Accept()), server)
	defer c.Close()
	defer s.Close()
	done := make(chan error, 1)
	go func() { done <- s.HandshakeContext(t.Context()) }()
	err = errors.Join(c.HandshakeContext(t.Context()), <-done)
	return PeerName(c.ConnectionState()), PeerName(s.ConnectionState()), err
}

func TestANewTokenKeyDoesNotReplaceASetThatIsMissing(t *testing.T) {
	m := Mesh(t.TempDir())
	check(t, m.Init())
	check(t, os.Remove(m.Path(TokenKeysFile)))
	if err := m.AddTokenKey(); err == nil || !strings.Contains(err.Error(), TokenKeysFile) {
		t.Errorf("got %v", err)
	}
}

func TestPeersNeedTheMeshsCertificates(t *testing.T) {
	m, other := newMesh(t, "a", "b", "gone"), newMesh(t, "b")
	o := options(m, "a")
	o.Relays = []string{"a", "b"}
	a := must(Load(o))
	server, client, err := handshake(t, must(Load(options(m, "b"))).PeerClientTLS(), a.PeerServerTLS())
	if err != nil || server != "a" || client != "b" {
		t.Fatalf("got %q, %q, %v", server, client, err)
	}
	// Each stranger trusts a, so that only a's check can refuse the link.
	for name, stranger := range map[string]*Store{
		"another mesh": must(Load(options(other, "b"))),
		"dev":          Dev("b"),
		"removed":      must(Load(options(m, "gone"))),
	} {
		stranger.dev = true
		if _, _, err := handshake(t, stranger.PeerClientTLS(), a.PeerServerTLS()); err == nil {
			t.Errorf("accepted a peer from %s", name)
		}
		if _, _, err := handshake(t, a.PeerClientTLS(), stranger.PeerServerTLS()); err == nil {
			t.Errorf("dialled a peer from %s", name)
		}
	}
	if _, _, err := handshake(t, &tls.Config{InsecureSkipVerify: true}, a.PeerServerTLS()); err == nil {
		t.Error("accepted a peer without a certificate")
	}
	if _, err := Load(Options{Name: "a", Dir: m.RelayDir("b")}); err == nil || !strings.Contains(err.Error(), `for relay "b"`) {
		t.Errorf("loading b's credentials as a: %v", err)
	}
}

func TestReloadReachesExistingConfigsAndSurvivesBadFiles(t *testing.T) {
	m, web := newMesh(t, "a"), newMesh(t, "www")
	o := options(m, "a")
	s := must(Load(o))
	server := s.ServerTLS()
	viewer := func(m Mesh, host string) error {
		_, _, err := handshake(t, &tls.Config{RootCAs: must(LoadRoots(m.Path(CAFile))), ServerName: host}, server)
		return err
	}
	check(t, viewer(m, "a.example"))

	old := token(m, Scope{Watch: []string{""}})
	check(t, m.AddTokenKey())
	fresh := token(m, Scope{Watch: []string{""}})
	if _, err := s.Authorize("/", fresh); !errors.Is(err, errUnknownKey) {
		t.Fatalf("a token of a key not yet loaded: %v", err)
	}
	must(m.Share("a"))
	o.PublicCert, o.PublicKey = filepath.Join(web.RelayDir("www"), CertFile), filepath.Join(web.RelayDir("www"), KeyFile)
	check(t, s.Reload(o))

	check(t, os.WriteFile(filepath.Join(o.Dir, TokenKeysFile), []byte("{"), 0o600))
	if s.Reload(o) == nil {
		t.Fatal("reloaded a broken key file")
	}
	check(t, viewer(web, "www.example"))
	must(s.Authorize("/", old))
	must(s.Authorize("/", fresh))
}

func TestInitNeverReplacesTheAuthority(t *testing.T) {
	if err := newMesh(t).Init(); !errors.Is(err, os.ErrExist) {
		t.Fatal(err)
	}
}

func TestGrants(t *testing.T) {
	m := newMesh(t, "a")
	o := options(m, "a")
	o.Public = []string{"/free/"}
	s := must(Load(o))
	channels := []string{"news", "news/one", "news/two", "newsroom", "free/tv"}
	for _, c := range []struct {
		name, path     string
		scope          *Scope
		publish, watch string
	}{
		{"no token", "/", nil, "", "free/tv"},
		{"no token, private path", "/news", nil, "", ""},
		{"viewer", "/", &Scope{Watch: []string{"news"}}, "", "news news/one news/two free/tv"},
		{"source", "", &Scope{Root: "news", Publish: []string{"one"}}, "news/one", "free/tv"},
		{"path narrows", "/news//two/", &Scope{Publish: []string{""}, Watch: []string{"news"}}, "news/two", "news/two"},
		{"path beside the root", "/newsroom", &Scope{Root: "news", Watch: []string{""}}, "", ""},
		{"dots climb nowhere", "/news/..", &Scope{Watch: []string{"news/one"}}, "", ""},
	} {
		tok := ""
		if c.scope != nil {
			tok = token(m, *c.scope)
		}
		g, err := s.Authorize(c.path, tok)
		var publish, watch []string
		for _, channel := range channels {
			if g.CanPublish(channel) {
				publish = append(publish, channel)
			}
			if g.CanWatch(channel) {
				watch = append(watch, channel)
			}
		}
		if strings.Join(publish, " ") != c.publish || strings.Join(watch, " ") != c.watch || (err != nil) != (c.publish+c.watch == "") {
			t.Errorf("%s: publishes %v, watches %v, error %v", c.name, publish, watch, err)
		}
	}
	if got := (Grant{Root: "news"}).Channel("/one"); got != "news/one" {
		t.Errorf("Channel = %q", got)
	}
}

var secret = []byte("0123456789abcdef0123456789abcdef")

// sharedKeyStore has one HS256 key in the form that moq-token writes.
func sharedKeyStore(t testing.TB) *Store {
	m := newMesh(t, "a")
	key := `{"alg":"HS256","key_ops":["sign","verify"],"kty":"oct","kid":"k","scope":{"root":"news","get":[""],"put":["one"]},
		"k":"` + base64.RawURLEncoding.EncodeToString(secret) + `"}`
	check(t, os.WriteFile(filepath.Join(m.RelayDir("a"), TokenKeysFile), []byte(key), 0o600))
	return must(Load(options(m, "a")))
}

func hs256(claims jwt.MapClaims, key []byte) string {
	return must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key))
}

func TestTokensInMoqRelaysForm(t *testing.T) {
	s := sharedKeyStore(t)
	expires := time.Now().Add(time.Hour).Truncate(time.Second)
	g := must(s.Authorize("/", hs256(jwt.MapClaims{"root": "news", "put": "one", "get": "", "exp": expires.Unix()}, secret)))
	if !g.CanPublish("news/one") || g.CanPublish("news/two") || !g.CanWatch("news/two") || !g.Expires.Equal(expires) {
		t.Errorf("got %+v", g)
	}
	for name, tok := range map[string]string{
		"expired":      hs256(jwt.MapClaims{"get": "news", "exp": 1}, secret),
		"wrong secret": hs256(jwt.MapClaims{"get": "news"}, []byte("x")),
		"beyond scope": hs256(jwt.MapClaims{"put": "news"}, secret),
		"nothing":      hs256(jwt.MapClaims{"root": "news", "get": []string{}}, secret),
		"too long":     hs256(jwt.MapClaims{"get": "news", "x": strings.Repeat("x", MaxToken)}, secret),
		"unsigned":     must(jwt.NewWithClaims(jwt.SigningMethodNone, jwt.MapClaims{"get": "news"}).SignedString(jwt.UnsafeAllowNoneSignatureType)),
		"garbage":      "garbage.garbage.garbage",
	} {
		if _, err := s.Authorize("/", tok); !errors.Is(err, ErrUnauthorized) || strings.Contains(err.Error(), tok[:7]) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARememberedTokenStillExpiresAndDiesWithItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, "a")
		s := must(Load(options(m, "a")))
		claims := Claims{Scope: Scope{Watch: []string{"news"}}}
		lasting := token(m, claims.Scope)
		claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(time.Minute))
		brief := must(Sign(m.Path(SigningKeyFile), claims))
		expect := func(what, path, token string, want bool) {
			t.Helper()
			for range 2 {
				if g, err := s.AuthorizeRequest(path, token); g.CanWatch(path) != want {
					t.Errorf("%s: want %v, and the error is %v", what, want, err)
				}
			}
		}
		expect("in time", "news/one", brief, true)
		expect("another channel", "sport", brief, false)
		expect("another signature", "news/one", brief[:len(brief)-8]+lasting[len(lasting)-8:], false)
		time.Sleep(2 * time.Minute)
		expect("expired", "news/one", brief, false)
		expect("without an end", "news/one", lasting, true)
		check(t, s.Reload(options(newMesh(t, "a"), "a")))
		expect("after its key has gone", "news/one", lasting, false)
	})
}

func TestRememberedTokensAreBounded(t *testing.T) {
	var seen seenTokens
	for i := range maxSeen + 10 {
		seen.add([32]byte{byte(i), byte(i >> 8), byte(i >> 16)}, new(verified))
	}
	if len(seen.claims) != maxSeen {
		t.Errorf("%d tokens are held", len(seen.claims))
	}
}

func FuzzViewerNeverPublishes(f *testing.F) {
	s := sharedKeyStore(f)
	viewer := hs256(jwt.MapClaims{"get": "news/one"}, secret)
	f.Add("/news", "one", viewer)
	f.Add("//", "news/one/../two", "a.b.c")
	f.Fuzz(func(t *testing.T, path, relative, other string) {
		for _, tok := range []string{viewer, other} {
			g, _ := s.Authorize(path, tok)
			channel := g.Channel(relative)
			if g.CanPublish(channel) || g.CanWatch(channel) && !strings.HasPrefix(channel+"/", "news/one/") {
				t.Fatalf("%+v allows too much of %q", g, channel)
			}
		}
	})
}

func BenchmarkAuthorize(b *testing.B) {
	m := newMesh(b, "a")
	run := func(name string, s *Store, tok string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(s.Authorize("/", tok))
			}
		})
	}
	run("ES256", must(Load(options(m, "a"))), token(m, Scope{Watch: []string{"news"}}))
	run("HS256", sharedKeyStore(b), hs256(jwt.MapClaims{"get": "news"}, secret))
}

func TestRestartSecretLastsAndIsTheRelaysOwn(t *testing.T) {
	m := newMesh(t, "a", "b")
	secret := func(m Mesh, name string) string { return string(must(Load(options(m, name))).RestartSecret()) }
	a, dev := secret(m, "a"), string(Dev("a").RestartSecret())
	if a != secret(m, "a") || dev != string(Dev("a").RestartSecret()) {
		t.Error("a restart changes the secret")
	}
	if a == secret(m, "b") || a == secret(newMesh(t, "a"), "a") || a == dev {
		t.Error("the secret can be had without the relay's key")
	}
}
