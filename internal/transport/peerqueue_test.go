package transport_test

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
)

func TestHellosThatNameTheMeshWaitTheirTurnAndHoldUpNoLink(t *testing.T) {
	store, queued, release := auth.Dev("a"), make(chan transport.Purpose, 32), make(chan struct{})
	defer close(release)
	queue := transport.HandshakeQueue{Cores: 1, Pause: func(p transport.Purpose) time.Duration {
		queued <- p
		<-release
		return 0
	}}
	var signed atomic.Int64
	mesh, linked := store.PeerServerTLS(), make(chan *tls.Conn, 32)
	certificate := mesh.GetCertificate
	mesh.NextProtos, mesh.GetCertificate = []string{transport.MeshALPN}, func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		signed.Add(1)
		return certificate(hello)
	}
	l, _ := listen(t, transport.Config{TLS: queue.Guard(store.ServerTLS()), MeshTLS: mesh, MeshPassword: store.Password, OnMesh: func(c *tls.Conn) { linked <- c }})
	dial := func(conf *tls.Config) {
		conf.NextProtos = append(conf.NextProtos, transport.MeshALPN)
		if conn, err := (&tls.Dialer{Config: conf}).DialContext(t.Context(), "tcp", l.Addr().String()); err == nil {
			_ = conn.Close()
		}
	}
	for range 20 {
		go dial(&tls.Config{InsecureSkipVerify: true, NextProtos: []string{"hitless-link", "hitless-peer-00"}})
	}
	if p := await(t, queued); p != transport.Peer {
		t.Errorf("a stranger waits as %q", p)
	}
	go dial(auth.Dev("b").PeerClientTLS())
	if _ = await(t, linked).Close(); signed.Load() != 1 {
		t.Errorf("%d key exchanges were made for one peer", signed.Load())
	}
}
