// Package ingest takes encoders' feeds over SRT, RTMP and UDP, and publishes each as a source.
// A Server takes any number of channels on two ports, and an Input takes one.
package ingest

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/time/rate"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/clients/transmux"
)

const (
	// checkTime is how long the relays have to accept a sender. SRT's callers give up after 3 s.
	checkTime = 2500 * time.Millisecond
	// finishTime is how long the last groups of a source that has finished have to reach a relay.
	finishTime = 5 * time.Second
)

// Config configures a Server.
type Config struct {
	// Mesh is used with each sender's own token.
	Mesh client.Mesh
	// Source and Cost are for senders that state none. An empty Source is random, and the same for all.
	Source string
	Cost   uint32
	// Media has the settings that all feeds share.
	Media transmux.Config
	// Timeout drops a sender that is connected and silent; 0 never does.
	Timeout time.Duration

	SRT, RTMP  string // the addresses to listen on, or empty
	Passphrase string // for SRT
	Cert, Key  string // PEM files, for RTMPS
	Keys       string // the file of stream keys, or empty

	// Load returns the cores that the process has used since the last call, and the most that it could have had.
	Load func() (used, most float64)
	// Admitted, if set, runs beside each feed's token until ctx ends.
	Admitted func(ctx context.Context, token string, log *slog.Logger)
}

// A request is a sender that has not been let in yet. Exactly one of refuse and accept answers it.
type request interface {
	remote() net.Addr
	read() (order, *refusal)
	refuse(*refusal)
	accept(order) (sender, error)
}

// Server is an ingest for any number of channels.
type Server struct {
	cfg        Config
	log        *slog.Logger
	complaints *rate.Limiter
	refusals   map[reason]*atomic.Int64
	gate       *gate
	keys       keyFile
	secure     *tls.Config
	srt        []srt.Listener
	rtmp       net.Listener
	workers    sync.WaitGroup
	cues       grouping.CueMemory
	referee    referee
	seats      seats

	mu    sync.Mutex
	feeds map[sourceName]*feed
}

type sourceName struct{ channel, source string }

// Listen checks the settings and opens the ports.
func Listen(cfg Config) (s *Server, err error) {
	cfg.Source = cmp.Or(cfg.Source, "ingest-"+strings.ToLower(rand.Text()[:8]))
	s = &Server{
		cfg: cfg, log: cfg.Mesh.Logger, complaints: rate.NewLimiter(2, 20), refusals: map[reason]*atomic.Int64{},
		gate: newGate(), keys: keyFile{path: cfg.Keys}, feeds: map[sourceName]*feed{},
	}
	s.seats.of = map[sourceName]*seat{}
	_, s.seats.most = cfg.Load()
	for why := range srtCodes {
		s.refusals[why] = new(atomic.Int64)
	}
	if err := cmp.Or(CheckPassphrase(cfg.Passphrase), s.keys.refresh()); err != nil {
		return nil, err
	}
	if cfg.Cert != "" {
		load := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { // at each handshake, so that a renewal needs no restart
			cert, err := tls.LoadX509KeyPair(cfg.Cert, cfg.Key)
			return &cert, err
		}
		if _, err := load(nil); err != nil {
			return nil, err
		}
		s.secure = &tls.Config{GetCertificate: load}
	}
	if cfg.RTMP != "" {
		if s.rtmp, err = net.Listen("tcp", cfg.RTMP); err != nil {
			return nil, err
		}
		s.log.Info("listening for RTMP", "address", s.rtmp.Addr().String(), "rtmps", s.secure != nil)
	}
	if cfg.SRT != "" {
		if s.srt, err = listenSRT(cfg.SRT); err != nil {
			s.closePorts()
			return nil, err
		}
		s.log.Info("listening for SRT", "address", s.srt[0].Addr().String(), "passphrase", cfg.Passphrase != "")
	}
	return s, nil
}

func (s *Server) closePorts() {
	if s.rtmp != nil {
		s.rtmp.Close()
	}
	for _, listener := range s.srt {
		listener.Close()
	}
}

// Serve runs until ctx ends. Its sources are then lost, not finished: their encoders are still on the air.
func (s *Server) Serve(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer s.cfg.Mesh.LookAhead()()
	s.workers.Go(func() { s.seats.watch(ctx, s.cfg.Load) })
	for _, listener := range s.srt {
		s.workers.Go(func() { stop(s.serveSRT(ctx, listener)) })
	}
	if s.rtmp != nil {
		s.workers.Go(func() { s.serveRTMP(ctx) })
	}
	<-ctx.Done()
	s.closePorts()
	s.workers.Wait()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (s *Server) serveSRT(ctx context.Context, listener srt.Listener) error {
	for {
		req, err := listener.Accept2()
		if err != nil {
			return err
		}
		s.take(ctx, srtRequest{req, s.cfg.Passphrase})
	}
}

func (s *Server) serveRTMP(ctx context.Context) {
	for ctx.Err() == nil {
		conn, err := s.rtmp.Accept()
		if err != nil { // out of files, most likely
			time.Sleep(50 * time.Millisecond)
			continue
		}
		s.take(ctx, &rtmpSender{tcp: conn, secure: s.secure, log: s.log, unwatch: context.AfterFunc(ctx, func() { conn.Close() })})
	}
}

func (s *Server) take(ctx context.Context, req request) {
	from := s.gate.enter(req.remote())
	if from == nil {
		s.turnAway(req, order{}, refuse(overloaded, errors.New("too many senders are connecting")))
		return
	}
	s.workers.Go(func() {
		o, no := req.read()
		var p *client.Publisher
		if no == nil {
			p, no = s.check(ctx, &o, from)
		}
		if s.gate.leave(from); no != nil {
			s.turnAway(req, o, no)
			return
		}
		defer s.seats.leave(sourceName{o.channel, o.source})
		defer p.Abort()
		if conn, err := req.accept(o); err == nil {
			s.publish(ctx, newFeed(conn), o, p, req.remote())
		}
	})
}

func (s *Server) turnAway(req request, o order, no *refusal) {
	s.refusals[no.reason].Add(1)
	if no.reason != empty && s.complaints.Allow() {
		s.log.Warn("refusing a sender", "remote", req.remote().String(), "channel", o.channel, "reason", no.err.Error())
	}
	req.refuse(no)
}

// check completes an order, and has the relays judge it. It returns a publisher that one of them has accepted, and takes its seat.
func (s *Server) check(ctx context.Context, o *order, from *caller) (_ *client.Publisher, no *refusal) {
	s.refreshKeys()
	var err error
	if *o, err = s.keys.resolve(*o); err != nil {
		return nil, refuse(unauthorized, err)
	}
	o.source = cmp.Or(o.source, s.cfg.Source)
	name := sourceName{o.channel, o.source}
	switch err, full := s.gate.refused(*o), s.seats.room(name); {
	case err != nil:
		return nil, refuse(unauthorized, err)
	case full != nil:
		return nil, refuse(overloaded, full)
	case !from.checks.Allow():
		return nil, refuse(overloaded, errors.New("its address connects too often"))
	}
	// This comes first, as the relays would give the name to any sender that they accept.
	old := s.feedOf(name)
	took, no := s.referee.hear(name, old, old != nil && (o.secret == old.secret || o.secret == old.ousted))
	if o.ousts = o.secret; no != nil {
		return nil, no
	} else if old != nil {
		o.ousts = old.secret
	}
	// Until it is known to be a source, its log would be a stranger's to fill.
	var level slog.LevelVar
	level.Set(slog.LevelError)
	cfg := client.PublisherConfig{Mesh: s.cfg.Mesh, Channel: o.channel, Source: o.source, Cost: *cmp.Or(o.cost, &s.cfg.Cost)}
	cfg.Token, cfg.Logger = o.secret, slog.New(leveled{s.log.With("feed", o.channel+":"+o.source).Handler(), &level})
	p, err := client.NewPublisher(cfg)
	if err != nil {
		o.channel = ""
		return nil, refuse(malformed, err)
	}
	select {
	case <-p.Accepted():
		if no = refuse(overloaded, s.seats.take(name)); no == nil { // only now, so that strangers hold none
			took()
			level.Set(slog.LevelDebug)
			return p, nil
		}
	case <-p.Done():
		s.gate.remember(*o, p.Err())
		no = refuse(unauthorized, p.Err())
	case <-time.After(checkTime):
		no = refuse(unreachable, errors.New("no relay has answered in time"))
	case <-ctx.Done():
		no = refuse(unreachable, errors.New("this ingest is stopping"))
	}
	p.Abort()
	return nil, no
}

func (s *Server) refreshKeys() {
	if err := s.keys.refresh(); err != nil {
		s.log.Error("keeping the stream keys as they were", "error", err)
	}
}

// followToken gives a feed's publisher each later token of its stream key, until ctx ends.
func (s *Server) followToken(ctx context.Context, o order, p *client.Publisher, log *slog.Logger) {
	for ctx.Err() == nil {
		inUse, done := context.WithCancel(ctx)
		if s.cfg.Admitted != nil {
			go s.cfg.Admitted(inUse, o.secret, log)
		}
		o.secret = s.awaitToken(ctx, o)
		done()
		p.SetToken(o.secret)
	}
}

// awaitToken returns when a sender's key has another token, or ctx ends.
func (s *Server) awaitToken(ctx context.Context, o order) string {
	for {
		var look <-chan time.Time
		if o.key != "" {
			look = time.After(time.Second)
		}
		select {
		case <-ctx.Done():
			return o.secret
		case <-look:
		}
		if s.refreshKeys(); s.keys.tokenFor(o) != o.secret {
			return s.keys.tokenFor(o)
		}
	}
}

// leveled is a log whose level can change.
type leveled struct {
	slog.Handler
	least *slog.LevelVar
}

func (h leveled) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= h.least.Level() && h.Handler.Enabled(ctx, level)
}

func (h leveled) WithAttrs(attrs []slog.Attr) slog.Handler {
	return leveled{h.Handler.WithAttrs(attrs), h.least}
}

func (s *Server) feedOf(name sourceName) *feed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.feeds[name]
}

// publish runs a feed in the place of any other of its name.
func (s *Server) publish(ctx context.Context, f *feed, o order, p *client.Publisher, remote net.Addr) {
	name := sourceName{o.channel, o.source}
	s.mu.Lock()
	old := s.feeds[name]
	f.secret, f.ousted = o.secret, o.ousts
	s.feeds[name] = f
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.feeds[name] == f {
			delete(s.feeds, name)
		}
	}()
	if old != nil {
		old.stop(errReplaced)
	}
	cfg := s.cfg.Media
	cfg.Publisher, cfg.Program, cfg.Log = p, o.program, s.log.With("channel", o.channel, "source", o.source)
	cfg.Cues = s.cues.Of(fmt.Sprintf("%q %q", o.channel, o.source))
	cfg.Log.Info("a sender is on the air", "remote", remote.String(), "relay", p.Relay())
	running, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(running, func() { f.stop(errors.New("this ingest is stopping")) })
	go s.followToken(running, o, p, cfg.Log)
	err := f.run(context.WithoutCancel(ctx), cfg, s.cfg.Timeout)
	if s.refreshKeys(); s.keys.finishes(o) && errors.Is(err, errHungUp) {
		closing, cancel := context.WithTimeout(ctx, finishTime)
		defer cancel()
		if err = p.Close(closing); err == nil {
			cfg.Cues.Forget()
			cfg.Log.Info("a sender has finished", "remote", remote.String())
			return
		}
	}
	cfg.Log.Warn("a sender is off the air", "remote", remote.String(), "reason", err.Error())
}
