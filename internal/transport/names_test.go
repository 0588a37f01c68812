package transport_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/hitless/hitless/internal/transport"
)

func TestTLSTakesAProtocolWithAQMuxDraftBeforeIt(t *testing.T) {
	l, sessions := listen(t, transport.Config{Dev: true})
	for _, name := range []string{"qmux-02." + transport.Lite05, "qmux-01." + transport.Lite05} {
		conf := insecure.Clone()
		conf.NextProtos = []string{name}
		conn := must(tls.Dial("tcp", l.Addr().String(), conf))
		if got, s := conn.ConnectionState().NegotiatedProtocol, await(t, sessions); got != name || s.Protocol() != transport.Lite05 {
			t.Errorf("%s gave %q, and a session of %q", name, got, s.Protocol())
		}
		_ = conn.Close()
	}
}

// A browser goes on with its WebSocket attempt only if the request itself fails.
func TestWebTransportWithNoProtocolInCommonIsRefusedBeforeTheUpgrade(t *testing.T) {
	l, _ := listen(t, transport.Config{Dev: true})
	for _, offered := range [][]string{nil, {"moq-lite-03"}} {
		conf := insecure.Clone()
		conf.NextProtos = []string{http3.NextProtoH3}
		conn := must(quic.DialAddr(t.Context(), l.Addr().String(), conf, &quic.Config{EnableDatagrams: true, EnableStreamResetPartialDelivery: true, RequireStreamCreditRelease: true}))
		client := must((&webtransport.Transport{ApplicationProtocols: offered}).NewClientConn(conn))
		resp, _, err := client.Dial(t.Context(), "https://"+l.Addr().String()+"/", nil) //nolint:bodyclose // closed with the connection
		if err == nil || resp == nil || resp.StatusCode != http.StatusBadRequest {
			t.Errorf("offering %q gave %+v, %v", offered, resp, err)
		}
		_ = conn.CloseWithError(0, "")
	}
}
