// Package trust keeps a process's credentials and revocations in step with its files and its mesh.
// A relay and a recorder that has the same files therefore let in the same viewers.
package trust

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/revocation"
	"github.com/hitless/hitless/internal/daemon/config"
)

// pollInterval is how often the files are compared. A change applies at the second look.
const pollInterval = time.Second

// Config says what to follow.
type Config struct {
	// Resolve reads the mesh file, if there is one, and returns it with the settings.
	Resolve func() (config.Settings, *config.Mesh, error)
	// Saved is the path of the file of revocations.
	Saved string
	// InMesh says that the process is a relay, and so tells the others what its files revoke.
	InMesh bool
	Log    *slog.Logger
}

// Events are how a Keeper tells of changes. Any may be nil.
type Events struct {
	// Reloaded follows each attempt. After an error the earlier settings stand. One that nobody asked for may find nothing new.
	Reloaded func(s config.Settings, mesh *config.Mesh, err error, asked bool)
	// Revoked follows each change of the revocations, on a goroutine of its own.
	Revoked func()
	// News is given what the mesh is to hear.
	News func([]revocation.Entry)
}

// A Keeper holds the credentials in force.
type Keeper struct {
	Auth *auth.Store
	// Revocations is nil under --dev.
	Revocations *Revocations

	cfg Config
	on  Events

	settings  config.Settings // in force
	mesh      *config.Mesh    // likewise, if there is one
	watched   []string        // the files of the latest attempt to load
	validFrom time.Time       // of a certificate that the last reload refused as early
	listsAll  bool            // the mesh file lists all that the earlier ones did, but for what has been lifted
}

// Open loads the credentials for the settings with which a process starts.
func Open(cfg Config, s config.Settings, mesh *config.Mesh) (k *Keeper, err error) {
	k = &Keeper{cfg: cfg, settings: s, mesh: mesh}
	if k.watch(s, mesh); s.Dev {
		k.Auth = auth.Dev(s.Name)
		return k, nil
	}
	if k.Auth, err = auth.Load(s.Auth()); err != nil {
		return nil, err
	}
	k.Revocations = openRevocations(bookFile{Path: cfg.Saved, Authorities: k.Auth.Authorities}, cfg.Log)
	k.Auth.AlsoRevoke(k.Revocations.revoked)
	k.readRevocations(s, mesh, false)
	return k, nil
}

// Follow reloads at each SIGHUP and each change of a file, until ctx ends. Nothing should wait for it, as a read can hang.
func (k *Keeper) Follow(ctx context.Context, hangup <-chan os.Signal, on Events) {
	if k.on = on; k.Revocations != nil {
		go k.Revocations.keepSaved(ctx, k.cfg.Log)
		if on.Revoked != nil {
			go k.Revocations.keepApplied(ctx, on.Revoked)
		}
	}
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	var watcher config.Watcher // it reports the files' first state too, which covers an edit made during the start
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangup:
			k.reload(true)
			watcher = config.Watcher{} // it has not seen what was loaded, and would take its undoing for no change
		case <-poll.C:
			if watcher.Changed(k.watched) || !k.validFrom.IsZero() && time.Now().After(k.validFrom) {
				k.reload(false)
			} else if watcher.Restless() {
				k.keepUp()
			}
		}
	}
}

// reload applies all of the new settings or none, but new revocations in any case. An operator who asks for it vouches that the file is whole.
func (k *Keeper) reload(asked bool) {
	began := time.Now()
	s, mesh, err := k.cfg.Resolve()
	if err == nil {
		if mesh != nil && !asked {
			err = mesh.CheckWhole(k.mesh, s.Name)
		}
		if err == nil {
			err = k.load(s, mesh, asked)
		}
		if err != nil && !s.Dev {
			k.revokeToo(s.RevokedTokens, mesh)
		}
	} else if k.mesh != nil && k.Revocations != nil {
		k.salvage()
	}
	k.validFrom = time.Time{}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Cert.NotBefore.After(began) {
		k.validFrom = invalid.Cert.NotBefore
	}
	if err != nil {
		k.cfg.Log.Error("reload failed; keeping the earlier settings", "error", err)
	}
	if k.on.Reloaded != nil {
		k.on.Reloaded(s, mesh, err, asked)
	}
}

func (k *Keeper) load(s config.Settings, mesh *config.Mesh, asked bool) error {
	if k.watch(s, mesh); !s.Dev {
		k.readRevocations(s, mesh, asked)
		if err := k.Auth.Reload(s.Auth()); err != nil {
			return err
		}
		k.Revocations.setOwn(nil) // the credentials have them now; and the saved file names the authorities
	}
	k.settings, k.mesh = s, mesh
	return nil
}

// keepUp takes what it safely can from files that keep changing. A mesh file that does not load is reported once it settles.
func (k *Keeper) keepUp() {
	switch s, mesh, err := k.cfg.Resolve(); {
	case err != nil || mesh == nil:
	case mesh.Whole():
		k.reload(false)
	case !s.Dev:
		k.revokeToo(mesh.WithoutStump(s.RevokedTokens), mesh)
	}
}

// salvage takes what a mesh file with mistakes revokes for every relay. It lifts nothing.
func (k *Keeper) salvage() {
	tokens, relays := config.Salvage(k.mesh.Path)
	k.read(k.settings, "mesh", k.mesh.Path, revokedIDs(tokens, relays), false)
	k.listsAll = k.listsAll && len(tokens)+len(relays) == 0 // the file in force may lack some of them
}

// revokeToo adds to this process's own revocations, which is safe even from half a file.
func (k *Keeper) revokeToo(tokens []string, from *config.Mesh) {
	if from == nil {
		return
	}
	inForce := slices.Sorted(slices.Values(k.settings.RevokedTokens))
	added := slices.DeleteFunc(slices.Clone(tokens), func(token string) bool {
		_, found := slices.BinarySearch(inForce, token)
		return found
	})
	k.settings.RevokedTokens = slices.Compact(slices.Sorted(slices.Values(slices.Concat(inForce, added))))
	k.mesh = k.mesh.WithRevocations(added, from)
	k.Revocations.setOwn(auth.RevokedTokens(k.settings.RevokedTokens))
}

// readRevocations takes those that the files make for the whole mesh.
func (k *Keeper) readRevocations(s config.Settings, mesh *config.Mesh, vouched bool) {
	if mesh == nil {
		return
	}
	read := func(name, path string, ids []revocation.ID, whole bool) (kept int) {
		kept = k.read(s, name, path, ids, whole)
		if kept > 0 {
			k.cfg.Log.Warn("keeping revocations that a file lacks, since it is older than the last or may be cut short; to lift them, touch it and send SIGHUP", "file", path, "revocations", kept)
		}
		return kept
	}
	// A file that has passed CheckWhole lacks nothing by accident that the one in force has.
	k.listsAll = read("mesh", mesh.Path, revokedIDs(mesh.RevokedEverywhere()), mesh.Whole() || vouched || k.listsAll) == 0
	keys := filepath.Join(s.Credentials, auth.TokenKeysFile)
	if retired, err := auth.RetiredKeys(keys); err == nil { // else loading the credentials reports it
		read("keys", keys, retired, true)
	}
}

// read tells the book and the mesh what a file lists, and returns how many stay in force though it has dropped them.
func (k *Keeper) read(s config.Settings, name, path string, ids []revocation.ID, whole bool) (kept int) {
	f := revocation.File{Name: name, IDs: ids, Whole: whole}
	if info, err := os.Stat(path); err == nil {
		f.Modified = slices.MinFunc([]time.Time{info.ModTime(), time.Now()}, time.Time.Compare) // or no later file could be newer
	}
	_, named := s.Sites[s.Name]
	news, kept := k.Revocations.read(f, k.cfg.InMesh && named)
	if len(news) > 0 && k.on.News != nil {
		k.on.News(news)
	}
	return kept
}

func revokedIDs(tokens, relays []string) []revocation.ID {
	ids := auth.RevokedTokens(tokens)
	for _, name := range relays {
		ids = append(ids, auth.RevokedRelay(name))
	}
	return ids
}

func (k *Keeper) watch(s config.Settings, mesh *config.Mesh) {
	if k.watched = nil; mesh != nil {
		k.watched = []string{mesh.Path}
	}
	if !s.Dev {
		k.watched = append(k.watched, s.Auth().Files()...)
	}
}
