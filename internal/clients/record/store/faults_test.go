package store

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

type handlerTransport http.HandlerFunc

func (h handlerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if h(w, r); r.Context().Err() != nil {
		return nil, &net.OpError{Op: "write", Err: r.Context().Err()}
	}
	return w.Result(), nil
}

// behind returns a bucket that needs no network. Each request goes to front, which may pass it on.
func behind(t *testing.T, front func(w http.ResponseWriter, r *http.Request, server http.Handler)) *bucket {
	backend := s3mem.New()
	must(t, backend.CreateBucket("archive"))
	b, err := openBucket("archive", S3{Endpoint: "http://127.0.0.1:1", AccessKey: "test", SecretKey: "test-secret"})
	must(t, err)
	server := gofakes3.New(backend).Server()
	b.transport = handlerTransport(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Content-Length", strconv.FormatInt(r.ContentLength, 10))
		front(w, r, server)
	})
	return b
}

type slowly struct {
	io.ReadCloser
	ctx   context.Context
	pause time.Duration
}

func (s slowly) Read(p []byte) (int, error) {
	select {
	case <-time.After(s.pause):
		return s.ReadCloser.Read(p[:min(len(p), 1000)])
	case <-s.ctx.Done():
		return 0, s.ctx.Err()
	}
}

func TestAWriteMayBeSlowButNotSilent(t *testing.T) {
	for pause, fails := range map[time.Duration]bool{time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			b, began := behind(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				r.Body = slowly{r.Body, r.Context(), pause}
				server.ServeHTTP(w, r)
			}), time.Now()
			err := b.Create(t.Context(), "group", make([]byte, 100_000))
			if took := time.Since(began); (err != nil) != fails || fails != (took <= silenceLimit) {
				t.Errorf("with a kilobyte each %v, it took %v: %v", pause, took, err)
			}
		})
	}
}

func TestAConflictOfConditionalWritesIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conflicts := 0
		b := behind(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if conflicts++; conflicts > 3 {
				server.ServeHTTP(w, r)
				return
			}
			http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
		})
		must(t, b.Create(t.Context(), "format", []byte("1")))
	})
}

func TestAGatewayWithNoRouteIsAnOutageAndTheServersClockIsFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		routed := true
		b := behind(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if w.Header().Set("Date", time.Now().Add(time.Minute).UTC().Format(http.TimeFormat)); routed {
				server.ServeHTTP(w, r)
			} else {
				http.NotFound(w, r)
			}
		})
		must(t, b.Put(t.Context(), "id", []byte("one")))
		b.Pin("id", []byte("one"))
		must(t, b.Put(t.Context(), "group", []byte("media")))
		routed = false
		time.Sleep(time.Second)
		if _, err := b.Get(t.Context(), "group"); !errors.Is(err, ErrAbsent) || time.Until(b.Now()) != time.Minute {
			t.Errorf("it gives %v, and its clock is %v ahead", err, time.Until(b.Now()))
		}
	})
}

func TestAFolderThatHangsHoldsFewThreadsAndNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, err := openFolder(t.TempDir())
		must(t, err)
		var hung atomic.Int64
		f.sync = func(*os.File) error { hung.Add(1); <-t.Context().Done(); return os.ErrClosed }
		for range 2 * MostCalls {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := f.List(ctx, ""); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
			cancel()
		}
		if hung.Load() != MostCalls {
			t.Errorf("%d calls hang", hung.Load())
		}
	})
}

func TestAFileThatCannotBeReadIsDamagedAndItsFolderIsNot(t *testing.T) {
	f, err := openFolder(t.TempDir())
	must(t, err)
	must(t, f.Put(t.Context(), "page/whole", []byte("media")))
	must(t, os.Symlink("loop", filepath.Join(f.root, "page", "loop")))
	items, err := f.List(t.Context(), "page")
	if _, damaged := f.Get(t.Context(), "page/loop"); err != nil || len(items) != 2 || !errors.Is(damaged, ErrDamaged) {
		t.Errorf("the folder gives %v, %v, and the file %v", items, err, damaged)
	}
}

func TestWhatIsInAFolderThatCannotBeEnteredIsNotDamaged(t *testing.T) {
	f, err := openFolder(t.TempDir())
	must(t, err)
	must(t, os.Symlink("channel", filepath.Join(f.root, "channel")))
	_, got := f.Get(t.Context(), "channel/runs/1")
	_, listed := f.List(t.Context(), "channel/7")
	if _, own := f.List(t.Context(), "channel"); got == nil || listed == nil || errors.Is(errors.Join(got, listed), ErrDamaged) || !errors.Is(own, ErrDamaged) {
		t.Errorf("a file gives %v, a folder %v, and the one that they are in %v", got, listed, own)
	}
}

func TestAStoreIsKnownByADamagedID(t *testing.T) {
	const id = "ABCDEFGHIJKLMNOPQRSTUVWXYZ\n"
	for text, want := range map[string]error{
		"": nil, id[:9]: nil, "7" + id[1:]: nil, id + "\n": nil, string(make([]byte, len(id))): nil,
		"Z" + id[:25] + "\n": ErrAbsent, "<html>Down for maintenance</html>": ErrAbsent,
	} {
		f, err := openFolder(t.TempDir())
		must(t, err)
		must(t, f.Put(t.Context(), "id", []byte(text)))
		if f.Pin("id", []byte(id)); !errors.Is(f.Put(t.Context(), "group", nil), want) {
			t.Errorf("with %q it does not give %v", text, want)
		}
	}
}
