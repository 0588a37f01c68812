package transport_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/hitless/hitless/internal/transport"
)

type keptAlive struct {
	net.Conn
	on bool
}

func (c *keptAlive) SetKeepAlive(on bool) error {
	c.on = on
	return nil
}

func TestAClientThatTakesNoNoticesLeavesTCPsKeepAlivesOn(t *testing.T) {
	l, _ := listen(t, transport.Config{Dev: true})
	conn := &keptAlive{on: true}
	dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}
	dialer.NetDial = func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
		conn.Conn, err = new(net.Dialer).DialContext(ctx, network, addr)
		return conn, err
	}
	s, err := dialer.Dial(t.Context(), "tls://"+l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close(0, "")
	if !conn.on {
		t.Error("they were turned off")
	}
}
