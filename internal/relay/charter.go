package relay

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/pool"
	"github.com/hitless/hitless/internal/core/revocation"
)

// Charter is what a secured mesh's file says to all of its relays about whom to trust. The zero value says nothing.
type Charter struct {
	Relays  []string
	Pools   pool.Pools
	Revoked []revocation.ID // tokens and keys
}

// SetCharter has the relay use nothing of any relay that c lacks, and tell of the relays whose charters differ.
func (r *Relay) SetCharter(c Charter) {
	r.charter.Store(&c)
	var stated string
	if len(c.Relays) > 0 {
		listed := slices.Clone(c.Relays)
		for _, p := range c.Pools.All {
			listed = append(listed, p.Pattern)
		}
		for _, name := range c.Pools.Revoked {
			listed = append(listed, "!"+name)
		}
		digest := sha256.New()
		fmt.Fprintf(digest, "%q ", slices.Sorted(slices.Values(listed)))
		for _, id := range c.Revoked {
			digest.Write(id[:])
		}
		stated = string(digest.Sum(nil))
	}
	r.engine.router.post(func(router *core.Router, now time.Time) {
		router.Routes.Admit(now, c.Relays)
		router.Routes.SetCharter(now, stated)
	})
}

// Unlisted reports whether the charter neither names a relay nor has it in a pool.
func (r *Relay) Unlisted(relay string) bool {
	c := r.charter.Load()
	return len(c.Relays) > 0 && !slices.Contains(c.Relays, relay) && !c.Pools.Have(relay)
}

// Dissenters returns, sorted, the relays in reach whose mesh files list other relays, or revoke other tokens or keys.
func (r *Relay) Dissenters() []string {
	return readRouter(r.engine.router, func(c *core.Router) []string { return c.Routes.Dissenters() })
}

// Spread tells the mesh of a change that the relay's files have made to Config.Revocations.
func (r *Relay) Spread(news []revocation.Entry) {
	r.engine.router.post(func(router *core.Router, now time.Time) { router.Routes.Spread(now, news) })
}
