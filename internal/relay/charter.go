package relay

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/pool"
	"github.com/hitless/hitless/internal/core/route"
)

// Charter is what a secured mesh's file says to all of its relays about whom to trust. The zero value says nothing.
type Charter struct {
	Relays  []string
	Pools   pool.Pools
	Revoked []string // tokens; see auth.Options
	Retired string   // keys; see auth.Store.RetiredKeys
}

// SetCharter has the relay use nothing of any relay that c lacks, and has every relay in reach honour its revocations.
func (r *Relay) SetCharter(c Charter) {
	r.charter.Store(&c)
	var stated route.Charter
	if len(c.Relays) > 0 {
		stated.Revoked = auth.PackRevoked(c.Revoked) + c.Retired
		listed := slices.Clone(c.Relays)
		for _, p := range c.Pools.All {
			listed = append(listed, p.Pattern)
		}
		for _, name := range c.Pools.Revoked {
			listed = append(listed, "!"+name)
		}
		digest := sha256.Sum256(fmt.Appendf(nil, "%q %s", slices.Sorted(slices.Values(listed)), stated.Revoked))
		stated.Digest = string(digest[:])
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

// honourRevocations returns the core's OnRevocations.
func (r *Relay) honourRevocations(s *auth.Store) func([]string) {
	return func(lists []string) {
		s.AlsoRevoke(lists)
		go r.CloseRevoked()
	}
}
