package relay

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestAViewerBringsItsRelaysPassToItsSuccessor(t *testing.T) {
	dir := auth.Mesh(t.TempDir())
	must(0, dir.Init())
	var store *auth.Store
	secured := func(name string, peers ...link.Peer) *Relay {
		must(0, dir.IssueRelay(name, nil))
		store = must(auth.Load(auth.Options{Name: name, Dir: dir.RelayDir(name)}))
		machine := ThisMachine()
		tcp, udp, err := transport.Bind("127.0.0.1:0")
		machine.Bind = func(string) (net.Listener, []net.PacketConn, error) { return tcp, udp, nil }
		r := must(Start(Config{
			Machine: machine, Name: name, Address: must(tcp, err).Addr().String(), PublicAddress: true, Auth: store, Peers: peers,
			Viewers: viewer.Options{PassSecret: "of " + name}, Log: slog.New(slog.DiscardHandler),
		}))
		t.Cleanup(func() { _ = r.Close() })
		return r
	}
	home := secured("home")
	successor := secured("successor", link.Peer{Addr: home.Addr().String(), Cost: 1})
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
