package auth

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// Password returns an ALPN token that relays with the same token keys share. It lets a relay
// tell a peer's hello from a stranger's before any key exchange. Whoever sees a hello learns it, so it proves nothing.
func (s *Store) Password() string { return s.current.Load().password }

func passwordOf(keys []tokenKey) string {
	var materials []string
	for _, k := range keys {
		materials = append(materials, k.material)
	}
	slices.Sort(materials)
	return fmt.Sprintf("hitless-peer-%.12x", sha256.Sum256(fmt.Append(nil, "hitless peer password", materials)))
}
