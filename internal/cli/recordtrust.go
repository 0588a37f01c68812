package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/daemon/trust"
)

// followRelay returns credentials that let in whom a relay of the mesh file would, until ctx ends. It calls loaded at once, and after each reload.
func followRelay(ctx context.Context, file, name string, mesh client.Mesh, log *slog.Logger, failed prometheus.Gauge, loaded func(*auth.Store, config.Settings)) (*auth.Store, error) {
	resolve := func() (s config.Settings, m *config.Mesh, err error) {
		if m, err = config.Load(file); err == nil {
			s, err = m.Settings(name)
		}
		return s, m, err
	}
	s, m, err := resolve()
	if err != nil {
		return nil, err
	}
	saved := filepath.Join(config.StateDir(os.Getenv, s), "revocations-"+name+".recorder.json")
	keeper, err := trust.Open(trust.Config{Resolve: resolve, Saved: saved, Log: log}, s, m)
	if err != nil {
		return nil, err
	}
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	loaded(keeper.Auth, s)
	go keeper.Follow(ctx, hangup, trust.Events{Reloaded: func(s config.Settings, _ *config.Mesh, err error, _ bool) {
		if err != nil {
			failed.Set(1)
			return
		}
		failed.Set(0)
		loaded(keeper.Auth, s)
	}})
	keeper.Ask(ctx, mesh.Relays, mesh.TLS)
	return keeper.Auth, nil
}
