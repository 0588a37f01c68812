package ingest

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestACallerTriesEachAddressOfItsHostAndSetsUpItsSocket(t *testing.T) {
	listener, err := OpenSRT("127.0.0.1:0", url.Values{"mode": {"listener"}}, "sender", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Listener.Close()
	go func() {
		for req, err := listener.Caller(); err == nil; req, err = listener.Caller() {
			_, _ = req.Accept()
		}
	}()
	defer func(usual func(context.Context, string) ([]string, error)) { lookUpHost = usual }(lookUpHost)
	lookUpHost = func(context.Context, string) ([]string, error) { return []string{"::1", "0::1", "127.0.0.1"}, nil }

	var log bytes.Buffer
	_, port, _ := net.SplitHostPort(listener.Listener.Addr().String())
	caller, err := OpenSRT("both.test:"+port, url.Values{}, "receiver", slog.New(slog.NewTextHandler(&log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	conn, err := caller.Call(ctx)
	if err != nil || !strings.Contains(log.String(), "still trying") || strings.Contains(log.String(), "MTU") {
		t.Fatalf("%v:\n%s", err, &log)
	}
	conn.Close()
}
