// Package daemon runs a relay as a process: it applies the settings, reloads
// them, serves the admin port, and drains at the end.
package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/daemon/admin"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/daemon/logqueue"
	"github.com/hitless/hitless/internal/daemon/trust"
	"github.com/hitless/hitless/internal/relay"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/session/viewer"
)

type daemon struct {
	input config.Input
	log   *slog.Logger
	level slog.LevelVar
	auth  *auth.Store
	relay *relay.Relay

	// Once the relay runs, only reloaded uses these.
	started, settings config.Settings // at the start, and in force
	fresh             bool            // the next reload is a first look at the files, and is logged only if it finds an edit

	drainTimeout atomic.Int64

	mu      sync.Mutex
	process admin.Process
}

// Run runs a relay on a machine until ctx ends, and then drains it.
func Run(ctx context.Context, machine *relay.Machine, input config.Input, version string, logs io.Writer) error {
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	defer signal.Stop(hangup)

	s, mesh, err := input.Resolve()
	if err != nil {
		return err
	}
	d := &daemon{input: input, started: s, fresh: true, process: admin.Process{Name: s.Name, Version: version, Started: time.Now()}}
	var flush func()
	d.log, flush = logqueue.New(logs, d.logFormat)
	defer flush()
	slog.SetDefault(d.log) // libraries warn through the standard logger
	keeper, err := trust.Open(trust.Config{Resolve: input.Resolve, Saved: filepath.Join(input.StateDir(s), "revocations-"+s.Name+".json"), InMesh: true, Log: d.log}, s, mesh)
	if err != nil {
		return fmt.Errorf("credentials: %w\nRun 'hitless certs' where the mesh was created, and copy relays/%s to %s", err, s.Name, s.Credentials)
	}
	d.auth = keeper.Auth
	d.adopt(s, mesh)

	adminPort, err := machine.Listen("tcp", s.Admin)
	if err != nil {
		return fmt.Errorf("--admin: %w", err)
	}
	defer adminPort.Close()
	history := admin.NewHistory(d.log)
	switches := admin.NewSwitches(d.log, history)
	defer switches.Flush()
	saved, save := d.openTakes()
	cfg := relay.Config{
		Machine: machine, Name: s.Name, Listen: s.Listen, Dev: s.Dev, Peers: peers(s), Called: len(d.describe().Callers) > 0, Auth: d.auth,
		Address: s.ViewerAddress(), PublicAddress: s.PublicAddress != "", CookieOrigins: s.CookieOrigins, Balancers: s.Balancers, Caches: s.Caches,
		StateTracks: s.StateTracks, Lineup: s.Lineup(), Viewers: viewer.Options{Capacity: s.Capacity, Egress: s.Egress},
		Log: d.log, OnSwitch: switches.Record, OnTake: history.Took, OnFailure: history.Failed, Save: save, Saved: saved, Charter: charter(s, mesh),
	}
	if !s.Dev {
		cfg.Revocations, cfg.Pages = keeper.Revocations, map[string]http.Handler{trust.Path: keeper}
	}
	if d.relay, err = relay.Start(cfg); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer d.relay.Close()
	d.relay.Expect(slices.Collect(maps.Keys(s.Sites)))
	server := &http.Server{
		Handler:           admin.Handler(d.relay, d.describe, switches, admin.Controls{Taker: d.relay, StateBlank: d.relay.StateBlank, Authorize: d.auth.AuthorizeRequest, HLS: d.relay.HLS()}),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(d.log.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	go func() {
		if err := server.Serve(adminPort); ctx.Err() == nil {
			d.log.Error("the admin port has stopped", "error", err)
		}
	}()
	d.log.Info("started", "relay", s.Name, "version", version, "listen", d.relay.Addr().String(),
		"admin", "http://"+adminPort.Addr().String(), "peers", len(s.Peers), "dev", s.Dev)

	// Files are followed through the drain, since those who hold it open may be the ones whom a change is to remove.
	// Nothing waits for that goroutine, as a read can hang.
	running, stop := context.WithCancel(context.Background())
	defer stop()
	go keeper.Follow(running, hangup, trust.Events{Reloaded: d.reloaded, Revoked: d.closeUntrusted, News: d.relay.Spread})
	go d.watchExpiries(running)
	go history.Follow(running, d.relay, d.describe)
	<-ctx.Done()
	d.drain(time.Duration(d.drainTimeout.Load()))
	return nil
}

func (d *daemon) logFormat(w io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: &d.level}
	if d.started.LogFormat == "json" {
		return slog.NewJSONHandler(w, options)
	}
	return slog.NewTextHandler(w, options)
}

func (d *daemon) drain(timeout time.Duration) {
	d.log.Info("draining; a second signal stops the relay at once", "timeout", timeout.String())
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	start := time.Now()
	d.relay.Drain(ctx)
	d.log.Info("drained", "took", time.Since(start).Round(time.Millisecond).String(), "timed_out", ctx.Err() != nil)
}

func (d *daemon) describe() admin.Process {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.process
}

func (d *daemon) update(change func(*admin.Process)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(&d.process)
}

func peers(s config.Settings) []link.Peer {
	list := make([]link.Peer, len(s.Peers))
	for i, p := range s.Peers {
		list[i] = link.Peer{Addr: p.Addr, Cost: p.Cost, Name: p.Name}
	}
	return list
}
