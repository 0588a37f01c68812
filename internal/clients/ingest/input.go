package ingest

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/hitless/hitless/internal/clients/transmux"
)

// An Input is where one channel's senders come from, one after another.
type Input struct{ port port }

type port interface {
	// next waits for a sender.
	next(context.Context) (*feed, error)
	shut()
}

// Open opens an input's URL, whose forms are in docs/ingest.md. Errors never quote its passphrase or stream id.
func Open(rawURL string, log *slog.Logger) (*Input, error) {
	u, query, err := ParseURL(rawURL, "interface", "open", "source")
	if errors.Is(err, ErrNoURL) {
		return nil, errors.New("want srt://HOST:PORT, udp://HOST:PORT or -; 'hitless ingest' takes RTMP")
	} else if err != nil {
		return nil, err
	}
	in := new(Input)
	switch {
	case u.Scheme == "srt":
		in.port, err = openSRT(u.Host, query, log)
	case query.Get("source") == "" && !net.ParseIP(u.Hostname()).IsMulticast() && exposed(u.Host, query):
		return nil, errors.New("anybody who can reach this port could be its sender; give source=IP, or open=1 if that is meant")
	default:
		in.port, err = listenUDP(u.Host, query.Get("interface"), query.Get("source"), log)
	}
	return in, err
}

// Publish waits for a sender and publishes its feed. It returns ErrSenderGone when that ends, and the caller may then
// call it again with a new publisher. After ctx ends it returns nil, at a group boundary if there is a sender.
func (in *Input) Publish(ctx context.Context, cfg transmux.Config, timeout time.Duration) error {
	f, err := in.port.next(ctx)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	return f.run(ctx, cfg, timeout)
}

// Close closes the input's socket.
func (in *Input) Close() { in.port.shut() }

func openSRT(address string, query url.Values, log *slog.Logger) (port, error) {
	end, err := OpenSRT(address, query, "sender", log)
	if err != nil || end.Listener == nil {
		return &srtCaller{end}, err
	}
	l := &srtListener{SRTEnd: end, senders: make(chan *feed, 1), failed: make(chan error, 1)}
	go l.run()
	return l, nil
}

// An srtCaller fetches a feed from an encoder or a gateway that listens.
type srtCaller struct{ *SRTEnd }

func (c *srtCaller) next(ctx context.Context) (*feed, error) {
	conn, err := c.Call(ctx)
	if err != nil {
		return nil, err
	}
	return newFeed(srtSender{conn}), nil
}

func (*srtCaller) shut() {}

// An srtListener takes the newest sender that has its passphrase and its stream id, unless two take turns.
type srtListener struct {
	*SRTEnd
	referee referee
	senders chan *feed
	failed  chan error

	mu      sync.Mutex
	current *feed
}

func (l *srtListener) run() {
	for {
		req, err := l.Caller()
		if err != nil {
			l.failed <- err
			return
		}
		go l.take(req) // a hearing takes time, and the caller repeats its handshake meanwhile
	}
}

func (l *srtListener) take(req srt.ConnRequest) {
	l.mu.Lock()
	old := l.current
	l.mu.Unlock()
	took, no := l.referee.hear(sourceName{}, old, true)
	if no != nil {
		l.turnAway(req, no)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	conn, err := req.Accept()
	if err != nil {
		return
	}
	l.log.Info("a sender has connected", "remote", req.RemoteAddr().String())
	select {
	case <-l.senders: // it never began
	default:
	}
	if took(); l.current != nil {
		l.current.stop(errReplaced)
	}
	l.current = newFeed(srtSender{conn})
	l.senders <- l.current
}

func (l *srtListener) next(ctx context.Context) (*feed, error) {
	select {
	case f := <-l.senders:
		return f, nil
	case err := <-l.failed:
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *srtListener) shut() { l.Listener.Close() }
