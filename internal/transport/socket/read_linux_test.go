package socket

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
)

func TestARestEndsForAFullReadAndLeavesNoSmallOneWaiting(t *testing.T) {
	near, far := tcpPair(t)
	c := New(near)
	defer c.Close()
	defer far.Close()
	pass := func(size int) {
		t.Helper()
		// It is written late, so that the reader is likely to be waiting already.
		time.AfterFunc(10*time.Millisecond, func() { _, _ = far.Write(make([]byte, size)) })
		if size > largeBuffer {
			c.Rest(time.Now().Add(time.Minute))
		}
		_ = c.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadFull(c, make([]byte, size)); err != nil {
			t.Fatalf("reading %d bytes: %v", size, err)
		}
	}
	began := time.Now()
	pass(1)
	c.Rest(began.Add(30 * time.Millisecond))
	if rested := time.Since(began); rested < 30*time.Millisecond {
		t.Errorf("it rested for only %v", rested)
	}
	pass(1)
	pass(64 * largeBuffer) // more than the kernel holds, so that some arrives after the rest has begun
	pass(1)
	if took := time.Since(began); took >= time.Minute {
		t.Errorf("it took %v", took)
	}
}

// withheld keeps the last byte of each write back until the next.
type withheld struct {
	net.Conn
	on   bool
	last []byte
}

func (w *withheld) Write(p []byte) (int, error) {
	if !w.on {
		return w.Conn.Write(p)
	}
	all := slices.Concat(w.last, p)
	w.last = all[len(all)-1:]
	_, err := w.Conn.Write(all[:len(all)-1])
	return len(p), err
}

func TestTLSGoesOnWithARecordThatReadNowLeftUnfinished(t *testing.T) {
	near, far := tcpPair(t)
	c, line := New(near), &withheld{Conn: far}
	defer c.Close()
	defer far.Close()
	reader, writer := tls.Client(c, &tls.Config{InsecureSkipVerify: true}), tls.Server(line, auth.Dev("dev").ServerTLS())
	shaken := make(chan error)
	go func() { shaken <- writer.Handshake() }()
	if err, theirs := reader.Handshake(), <-shaken; err != nil || theirs != nil {
		t.Fatal(err, theirs)
	}
	line.on = true
	p := make([]byte, 100)
	_, _ = writer.Write([]byte{0})
	for i := range byte(20) {
		_, _ = writer.Write([]byte{i + 1})
		if n, err := reader.Read(p); err != nil || !bytes.Equal(p[:n], []byte{i}) {
			t.Fatalf("record %d came as %v, %v", i, p[:n], err)
		}
		if n, err := c.ReadNow(reader, p); n != 0 || err != nil {
			t.Fatalf("an unfinished record gave %d bytes, and %v", n, err)
		}
	}
}
