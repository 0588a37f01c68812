package auth

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/core/revocation"
)

// share does what hitless certs does.
func share(t *testing.T, m Mesh, relays ...string) {
	t.Helper()
	check(t, m.NoteRetiredKeys(relays))
	for _, name := range relays {
		check(t, m.IssueRelay(name, nil))
	}
}

func TestAKeyThatIsDeletedFromTheMeshsFileIsRetiredUntilItIsPutBack(t *testing.T) {
	m := newMesh(t, "lon", "fra")
	first, restored := token(m, Scope{Publish: []string{""}}), must(Load(options(m, "fra")))
	grant := must(restored.Authorize("/", first))
	check(t, m.AddTokenKey())
	if share(t, m, "lon", "fra"); len(retiredAt(m, "lon")) > 0 {
		t.Error("a new key has retired another")
	}
	both := must(os.ReadFile(m.Path(TokenKeysFile)))
	check(t, WriteFile(m.Path(TokenKeysFile), joinKeys(must(splitKeys(both))[1:]), 0o600))
	share(t, m, "lon", "fra")
	check(t, m.AddTokenKey())
	share(t, m, "new") // it has never had the key
	list := retiredAt(m, "new")
	if !slices.Equal(list, retiredAt(m, "lon")) {
		t.Error("two relays list different keys")
	}
	restored.AlsoRevoke(among(list...))
	if _, err := restored.Authorize("/", first); !errors.Is(err, errRetired) || !errors.Is(grant.Revoked(), errRetired) {
		t.Errorf("a relay with old files says %v to a new session, and %v to one that it has", err, grant.Revoked())
	}

	check(t, WriteFile(m.Path(TokenKeysFile), both, 0o600))
	share(t, m, "lon", "fra", "new")
	if _, err := must(Load(options(m, "lon"))).Authorize("/", first); err != nil {
		t.Errorf("once the key is back: %v", err)
	}
}

func TestARelaysOwnKeyIsNeverRetired(t *testing.T) {
	m, partner := newMesh(t, "lon", "fra"), newMesh(t)
	path := filepath.Join(m.RelayDir("lon"), TokenKeysFile)
	check(t, WriteFile(path, joinKeys(append(must(tokenKeys.read(path)), must(tokenKeys.read(partner.Path(TokenKeysFile)))...)), 0o600))
	share(t, m, "lon", "fra")
	if list := retiredAt(m, "fra"); len(list) > 0 {
		t.Errorf("%x is retired", list)
	}
}

func TestAKeysFingerprintIsTheSameInEveryRelease(t *testing.T) {
	keys := must(splitKeys([]byte(`{"kty": "oct", "alg": "HS256", "kid": "any", "k": "MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5MDE"}`)))
	if got := keys[0].key; got != "ca14f0bd6f358194bf4159a9a9e6b78f" {
		t.Errorf("got %s", got)
	}
}

func retiredAt(m Mesh, relay string) []revocation.ID {
	return must(RetiredKeys(filepath.Join(m.RelayDir(relay), TokenKeysFile)))
}

func among(ids ...revocation.ID) func(revocation.ID) bool {
	return func(id revocation.ID) bool { return slices.Contains(ids, id) }
}
