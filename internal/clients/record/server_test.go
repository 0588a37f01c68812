package record

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener in virtual time.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if c, open := <-p; open {
		return c, nil
	}
	return nil, net.ErrClosed
}
func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return new(net.TCPAddr) }

// serve returns a way to connect to a server that grants only /yes.
func serve(t *testing.T, connections int) func() net.Conn {
	port, server := make(pipes), newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(map[bool]int{true: http.StatusNoContent, false: http.StatusUnauthorized}[r.URL.Path == "/yes"])
	}), connections, slog.New(slog.DiscardHandler))
	go server.Serve(port) //nolint:errcheck // it ends when it is closed
	t.Cleanup(func() { server.Close() })
	return func() net.Conn {
		near, far := net.Pipe()
		port <- far
		return near
	}
}

func answers(c net.Conn, path string) bool {
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", path)
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	synctest.Wait()
	return err == nil && answer.Body.Close() == nil
}

func TestConnectionsAreBoundedAndStrangersGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 20
		dial := serve(t, room)
		crowd := func(n int, path string) (conns []net.Conn) {
			for range n {
				if conns = append(conns, dial()); !answers(conns[len(conns)-1], path) {
					t.Fatal("a newcomer is not answered")
				}
			}
			return conns
		}
		open := func(conns []net.Conn, path string) (n int) {
			for _, c := range conns {
				if answers(c, path) {
					n++
				}
			}
			return n
		}
		viewers, strangers := crowd(10, "/yes"), crowd(100, "/no")
		if v, s := open(viewers, "/yes"), open(strangers, "/no"); v != 10 || s != 10 {
			t.Errorf("%d viewers and %d strangers are connected", v, s)
		}
		if n := open(append(append(viewers, crowd(100, "/yes")...), strangers...), "/no"); n != room {
			t.Errorf("%d are connected", n)
		}
	})
}

func TestARequestWhoseBodyNeverComesIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := serve(t, 20)(), time.Now()
		fmt.Fprint(c, "GET /no HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n")
		must(t, c.SetDeadline(began.Add(time.Minute)))
		if _, err := io.ReadAll(c); err != nil || time.Since(began) > 11*s {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// A stuck viewer reads nothing until its context is done.
type stuck struct {
	*httptest.ResponseRecorder
	ctx context.Context
}

func (s stuck) Write([]byte) (int, error) { <-s.ctx.Done(); return 0, s.ctx.Err() }

// askStuck makes many requests from one address, whose answers are never read.
func (r *rig) askStuck(link string, n int) {
	var viewers sync.WaitGroup
	r.t.Cleanup(viewers.Wait)
	for range n {
		request := httptest.NewRequest(http.MethodGet, "/hls/"+news+"/"+link, nil)
		request.RemoteAddr = "192.0.2.9:1"
		viewers.Go(func() { r.handler.ServeHTTP(stuck{httptest.NewRecorder(), r.t.Context()}, request) })
		synctest.Wait()
	}
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for what pools hold
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestSlowReadersHoldLittleAndLeaveOthersRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it is long")
	}
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
		const viewers = 15
		src.play(t, 2*time.Hour, r)
		link := "video.list.m3u8?" + settled(began)
		size, before := int64(len(r.get(link))), heap()
		r.askStuck(link, viewers)
		if each := (heap() - before) / viewers; each > size/3 {
			t.Errorf("each reader of %d bytes holds %d", size, each)
		}

		began, src.padding = time.Now(), 8<<20
		src.play(t, period, r)
		segment := r.list("video", settled(began))[0].link
		m.setFault(func(_ context.Context, _, key string, _ int) error { // as a real store does, it gives each reader a copy
			m.Lock()
			defer m.Unlock()
			if strings.HasSuffix(key, groupSuffix) {
				m.objects[key] = append([]byte(nil), m.objects[key]...)
			}
			return nil
		})
		before = heap()
		if r.askStuck(segment, 60); heap()-before > 256<<20 {
			t.Errorf("readers of a segment hold %d MB", (heap()-before)>>20)
		}
		r.get(segment)
	})
}
