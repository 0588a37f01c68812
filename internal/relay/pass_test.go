package relay

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// securedRelay starts a relay whose secret for passes is "of" and its name.
func securedRelay(t *testing.T, dir auth.Mesh, name string, peers ...link.Peer) (*Relay, *auth.Store) {
	must(0, dir.IssueRelay(name, nil))
	store := must(auth.Load(auth.Options{Name: name, Dir: dir.RelayDir(name)}))
	machine := ThisMachine()
	tcp, udp, err := transport.Bind("127.0.0.1:0")
	machine.Bind = func(string) (net.Listener, []net.PacketConn, error) { return tcp, udp, nil }
	r := must(Start(Config{
		Machine: machine, Name: name, Address: must(tcp, err).Addr().String(), PublicAddress: true, Auth: store, Peers: peers,
		Viewers: viewer.Options{PassSecret: "of " + name}, Log: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(func() { _ = r.Close() })
	return r, store
}

func TestAViewerBringsItsRelaysPassToItsSuccessor(t *testing.T) {
	dir := auth.Mesh(t.TempDir())
	must(0, dir.Init())
	home, _ := securedRelay(t, dir, "home")
	successor, store := securedRelay(t, dir, "successor", link.Peer{Addr: home.Addr().String(), Cost: 1})
	shown, authorize := make(chan string, 100), successor.sessions.AuthorizePass
	successor.sessions.AuthorizePass = func(relay, pass, path, token string) (auth.Grant, error) {
		shown <- relay + " " + pass
		return authorize(relay, pass, path, token)
	}

	mesh := func(scope auth.Scope) client.Mesh {
		token := must(auth.Sign(dir.Path(auth.SigningKeyFile), auth.Claims{Scope: scope}))
		return client.Mesh{Relays: []string{"tls://" + home.Addr().String()}, Token: token, TLS: &tls.Config{InsecureSkipVerify: true}}
	}
	source := must(client.NewPublisher(client.PublisherConfig{Mesh: mesh(auth.Scope{Publish: []string{"news"}}), Channel: "news"}))
	defer source.Abort()
	catalog := must(source.AddTrack(client.TrackConfig{Name: "catalog.json", Timescale: 1000, State: true}))
	must(0, errors.Join(catalog.Begin(1), catalog.Write(0, []byte("{}")), catalog.Finish()))
	watching := mesh(auth.Scope{Watch: []string{"news"}})
	w := must(client.NewWatcher(client.WatcherConfig{Mesh: watching}))
	defer w.Close()
	must(w.Subscribe("news", "catalog.json", client.SubscribeOptions{}))
	select {
	case got := <-shown:
		if want := "home " + must(store.Authorize("/", watching.Token)).Pass("of home"); got != want {
			t.Errorf("it showed %q, not %q", got, want)
		}
	case <-time.After(time.Minute):
		t.Error("it showed none")
	}
}

func TestARelayThatWasRemovedCanMakeNoPass(t *testing.T) {
	knownbug.Always(t, "a token that nobody signed is still taken")
	dir := auth.Mesh(t.TempDir())
	must(0, errors.Join(dir.Init(), dir.IssueRelay("removed", nil)))
	a, storeA := securedRelay(t, dir, "a")
	b, storeB := securedRelay(t, dir, "b", link.Peer{Addr: a.Addr().String(), Cost: 1})

	// This takes only the public key among a relay's credentials, and the secret that a tells all of its site.
	var keys jose.JSONWebKeySet
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(dir.RelayDir("removed"), auth.TokenKeysFile))), &keys))
	token := must(auth.Sign(dir.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Watch: []string{"news"}}}))
	token = token[:strings.LastIndex(token, ".")] + ".AAAA"
	mac := hmac.New(sha256.New, []byte("of a"))
	mac.Write(fmt.Appendf(nil, "%s%sfalse", sha256.Sum256([]byte(token)), must(jose.JSONWebKey{Key: keys.Keys[0].Key, Algorithm: keys.Keys[0].Algorithm}.MarshalJSON())))
	comesToBe := func(taken bool, within time.Duration) bool {
		for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if _, err := b.sessions.AuthorizePass("a", base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:16]), "/", token); (err == nil) == taken {
				return true
			}
		}
		return false
	}
	if !comesToBe(true, time.Minute) {
		t.Fatal("the pass was never any good")
	}
	for name, store := range map[string]*auth.Store{"a": storeA, "b": storeB} {
		must(0, store.Reload(auth.Options{Name: name, Dir: dir.RelayDir(name), Relays: []string{"a", "b"}}))
	}
	if !comesToBe(false, 3*time.Second) {
		t.Error("a token that nobody signed is still taken")
	}
}
