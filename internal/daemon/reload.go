package daemon

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/daemon/admin"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/relay"
)

// closeUntrusted ends the sessions and links that the credentials no longer allow.
func (d *daemon) closeUntrusted() {
	d.relay.CloseRevoked()
	d.relay.CloseUntrusted(d.auth)
}

// watchExpiries closes the links of peers whose certificates run out, and tells when this relay's do, until ctx ends.
func (d *daemon) watchExpiries(ctx context.Context) {
	for tick, looked := time.Tick(10*time.Second), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-tick:
			d.relay.CloseUntrusted(d.auth)
			mesh, public := d.auth.Expiry()
			logExpiries(d.log, looked, now, mesh, public)
			looked = now
		}
	}
}

// logExpiries tells of the certificates that have expired between two looks.
func logExpiries(log *slog.Logger, looked, now, mesh, public time.Time) {
	for use, expiry := range map[string]time.Time{"mesh": mesh, "public": public} {
		if expiry.After(looked) && !expiry.After(now) {
			log.Error("a certificate of this relay has expired, so whoever is shown it refuses to connect; renew it", "use", use)
		}
	}
}

// reloaded is trust.Events.Reloaded.
func (d *daemon) reloaded(s config.Settings, mesh *config.Mesh, err error, asked bool) {
	d.update(func(p *admin.Process) { p.ReloadError = err })
	first := d.fresh && !asked
	if d.fresh = asked; err != nil {
		return
	}
	d.relay.SaveTakes() // their file names the authorities
	d.relay.SetCharter(charter(s, mesh))
	d.relay.Expel(d.relay.Unlisted)
	d.closeUntrusted()
	if !s.Dev {
		d.relay.ShowCertificate(d.auth)
		d.relay.SetRestartSecret(d.auth.RestartSecret())
	}
	d.relay.SetPeers(peers(s))
	d.relay.SetLineup(s.Lineup())
	d.relay.Expect(slices.Collect(maps.Keys(s.Sites)))
	if !first || !reflect.DeepEqual(s, d.settings) {
		d.log.Info("reloaded", "peers", len(s.Peers))
	}
	d.adopt(s, mesh)
	for key, same := range map[string]bool{
		"address":        s.ViewerAddress() == d.started.ViewerAddress() || s.Address == d.started.Address,
		"listen":         s.Listen == d.started.Listen,
		"public-address": s.PublicAddress == d.started.PublicAddress,
		"cookie-origins": slices.Equal(s.CookieOrigins, d.started.CookieOrigins),
		"proxy-protocol": slices.Equal(s.Balancers, d.started.Balancers),
		"caches":         slices.Equal(s.Caches, d.started.Caches),
		"admin":          s.Admin == d.started.Admin,
		"state-tracks":   slices.Equal(s.StateTracks, d.started.StateTracks),
		"capacity":       s.Capacity == d.started.Capacity,
		"egress":         s.Egress == d.started.Egress,
		"log-format":     s.LogFormat == d.started.LogFormat,
	} {
		if !same {
			d.log.Warn("a changed setting waits for a restart", "key", key)
		}
	}
}

func charter(s config.Settings, mesh *config.Mesh) relay.Charter {
	if s.Dev || mesh == nil {
		return relay.Charter{}
	}
	tokens, _ := mesh.RevokedEverywhere()
	retired, _ := auth.RetiredKeys(filepath.Join(s.Credentials, auth.TokenKeysFile)) // it has just loaded
	return relay.Charter{Relays: slices.Collect(maps.Keys(s.Sites)), Pools: s.Pools, Revoked: append(auth.RevokedTokens(tokens), retired...)}
}

func (d *daemon) adopt(s config.Settings, mesh *config.Mesh) {
	d.settings = s
	d.level.Set(s.LogLevel)
	d.drainTimeout.Store(int64(s.DrainTimeout))
	d.update(func(p *admin.Process) {
		p.Lineup, p.Pools, p.Pooled = s.Lineup(), s.Pools, s.Pooled
		if p.Sites = s.Sites; mesh != nil {
			p.Callers = mesh.Callers(s.Name)
		}
		if !s.Dev {
			p.MeshExpiry, p.PublicExpiry = d.auth.Expiry()
		}
	})
}
