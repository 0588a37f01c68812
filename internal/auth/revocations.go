package auth

import (
	"errors"
	"maps"
	"slices"

	"github.com/hitless/hitless/internal/core/revocation"
)

var errRevokedSealer = errors.New("the session is from a relay that has been revoked")

// RevokedTokens returns the IDs for entries like those of Options.Revoked. Their order makes no difference.
func RevokedTokens(entries []string) (ids []revocation.ID) {
	for _, id := range slices.Sorted(maps.Keys(RevokedIDs(entries))) {
		ids = append(ids, revocation.Of(id))
	}
	return ids
}

// RevokedRelay returns the ID for a relay's name.
func RevokedRelay(name string) revocation.ID { return revocation.Of("\x00relay " + name) }

// AlsoRevoke refuses the tokens, keys and relays for which revoked returns true. It outlasts a Reload.
func (s *Store) AlsoRevoke(revoked func(revocation.ID) bool) { s.alsoRevoked.Store(&revoked) }

func (s *Store) revokes(id revocation.ID) bool {
	revoked := s.alsoRevoked.Load()
	return revoked != nil && (*revoked)(id)
}

func (s *Store) revokedElsewhere(v *verified) error {
	var signer revocation.ID
	switch {
	case signer.UnmarshalText([]byte(v.signer)) == nil && s.revokes(signer):
		return errRetired
	case s.revokes(revocation.Of(v.id)):
		return errRevoked
	case v.sealer != "" && s.revokes(RevokedRelay(v.sealer)):
		return errRevokedSealer
	}
	return nil
}
