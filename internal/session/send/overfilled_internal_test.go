package send

import (
	"fmt"
	"net"
	"testing"

	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/transport"
)

type sessionFrom struct {
	transport.Session
	ip string
}

func (s sessionFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.ip), Port: 1} }

func TestOnlyOnePublicAddressIsTakenForOneLine(t *testing.T) {
	for _, c := range []struct {
		pattern   string
		addresses int
		want      bool
	}{{"203.0.113.%d", 1, true}, {"2001:db8::%d", 6, true}, {"203.0.113.%d", 2, false}, {"10.0.0.%d", 1, false}, {"198.18.0.%d", 1, false}} {
		peers := map[*Peer]float64{}
		for i := range 6 {
			peers[&Peer{Party: &admit.Party{Session: sessionFrom{ip: fmt.Sprintf(c.pattern, 1+i%c.addresses)}}}] = 1
		}
		if got := onOneLine(peers); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
