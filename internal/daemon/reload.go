package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/daemon/admin"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/relay"
)

// follow reloads at each SIGHUP and each change of a file, until ctx ends.
func (d *daemon) follow(ctx context.Context, hangup <-chan os.Signal) {
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	expiries := time.Tick(10 * time.Second)
	// The watcher reports the files' first state too, which covers an edit made
	// while the relay was starting. That reload is logged only if it finds one.
	var watcher config.Watcher
	first := true
	for {
		select {
		case <-ctx.Done():
			return
		case <-expiries:
			d.relay.CloseUntrusted(d.auth)
		case <-hangup:
			d.reload(false, true)
			// The watcher has not seen what was loaded, and would take its undoing for no change.
			watcher, first = config.Watcher{}, true
		case <-poll.C:
			if watcher.Changed(d.watched) || !d.validFrom.IsZero() && time.Now().After(d.validFrom) {
				d.reload(first, false)
				first = false
			} else if watcher.Restless() {
				d.keepUp()
			}
		}
	}
}

// reload applies all of the new settings or none. An operator who asks for it vouches that the file is whole.
func (d *daemon) reload(first, asked bool) {
	began := time.Now()
	s, mesh, err := d.input.Resolve()
	if err == nil && mesh != nil && !asked {
		if err = mesh.CheckWhole(d.mesh, s.Name); err != nil && !s.Dev {
			err = errors.Join(err, d.revokeToo(s.RevokedTokens, mesh))
		}
	}
	if err == nil {
		d.watch(s)
		if !s.Dev {
			err = d.auth.Reload(s.Auth())
		}
	}
	d.update(func(p *admin.Process) { p.ReloadError = err })
	d.validFrom = time.Time{}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Cert.NotBefore.After(began) {
		d.validFrom = invalid.Cert.NotBefore
	}
	if err != nil {
		d.log.Error("reload failed; keeping the earlier settings", "error", err)
		return
	}
	d.relay.CloseRevoked()
	d.relay.SaveTakes() // their file names the authorities
	d.relay.SetCharter(d.charter(s, mesh))
	d.relay.Expel(d.relay.Unlisted)
	d.relay.CloseUntrusted(d.auth)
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

func (d *daemon) charter(s config.Settings, mesh *config.Mesh) relay.Charter {
	if s.Dev || mesh == nil {
		return relay.Charter{}
	}
	return relay.Charter{Relays: slices.Collect(maps.Keys(s.Sites)), Pools: s.Pools, Revoked: mesh.RevokedEverywhere(), Retired: d.auth.RetiredKeys()}
}

// keepUp takes what it safely can from files that keep changing. A mesh file that does not load is reported once it settles.
func (d *daemon) keepUp() {
	switch s, mesh, err := d.input.Resolve(); {
	case err != nil || mesh == nil:
	case mesh.Whole():
		d.reload(false, false)
	case !s.Dev:
		if err := d.revokeToo(mesh.WithoutStump(s.RevokedTokens), mesh); err != nil {
			d.log.Error("cannot apply the revocations of a file that keeps changing", "error", err)
		}
	}
}

// revokeToo adds to the revocations in force, which is safe even from half a file.
func (d *daemon) revokeToo(tokens []string, from *config.Mesh) error {
	s := d.settings
	inForce := slices.Sorted(slices.Values(s.RevokedTokens))
	added := slices.DeleteFunc(slices.Clone(tokens), func(token string) bool {
		_, found := slices.BinarySearch(inForce, token)
		return found
	})
	s.RevokedTokens = slices.Compact(slices.Sorted(slices.Values(slices.Concat(inForce, added))))
	if err := d.auth.Reload(s.Auth()); err != nil {
		return err
	}
	d.relay.CloseRevoked()
	d.adopt(s, d.mesh.WithRevocations(added, from))
	return nil
}

func (d *daemon) watch(s config.Settings) {
	d.watched = nil
	if path := d.input.Path(); path != "" {
		d.watched = []string{path}
	}
	if !s.Dev {
		d.watched = append(d.watched, s.Auth().Files()...)
	}
}

func (d *daemon) adopt(s config.Settings, mesh *config.Mesh) {
	d.settings, d.mesh = s, mesh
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
