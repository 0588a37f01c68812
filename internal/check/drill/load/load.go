// Package load plays a drill's sources and viewers against a mesh.
package load

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/drill/plan"
)

// Mesh is a running mesh, and a drill to play against it.
type Mesh struct {
	Plan  *plan.Plan
	Clock plan.Clock
	Hosts []string // HOST:PORT of each relay of the plan
	TLS   *tls.Config
	Token string
	// Homes says that viewers who have a line must connect from their own addresses.
	Homes bool
	// Network, if set, takes the place of this machine's.
	Network Network

	sockets *client.Sockets // for the QUIC viewers
	brake   brake
	pulse
}

var schemes = [...]string{plan.TLS: "tls", plan.QUIC: "moql", plan.WebSocket: "wss", plan.WebTransport: "https"}

func (m *Mesh) url(relay int, over plan.Transport) string {
	return schemes[over] + "://" + m.Hosts[relay] + "/"
}

// through returns the library's settings for some relays, reached over a line. The Home is zero on this machine's network.
func (m *Mesh) through(relays []int, over plan.Transport, l *line, h Home) client.Mesh {
	mesh := client.Mesh{InOrder: true, Token: m.Token, TLS: m.TLS, Sockets: m.sockets, Dial: l.from(h, nil), ListenPacket: h.ListenPacket, Logger: h.Logger, BeforeDial: m.awaitDial}
	for _, r := range relays {
		mesh.Relays = append(mesh.Relays, m.url(r, over))
	}
	return mesh
}

func (m *Mesh) until(ctx context.Context, t time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, m.Clock.Start().Add(t))
}
