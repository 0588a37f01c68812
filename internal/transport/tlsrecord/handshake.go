// Package tlsrecord carries a server's TLS 1.3 connection once crypto/tls has made the
// handshake, as kernel TLS would. It has only the framing of RFC 8446, section 5; the
// cipher and the key derivation are the standard library's.
//
// crypto/tls copies what it sends twice on the way to a socket's queue, and keeps the
// handshake's buffers for the life of the connection. Here a record is sealed from
// where it was built straight into the queue, and an idle connection is two keys.
package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"

	"github.com/hitless/hitless/internal/transport/socket"
)

// Handshake is the connection to give to tls.Server. Finish or Keep must follow the
// handshake, and Finish needs a Config from Configure.
type Handshake struct {
	*socket.Conn
	finished bool

	// crypto/tls reads ahead if it can, so it is given no more than the record that it is in.
	header     [headerSize]byte
	read, size int // of that record

	secrets secrets
	probing bool
	probe   []byte
}

// Begin wraps a connection that is about to make a handshake.
func Begin(sock *socket.Conn) *Handshake { return &Handshake{Conn: sock} }

func (h *Handshake) Read(p []byte) (int, error) {
	if h.finished {
		return h.Conn.Read(p)
	}
	if h.read >= headerSize && h.read == h.size {
		h.read = 0
	}
	if h.read >= headerSize {
		n, err := h.Conn.Read(p[:min(len(p), h.size-h.read)])
		h.read += n
		return n, err
	}
	n, err := h.Conn.Read(p[:min(len(p), headerSize-h.read)])
	h.read += copy(h.header[h.read:], p[:n])
	h.size = headerSize + int(binary.BigEndian.Uint16(h.header[3:]))
	return n, err
}

func (h *Handshake) Write(p []byte) (int, error) {
	if h.probing {
		h.probe = bytes.Clone(p)
		return len(p), nil
	}
	return h.Conn.Write(p)
}

// secrets are the first application traffic secrets.
type secrets struct{ client, server []byte }

// Write takes one line of a key log.
func (s *secrets) Write(line []byte) (n int, err error) {
	switch fields := bytes.Fields(line); string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// Configure returns a copy of conf for this one handshake. Return it from
// GetConfigForClient, so that session tickets use the keys of the original.
func (h *Handshake) Configure(conf *tls.Config) *tls.Config {
	conf = conf.Clone()
	conf.KeyLogWriter = &h.secrets
	return conf
}

// Keep leaves the connection to crypto/tls.
func (h *Handshake) Keep() { h.finished, h.secrets = true, secrets{} }

// maxTickets bounds the records that a handshake sends under the application's key.
const maxTickets = 4

// Finish takes the connection from secure, which must not have been read or written, and
// must not be used again. For TLS 1.2 and ChaCha20 it returns secure itself.
func (h *Handshake) Finish(secure *tls.Conn) (net.Conn, error) {
	defer h.Keep()
	suite := suites[secure.ConnectionState().CipherSuite]
	if suite == nil {
		return secure, nil
	}
	c := &Conn{Conn: h.Conn, sock: h.Conn}
	if err := errors.Join(c.in.set(suite, h.secrets.client), c.out.set(suite, h.secrets.server)); err != nil {
		return nil, err
	}
	// To use a sequence number twice would give the key away. So the next one is not
	// assumed: it is the one that opens a record from crypto/tls, which is never sent.
	// Whatever it writes from now on goes nowhere.
	h.probing = true
	if _, err := secure.Write([]byte{0}); err != nil {
		return nil, err
	}
	for seq := range uint64(maxTickets + 1) {
		c.out.seq = seq
		if _, _, err := c.out.open(bytes.Clone(h.probe)); err == nil {
			c.out.seq = seq
			return c, nil
		}
	}
	return nil, errors.New("the handshake's keys do not open its records")
}
