package ingest

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/time/rate"
)

// redialEvery is the least time between an SRT caller's attempts.
const redialEvery = time.Second

// ErrNoURL is for text that is not srt://, udp:// or rtp:// with a port.
var ErrNoURL = errors.New("not the URL of a feed")

// ParseURL reads the URL of a feed, in or out, and refuses unknown options. Errors never quote it.
func ParseURL(rawURL string, udpOptions ...string) (*url.URL, url.Values, error) {
	// A stream id may hold #, which is no fragment here, and a passphrase +, which is no space.
	u, err := url.Parse(strings.NewReplacer("#", "%23", "+", "%2B", ";", "%3B").Replace(rawURL))
	if err == nil {
		_, err = strconv.ParseUint(u.Port(), 10, 16)
	}
	if err != nil || u.Scheme != "srt" && u.Scheme != "udp" && u.Scheme != "rtp" {
		return nil, nil, ErrNoURL
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, nil, errors.New("its query is malformed; write % as %25")
	}
	known := udpOptions
	if u.Scheme == "srt" {
		known = []string{"latency", "mode", "open", "passphrase", "streamid"}
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(query)), func(key string) bool { return !slices.Contains(known, key) }) {
		return nil, nil, fmt.Errorf("%s:// takes only the options %s; write & in a value as %%26", u.Scheme, strings.Join(known, ", "))
	}
	return u, query, nil
}

// exposed reports whether other machines can reach a listener, though its URL doesn't say that it is meant to be open.
// open=1 is off because such a port needs no token. Give it on a network that only trusted machines are on. See journal/access.md.
func exposed(address string, query url.Values) bool {
	addr, err := net.ResolveUDPAddr("udp", address)
	return err == nil && !addr.IP.IsLoopback() && query.Get("open") != "1" // listening reports an error
}

// An SRTEnd is our end of an srt:// URL, whichever way the feed goes.
type SRTEnd struct {
	Listener srt.Listener // nil for a caller

	address, peer string
	cfg           srt.Config
	log           *slog.Logger
	complaints    *rate.Limiter
	dialled       time.Time
	failures      int // of calls, which says whose turn it is among the host's addresses
}

// OpenSRT checks a URL's options, and opens the port of a listener. peer is what the log calls the other end.
func OpenSRT(address string, query url.Values, peer string, log *slog.Logger) (e *SRTEnd, err error) {
	e = &SRTEnd{address: address, peer: peer, cfg: srtConfig(), log: log, complaints: rate.NewLimiter(1, 10)}
	if err := CheckPassphrase(query.Get("passphrase")); err != nil {
		return nil, err
	}
	if query.Has("latency") {
		ms, err := strconv.ParseUint(query.Get("latency"), 10, 64)
		if err != nil || ms > 8000 {
			return nil, errors.New("latency= is in milliseconds, up to 8000; ffmpeg's is in microseconds")
		}
		e.cfg.Latency = time.Duration(ms) * time.Millisecond
	}
	open := e.cfg
	e.cfg.Passphrase, e.cfg.StreamId = query.Get("passphrase"), query.Get("streamid")
	switch query.Get("mode") {
	case "", "caller":
		if strings.HasPrefix(address, ":") {
			return nil, errors.New("a caller needs a host; or give mode=listener")
		}
		return e, e.cfg.Validate()
	case "listener":
		if e.cfg.Passphrase+e.cfg.StreamId == "" && exposed(address, query) {
			return nil, fmt.Errorf("anybody who can reach this port could be its %s; give passphrase=, or open=1 if that is meant", peer)
		}
		e.Listener, err = srt.Listen("srt", address, open)
		return e, err
	}
	return nil, errors.New("mode= is caller or listener")
}

// Call dials until it is answered, or ctx ends.
func (e *SRTEnd) Call(ctx context.Context) (srt.Conn, error) {
	for complaint := ""; ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Until(e.dialled.Add(redialEvery))):
		}
		e.dialled = time.Now()
		conn, err := e.dial(ctx)
		if err == nil {
			e.log.Info("connected to the "+e.peer, "remote", e.address)
			return conn, nil
		}
		if ctx.Err() == nil && err.Error() != complaint {
			complaint = err.Error()
			e.log.Warn("cannot connect to the "+e.peer+"; still trying", "remote", e.address, "error", complaint)
		}
	}
}

// dial tries one of the host's addresses. A listener often has only one of them, as libsrt's has IPv4.
func (e *SRTEnd) dial(ctx context.Context) (srt.Conn, error) {
	host, port, err := net.SplitHostPort(e.address)
	if err != nil {
		return nil, err
	}
	addresses, err := lookUpHost(ctx, host)
	if err != nil {
		return nil, err
	}
	slices.Sort(addresses) // a name server may give them in turn too
	conn, err := srt.DialWithContext(ctx, "srt", net.JoinHostPort(addresses[e.failures%len(addresses)], port), e.cfg)
	if err != nil {
		e.failures++
		return nil, err
	}
	if err := allowFragments(conn); err != nil {
		e.log.Warn("a path with a small MTU will break the connection", "error", err)
	}
	return conn, nil
}

var lookUpHost = net.DefaultResolver.LookupHost

// Caller waits for one that has the listener's passphrase and stream id, and refuses the others.
func (e *SRTEnd) Caller() (srt.ConnRequest, error) {
	for {
		req, err := e.Listener.Accept2()
		if err != nil {
			return nil, err
		}
		no := checkSRT(req, e.cfg.Passphrase)
		if no == nil && e.cfg.StreamId != "" && subtle.ConstantTimeCompare([]byte(req.StreamId()), []byte(e.cfg.StreamId)) != 1 {
			no = refuse(unauthorized, errors.New("its stream id is not this port's"))
		}
		if no == nil {
			return req, nil
		}
		e.turnAway(req, no)
	}
}

func (e *SRTEnd) turnAway(req srt.ConnRequest, no *refusal) {
	if req.Reject(no.code); e.complaints.Allow() {
		e.log.Warn("refusing a "+e.peer, "remote", req.RemoteAddr().String(), "reason", no.err.Error())
	}
}
