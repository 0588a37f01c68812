package transport_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

func TestHTTP3IsServedByTheSameHandler(t *testing.T) {
	_, segment := randomFrames(1, 20, 100_000)
	l, _ := listen(t, transport.Config{Dev: true, Ledger: ledger.New(1<<30, 4), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		transport.Allow(r)
		switch w.Header().Set("Seen", r.URL.RawQuery+r.Header.Get("Cookie")); r.URL.Path {
		case "/shared":
			for _, piece := range [][]byte{segment[:10], nil, segment[10:]} {
				_ = transport.WriteBody(w, r, piece)
			}
		case "/copied":
			_, _ = w.Write(segment[:10])
			_, _ = w.Write(segment[10:])
		case "/abort":
			panic(http.ErrAbortHandler)
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	})})
	client := &http3.Transport{TLSClientConfig: insecure.Clone()}
	defer client.Close()
	ask := func(method, path, cookie string) (status int, body []byte) {
		r := must(http.NewRequestWithContext(t.Context(), method, "https://"+l.Addr().String()+path+"?q", nil))
		r.Header["Cookie"] = []string{"a=1", cookie}
		answer, err := client.RoundTrip(r)
		if err != nil {
			return 0, nil
		}
		defer answer.Body.Close()
		if seen := answer.Header.Get("Seen"); answer.StatusCode == http.StatusOK && seen != "qa=1; b=2" {
			t.Errorf("the handler saw %q", seen)
		}
		return answer.StatusCode, must(io.ReadAll(answer.Body))
	}
	for _, c := range []struct {
		method, path, cookie string
		status               int
		body                 []byte
	}{
		{http.MethodGet, "/abort", "b=2", 0, nil},
		{http.MethodGet, "/shared", strings.Repeat("b", 33_000), http.StatusRequestHeaderFieldsTooLarge, nil},
		{http.MethodGet, "/shared", "b=2", http.StatusOK, segment},
		{http.MethodGet, "/copied", "b=2", http.StatusOK, segment},
		{http.MethodHead, "/copied", "b=2", http.StatusOK, nil},
	} {
		if status, body := ask(c.method, c.path, c.cookie); status != c.status || !bytes.Equal(body, c.body) {
			t.Errorf("%s %s: %d, with %d bytes", c.method, c.path, status, len(body))
		}
	}
	for i := range 1200 { // more than may be open at once
		if status, _ := ask(http.MethodGet, "/other", "b=2"); status != http.StatusNotFound {
			t.Fatalf("request %d: %d", i, status)
		}
	}
}

func TestAClientThatBreaksHTTP3IsToldHow(t *testing.T) {
	l, _ := listen(t, transport.Config{Dev: true})
	conf := insecure.Clone()
	conf.NextProtos = []string{http3.NextProtoH3}
	const control = "\x00\x04\x00"
	for name, c := range map[string]struct {
		uni, request string
		want         http3.ErrCode
	}{
		"no settings":            {"\x00\x07\x01\x00", "", http3.ErrCodeMissingSettings},
		"a setting of HTTP/2":    {"\x00\x04\x02\x02\x00", "", http3.ErrCodeSettingsError},
		"settings twice":         {control + "\x04\x00", "", http3.ErrCodeFrameUnexpected},
		"the control stream end": {control, "", http3.ErrCodeClosedCriticalStream},
		"a push cancelled":       {control + "\x03\x01\x00", "", http3.ErrCodeIDError},
		"a long GOAWAY":          {control + "\x07\x02\x00\x00", "", http3.ErrCodeFrameError},
		"a push":                 {"\x01", "", http3.ErrCodeStreamCreationError},
		"a body first":           {"", "\x00\x01x", http3.ErrCodeFrameUnexpected},
		"half a frame":           {"", "\x01\x05x", http3.ErrCodeFrameError},
		"a dynamic table":        {"", "\x01\x03\x02\x00\x80", http3.ErrCodeQPACKDecompressionFailed},
	} {
		conn := must(quic.DialAddr(t.Context(), l.Addr().String(), conf, nil))
		var s io.WriteCloser = must(conn.OpenStream())
		if c.uni != "" {
			s = must(conn.OpenUniStream())
		}
		_, _ = io.WriteString(s, c.uni+c.request)
		_ = s.Close()
		_, err := conn.AcceptStream(t.Context())
		if got, ok := errors.AsType[*quic.ApplicationError](err); !ok || http3.ErrCode(got.ErrorCode) != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
