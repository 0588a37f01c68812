package quicmux

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/quic-go/quic-go"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport/mux"
)

func TestStreamCreditReturnsInBatches(t *testing.T) {
	const limit = creditBatch + 4
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	conf := auth.Dev("dev").ServerTLS()
	conf.NextProtos = []string{"test"}
	l, err := quic.ListenAddr("127.0.0.1:0", conf, &quic.Config{MaxIncomingUniStreams: limit, RequireStreamCreditRelease: true})
	check(err)
	defer l.Close()
	peer, err := quic.DialAddr(t.Context(), l.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: conf.NextProtos}, nil)
	check(err)
	conn, err := l.Accept(t.Context())
	check(err)
	s, read := Raw(conn, mux.Info{Over: mux.QUIC}, 0, nil), make(chan error)
	defer s.Close(0, "")
	s.Accept(func(r mux.RecvStream) {
		_, err := io.ReadAll(r)
		read <- err
	}, func(b mux.Stream) { _ = b.Close() })
	pass := func(streams int) {
		for range streams {
			str, err := peer.OpenUniStreamSync(t.Context())
			check(err)
			check(str.Close())
			check(<-read)
		}
	}

	pass(creditBatch - 1)
	echo, err := peer.OpenStream() // its answer follows any credit
	check(err)
	check(echo.Close())
	_, err = io.ReadAll(echo)
	check(err)
	var spare []*quic.SendStream
	for str, err := peer.OpenUniStream(); err == nil; str, err = peer.OpenUniStream() {
		spare = append(spare, str)
	}
	if want := limit - creditBatch + 1; len(spare) != want {
		t.Fatalf("the peer may open %d more streams, want %d", len(spare), want)
	}
	for _, str := range spare {
		check(str.Close())
		check(<-read)
	}
	pass(3 * limit)
}
