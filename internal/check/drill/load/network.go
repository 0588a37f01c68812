package load

import (
	"context"
	"log/slog"
	"net"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// Network stands in for this machine's.
type Network interface {
	Viewer(*plan.Viewer) Home
	Source(s *plan.Source, life int) Home
}

// Home is where one viewer or source is on a Network.
type Home struct {
	Dial         func(ctx context.Context, network, addr string) (net.Conn, error)
	ListenPacket func() (net.PacketConn, error)
	Logger       *slog.Logger
}
