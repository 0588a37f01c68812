package transport_test

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
)

func TestOnlyViewersGoWithoutThePostQuantumExchange(t *testing.T) {
	l, _ := listen(t, transport.Config{Dev: true})
	for _, c := range []struct {
		purpose transport.Purpose
		asked   []tls.CurveID
		want    tls.CurveID
	}{
		{transport.Join, nil, tls.CurveP256},
		{transport.Move, nil, tls.CurveP256},
		{transport.Move, []tls.CurveID{tls.X25519MLKEM768}, tls.X25519MLKEM768},
		{transport.Publish, nil, tls.X25519MLKEM768},
	} {
		var got tls.CurveID
		d := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true, CurvePreferences: c.asked, VerifyConnection: func(s tls.ConnectionState) error {
			got = s.CurveID
			return nil
		}}}
		must(d.DialFor(t.Context(), "tls://"+l.Addr().String(), c.purpose)).Close(0, "")
		if got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestFirstRequestDoesNotWaitForTheRelaysParameters(t *testing.T) {
	conf := auth.Dev("dev").ServerTLS()
	conf.NextProtos = []string{transport.Lite05}
	mute := must(tls.Listen("tcp", "127.0.0.1:0", conf))
	defer mute.Close()
	go func() { _, _ = io.Copy(io.Discard, must(mute.Accept())) }()
	s := must((&transport.Dialer{TLS: insecure}).DialFor(t.Context(), "tls://"+mute.Addr().String(), transport.Move))
	defer s.Close(0, "")
	must(must(s.OpenUni(t.Context())).Write(make([]byte, auth.MaxToken)))
	must(must(s.OpenBidi(t.Context())).Write([]byte("subscribe")))
}

func TestEarlyStreamsGetTheRelaysRealWindow(t *testing.T) {
	l, sessions := listen(t, transport.Config{Dev: true})
	s := must((&transport.Dialer{TLS: insecure}).DialFor(t.Context(), "tls://"+l.Addr().String(), transport.Publish))
	defer s.Close(0, "")
	uni, bidi := must(s.OpenUni(t.Context())), must(s.OpenBidi(t.Context()))
	await(t, sessions) // which reads nothing, and so grants no more
	must(uni.Write(make([]byte, 1<<20)))
	must(bidi.Write(make([]byte, 1<<20)))
}
