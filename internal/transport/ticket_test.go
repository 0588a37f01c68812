package transport_test

import (
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"testing"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
)

func TestRelaysThatShowOneCertificateTakeEachOthersTickets(t *testing.T) {
	mesh := auth.Mesh(t.TempDir())
	must(0, mesh.Init())
	for _, name := range []string{"a", "b", "c"} {
		must(0, mesh.IssueRelay(name, []string{"a.example", "b.example", "c.example"}))
	}
	for scheme := range kinds {
		if scheme == "ws" {
			continue
		}
		ctx := transport.WithTicket(t.Context(), new(transport.Ticket))
		for _, relay := range []struct {
			name, shows, scheme string
			resumes             bool
		}{{"a", "a", "tls", false}, {"b", "a", scheme, true}, {"c", "c", scheme, false}} {
			shown := mesh.RelayDir(relay.shows)
			store := must(auth.Load(auth.Options{
				Name: relay.name, Dir: mesh.RelayDir(relay.name),
				PublicCert: filepath.Join(shown, auth.CertFile), PublicKey: filepath.Join(shown, auth.KeyFile),
			}))
			l, sessions := listen(t, transport.Config{TLS: store.ServerTLS()})
			resumed := make(chan bool, 1)
			d := transport.Dialer{TLS: &tls.Config{
				RootCAs: must(auth.LoadRoots(mesh.Path(auth.CAFile))), ServerName: relay.name + ".example",
				VerifyConnection: func(cs tls.ConnectionState) error { resumed <- cs.DidResume; return nil },
			}}
			client := must(d.DialFor(ctx, relay.scheme+"://"+l.Addr().(*net.TCPAddr).String(), transport.Join))
			defer client.Close(0, "")
			read := make(chan error, 1) // the ticket comes before any stream
			client.Accept(func(s transport.RecvStream) { _, err := io.ReadAll(s); read <- err }, func(transport.Stream) {})
			server := await(t, sessions)
			server.Accept(func(transport.RecvStream) {}, func(transport.Stream) {})
			must(0, must(server.OpenUni(ctx)).WriteFrames([]byte("x"), nil, true))
			if must(0, await(t, read)); <-resumed != relay.resumes {
				t.Errorf("wrong at %+v", relay)
			}
		}
	}
}
