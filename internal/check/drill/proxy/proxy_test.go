package proxy_test

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/proxy"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// connect returns a link and the two ends of a connection through it.
func connect(t *testing.T, line scenario.Line) (link *proxy.Link, near, far net.Conn) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	target, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer target.Close()
	link, err = proxy.Listen(t.Context(), target.Addr().String(), line, 1)
	must(err)
	near, err = net.Dial("tcp", link.Addr())
	must(err)
	far, err = target.Accept()
	must(err)
	t.Cleanup(func() { near.Close(); far.Close(); link.Close() })
	return link, near, far
}

// pass sends n bytes, and returns what the other end's read says within a time.
func pass(from, to net.Conn, n int, within time.Duration) error {
	go func() { _, _ = from.Write(make([]byte, n)) }()
	_ = to.SetReadDeadline(time.Now().Add(within))
	_, err := io.ReadFull(to, make([]byte, max(n, 1)))
	return err
}

func TestDelayRateAndLossHoldDataUp(t *testing.T) {
	for name, line := range map[string]scenario.Line{
		"delay": {RTT: 200 * time.Millisecond},
		"rate":  {Rate: 8e6},
		"loss":  {RTT: 60 * time.Millisecond, Loss: 1},
	} {
		link, near, far := connect(t, line)
		start := time.Now()
		err := pass(near, far, 100_000, time.Minute)
		if took := time.Since(start); err != nil || took < 100*time.Millisecond || link.Forward.Bytes() != 100_000 {
			t.Errorf("%s: %d bytes took %v (%v), want 100 ms or more", name, link.Forward.Bytes(), took, err)
		}
	}
}

func TestCutHidesDataAndCloseUntilItHeals(t *testing.T) {
	link, near, far := connect(t, scenario.Line{})
	link.Forward.Shut(false)
	if err := pass(far, near, 10, time.Minute); err != nil {
		t.Errorf("the other way: %v", err)
	}
	if _, err := near.Write([]byte("held")); err != nil {
		t.Fatal(err)
	}
	near.Close()
	if err := pass(near, far, 0, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("through the cut: %v", err)
	}
	link.Forward.Shut(true)
	_ = far.SetReadDeadline(time.Now().Add(time.Minute))
	if got, err := io.ReadAll(far); string(got) != "held" || err != nil {
		t.Errorf("after healing: %q, %v", got, err)
	}
}

func TestResetClosesBothEnds(t *testing.T) {
	link, near, far := connect(t, scenario.Line{})
	link.Reset()
	for _, end := range []net.Conn{near, far} {
		if err := pass(end, end, 0, time.Minute); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("an end is still open: %v", err)
		}
	}
}
