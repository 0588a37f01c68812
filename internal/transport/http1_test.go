package transport_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

func serveHTTP1(t *testing.T, handler http.HandlerFunc) *tls.Conn {
	l, _ := listen(t, transport.Config{Dev: true, Handler: handler})
	conn := must(tls.Dial("tcp", l.Addr().String(), offering("http/1.1")))
	t.Cleanup(func() { _ = conn.Close() })
	must(0, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func requestFor(path string) string { return "GET /" + path + " HTTP/1.1\r\nHost: a\r\n\r\n" }

func TestPipelinedAnswersOfAnySizeComeWholeAndInOrder(t *testing.T) {
	t.Parallel()
	media := make([]byte, 1<<20)
	must(rand.NewChaCha8([32]byte{}).Read(media))
	conn := serveHTTP1(t, func(w http.ResponseWriter, r *http.Request) {
		transport.Allow(r)
		size := must(strconv.Atoi(r.URL.Path[1:]))
		if w.Header().Set("Content-Length", r.URL.Path[1:]); size%2 == 1 {
			r.Context().Done() // the library's read then takes a byte of the next request
		}
		_ = transport.WriteBody(w, r, media[:size/3])
		_ = transport.WriteBody(w, r, media[size/3:size])
	})
	sizes, requests := []int{0, 1, 4095, 4096, 16385, 126 << 10, 378<<10 + 1, 1 << 20, 2}, ""
	for _, size := range sizes {
		requests += requestFor(strconv.Itoa(size))
	}
	// The library's buffer then has room for one byte.
	requests = strings.Replace(requests, "Host: a\r\n", "Host: a\r\nX: "+strings.Repeat("x", 4092)+"\r\n", 1)
	must(io.WriteString(conn, requests))
	answers := bufio.NewReader(conn)
	for _, size := range sizes {
		answer, err := http.ReadResponse(answers, nil)
		must(0, err)
		if body := must(io.ReadAll(answer.Body)); !bytes.Equal(body, media[:size]) {
			t.Fatalf("the answer of %d bytes has %d, or others", size, len(body))
		}
		_ = answer.Body.Close()
	}
}

func TestAHandlerThatWaitsHearsThatItsClientHasLeft(t *testing.T) {
	t.Parallel()
	asked, heard := make(chan struct{}), make(chan struct{})
	conn := serveHTTP1(t, func(_ http.ResponseWriter, r *http.Request) {
		close(asked)
		<-r.Context().Done()
		close(heard)
	})
	must(io.WriteString(conn, requestFor("")))
	<-asked
	_ = conn.Close()
	select {
	case <-heard:
	case <-time.After(time.Minute):
		t.Fatal("it still waits")
	}
}

func TestAWriteOnHTTP1EndsAtItsDeadline(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	failed := make(chan error, 1)
	conn := serveHTTP1(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		failed <- transport.WriteBody(w, r, make([]byte, size))
	})
	must(io.WriteString(conn, requestFor("")))
	select {
	case err := <-failed:
		if err == nil {
			t.Fatal("a client that reads nothing took it all")
		}
	case <-time.After(time.Minute):
		t.Fatal("it still waits")
	}
}
