package ingest

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/clients/transmux"
)

// redialEvery is the least time between an SRT caller's attempts.
const redialEvery = time.Second

// An Input is where one channel's senders come from, one after another.
type Input struct{ port port }

type port interface {
	// next waits for a sender.
	next(context.Context) (*feed, error)
	shut()
}

// Open opens an input's URL, whose forms are in docs/ingest.md. Errors never quote its passphrase or stream id.
func Open(rawURL string, log *slog.Logger) (*Input, error) {
	// A stream id may hold #, which is no fragment here, and a passphrase +, which is no space.
	u, err := url.Parse(strings.NewReplacer("#", "%23", "+", "%2B", ";", "%3B").Replace(rawURL))
	if err != nil || u.Port() == "" || u.Scheme != "srt" && u.Scheme != "udp" && u.Scheme != "rtp" {
		return nil, errors.New("want srt://HOST:PORT, udp://HOST:PORT or -; 'hitless ingest' takes RTMP")
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, errors.New("its query is malformed; write % as %25")
	}
	known := []string{"interface", "source"}
	if u.Scheme == "srt" {
		known = []string{"latency", "mode", "passphrase", "streamid"}
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(query)), func(key string) bool { return !slices.Contains(known, key) }) {
		return nil, fmt.Errorf("%s:// takes only the options %s; write & in a value as %%26", u.Scheme, strings.Join(known, ", "))
	}
	in := new(Input)
	if u.Scheme == "srt" {
		in.port, err = openSRT(u.Host, query, log)
	} else {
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
	cfg, passphrase, streamID := srtConfig(), query.Get("passphrase"), query.Get("streamid")
	if err := CheckPassphrase(passphrase); err != nil {
		return nil, err
	}
	if query.Has("latency") {
		ms, err := strconv.ParseUint(query.Get("latency"), 10, 64)
		if err != nil || ms > 8000 {
			return nil, errors.New("latency= is in milliseconds, up to 8000; ffmpeg's is in microseconds")
		}
		cfg.Latency = time.Duration(ms) * time.Millisecond
	}
	switch query.Get("mode") {
	case "", "caller":
		if strings.HasPrefix(address, ":") {
			return nil, errors.New("a caller needs a host; or give mode=listener")
		}
		cfg.Passphrase, cfg.StreamId = passphrase, streamID
		return &srtCaller{address: address, cfg: cfg, log: log}, cfg.Validate()
	case "listener":
		listener, err := srt.Listen("srt", address, cfg)
		if err != nil {
			return nil, err
		}
		l := &srtListener{listener: listener, passphrase: passphrase, streamID: streamID, log: log, complaints: rate.NewLimiter(1, 10)}
		l.senders, l.failed = make(chan *feed, 1), make(chan error, 1)
		go l.run()
		return l, nil
	}
	return nil, errors.New("mode= is caller or listener")
}

// An srtCaller fetches a feed from an encoder or a gateway that listens.
type srtCaller struct {
	address string
	cfg     srt.Config
	log     *slog.Logger
	dialled time.Time
}

func (c *srtCaller) next(ctx context.Context) (*feed, error) {
	for complaint := ""; ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Until(c.dialled.Add(redialEvery))):
		}
		c.dialled = time.Now()
		conn, err := srt.DialWithContext(ctx, "srt", c.address, c.cfg)
		if err == nil {
			c.log.Info("connected to the sender", "remote", c.address)
			return newFeed(srtSender{conn}), nil
		}
		if ctx.Err() == nil && err.Error() != complaint {
			complaint = err.Error()
			c.log.Warn("cannot connect to the sender; still trying", "remote", c.address, "error", complaint)
		}
	}
}

func (*srtCaller) shut() {}

// An srtListener takes the newest sender that has its passphrase and its stream id, unless two take turns.
type srtListener struct {
	listener             srt.Listener
	passphrase, streamID string
	log                  *slog.Logger
	complaints           *rate.Limiter
	referee              referee
	senders              chan *feed
	failed               chan error

	mu      sync.Mutex
	current *feed
}

func (l *srtListener) run() {
	for {
		req, err := l.listener.Accept2()
		if err != nil {
			l.failed <- err
			return
		}
		no := checkSRT(req, l.passphrase)
		if no == nil && l.streamID != "" && subtle.ConstantTimeCompare([]byte(req.StreamId()), []byte(l.streamID)) != 1 {
			no = refuse(unauthorized, errors.New("its stream id is not this input's"))
		}
		if no != nil {
			l.turnAway(req, no)
		} else {
			go l.take(req) // a hearing takes time, and the caller repeats its handshake meanwhile
		}
	}
}

func (l *srtListener) turnAway(req srt.ConnRequest, no *refusal) {
	if req.Reject(no.code); l.complaints.Allow() {
		l.log.Warn("refusing a sender", "remote", req.RemoteAddr().String(), "reason", no.err.Error())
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

func (l *srtListener) shut() { l.listener.Close() }
