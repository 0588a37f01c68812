// Package pool says which relays a mesh file admits by pattern. Such a relay only serves viewers. The others
// route as if it were not listed, so they use no source, take or path of its own, and don't miss it when it goes.
package pool

import (
	"path"
	"slices"
)

// Pool is an entry of a mesh file whose name has a *.
type Pool struct{ Pattern, Site string }

// Pools are all of a file's, in its order.
type Pools struct {
	All     []Pool
	Revoked []string // relays that belong to none, whatever their names
}

// Of returns the first pool that has a relay.
func (ps Pools) Of(relay string) (Pool, bool) {
	i := slices.IndexFunc(ps.All, func(p Pool) bool {
		matches, _ := path.Match(p.Pattern, relay) // names have none of its other signs
		return matches
	})
	if i < 0 || slices.Contains(ps.Revoked, relay) {
		return Pool{}, false
	}
	return ps.All[i], true
}

// Have reports whether any pool has a relay.
func (ps Pools) Have(relay string) bool {
	_, ok := ps.Of(relay)
	return ok
}
