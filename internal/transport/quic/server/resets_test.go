package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/testutils/simnet"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// Two machines may both listen on every address. To the key, the second is the first after a restart.
func TestATwinOnAnotherMachineGivesOutNoResetToken(t *testing.T) {
	knownbug.Always(t, "the twin's answer has the token")
	var first, twin resets
	for _, r := range []*resets{&first, &twin} {
		r.init([]byte("one name and key"), &net.UDPAddr{Port: 4443})
	}
	id := []byte("still-on")
	if bytes.HasSuffix(twin.answer(&packet.Header{Destination: id, Packet: make([]byte, 100)}), first.sign(id)[:signatureSize]) {
		t.Error("the twin's answer has the token that ends the first's connection")
	}
}

func TestAClientsStatelessResetEndsItsConnection(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		socket := simnet.NewSimConn(&net.UDPAddr{IP: net.IPv6loopback, Port: 3}, r)
		defer socket.Close()
		secure := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"test"}}
		client := &quic.Transport{Conn: socket, StatelessResetKey: &quic.StatelessResetKey{1}}
		if _, err := client.Dial(t.Context(), &net.UDPAddr{IP: net.IPv6loopback, Port: 1}, secure, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		c := r.conns()[0]
		restarted := &quic.Transport{Conn: socket, StatelessResetKey: client.StatelessResetKey}
		defer restarted.Close()
		_ = client.Close()
		if _, err := restarted.Listen(secure, nil); err != nil {
			t.Fatal(err)
		}
		heard := r.heard.Load()
		s, err := c.OpenUni(t.Context())
		if err == nil {
			err = s.WriteFrames(make([]byte, 100), nil, true)
		}
		if time.Sleep(time.Second); err != nil || r.heard.Load() == heard {
			t.Fatalf("the client sent no reset: %v", err)
		}
		if c.Context().Err() == nil {
			t.Error("the connection has outlived its client's reset")
		}
	})
}

func TestAResetWorksAfterTheSecretHasChanged(t *testing.T) {
	for _, after := range []time.Duration{0, 15 * time.Millisecond, time.Second} { // before the handshake, during it, and later
		withRig(t, 100, func(t *testing.T, r *rig) {
			time.AfterFunc(after, func() {
				r.SetRestartSecret([]byte("second"))
				r.SetRestartSecret([]byte("third"))
			})
			conn, err := r.dial("test")
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
			for _, c := range r.conns() {
				c.mu.Lock()
				c.state.Abandon(r.now(), "a crash")
				c.unlock()
			}
			if s, err := conn.OpenUniStream(); err == nil {
				_, _ = s.Write(make([]byte, 50))
			}
			time.Sleep(100 * time.Millisecond)
			if _, ok := errors.AsType[*quic.StatelessResetError](context.Cause(conn.Context())); !ok {
				t.Errorf("with a change after %v, the client got %v", after, context.Cause(conn.Context()))
			}
		})
	}
}
