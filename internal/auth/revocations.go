package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
)

// Relays tell each other of revoked tokens by fingerprints of their ids, since an entry may hold part of a token.
const fingerprintSize = 16

func fingerprintOf(id string) string {
	sum := sha256.Sum256([]byte(id))
	return string(sum[:fingerprintSize])
}

// PackRevoked turns entries like those of Options.Revoked into a list for AlsoRevoke. Their order makes no difference.
func PackRevoked(entries []string) string {
	var list strings.Builder
	for _, id := range slices.Sorted(maps.Keys(RevokedIDs(entries))) {
		list.WriteString(fingerprintOf(id))
	}
	return list.String()
}

// AlsoRevoke refuses the tokens and keys that other relays have revoked, in place of those of the last call. It outlasts a Reload.
func (s *Store) AlsoRevoke(lists []string) {
	revoked := map[string]bool{}
	for _, list := range lists {
		for ; len(list) >= fingerprintSize; list = list[fingerprintSize:] {
			revoked[hex.EncodeToString([]byte(list[:fingerprintSize]))] = true
		}
	}
	s.alsoRevoked.Store(&revoked)
}

func (s *Store) revokedElsewhere(v *verified) error {
	switch revoked := s.alsoRevoked.Load(); {
	case revoked == nil || len(*revoked) == 0:
	case (*revoked)[v.signer]:
		return errRetired
	case (*revoked)[hex.EncodeToString([]byte(fingerprintOf(v.id)))]:
		return errRevoked
	}
	return nil
}
