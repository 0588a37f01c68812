package record

import (
	"container/list"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/transport/socket"
)

// Server returns one for viewers, which leaves the recording the files and the memory that it needs.
func (r *Recorder) Server(handler http.Handler) *http.Server {
	const filesOfAChannel, otherFiles, bytesEach, least = 4, 64, 128 << 10, 16
	files := socket.FileLimit() - store.MostCalls - otherFiles - filesOfAChannel*len(r.channels)
	return newServer(handler, max(least, min(files, int(min(machine.Memory()/8/bytesEach, 1<<20)))), r.Log)
}

func newServer(handler http.Handler, connections int, log *slog.Logger) *http.Server {
	d := &door{room: connections, places: map[net.Conn]place{}}
	type connKey struct{}
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodOptions { // which takes no token
				w = &answer{w, func() { d.admit(r.Context().Value(connKey{}).(net.Conn)) }}
			}
			handler.ServeHTTP(w, r)
		}),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState:   d.note,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// A door bounds a server's connections. To make room it closes those that have shown no right to watch, and then those that are idle.
type door struct {
	mu                    sync.Mutex
	room                  int
	places                map[net.Conn]place
	strangers, idle, busy list.List // of net.Conn, the oldest first
}

type place struct {
	in *list.List
	at *list.Element
}

// move puts a connection last in a list, or for nil in none.
func (d *door) move(c net.Conn, to *list.List) {
	if p, ok := d.places[c]; ok {
		p.in.Remove(p.at)
		delete(d.places, c)
	}
	if to != nil {
		d.places[c] = place{to, to.PushBack(c)}
	}
}

func (d *door) admit(c net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, open := d.places[c]; open {
		d.move(c, &d.busy)
	}
}

// note is called for a new connection before the next is accepted.
func (d *door) note(c net.Conn, state http.ConnState) {
	var closed net.Conn
	d.mu.Lock()
	switch in := d.places[c].in; {
	case state == http.StateNew:
		if d.move(c, &d.strangers); len(d.places) > d.room {
			from := &d.strangers
			if from.Len() <= d.room/4 && d.idle.Len() > 0 { // a viewer is one too, until its first answer
				from = &d.idle
			}
			closed = from.Front().Value.(net.Conn)
			d.move(closed, nil)
		}
	case state == http.StateClosed:
		d.move(c, nil)
	case state == http.StateIdle && in == &d.busy:
		d.move(c, &d.idle)
	case state == http.StateActive && in == &d.idle:
		d.move(c, &d.busy)
	}
	d.mu.Unlock()
	if secured, ok := closed.(*tls.Conn); ok {
		closed = secured.NetConn() // its farewell could block
	}
	if closed != nil {
		closed.Close()
	}
}

// An answer calls granted if it is no refusal.
type answer struct {
	http.ResponseWriter
	granted func()
}

func (a *answer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *answer) WriteHeader(status int) {
	a.begin(status)
	a.ResponseWriter.WriteHeader(status)
}

func (a *answer) Write(body []byte) (int, error) {
	a.begin(http.StatusOK)
	return a.ResponseWriter.Write(body)
}

func (a *answer) begin(status int) {
	if a.granted != nil && status < http.StatusBadRequest {
		a.granted()
	}
	a.granted = nil
}
