package auth

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
	if share(t, m, "lon", "fra"); must(Load(options(m, "lon"))).RetiredKeys() != "" {
		t.Error("a new key has retired another")
	}
	both := must(os.ReadFile(m.Path(TokenKeysFile)))
	check(t, WriteFile(m.Path(TokenKeysFile), joinKeys(must(splitKeys(both))[1:]), 0o600))
	share(t, m, "lon", "fra")
	check(t, m.AddTokenKey())
	share(t, m, "new") // it has never had the key
	list := must(Load(options(m, "new"))).RetiredKeys()
	if list != must(Load(options(m, "lon"))).RetiredKeys() {
		t.Error("two relays list different keys")
	}
	restored.AlsoRevoke([]string{list})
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
	if list := must(Load(options(m, "fra"))).RetiredKeys(); list != "" {
		t.Errorf("%x is retired", list)
	}
}

func TestAKeysFingerprintIsTheSameInEveryRelease(t *testing.T) {
	keys := must(splitKeys([]byte(`{"kty": "oct", "alg": "HS256", "kid": "any", "k": "MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5MDE"}`)))
	if got := keys[0].key; got != "ca14f0bd6f358194bf4159a9a9e6b78f" {
		t.Errorf("got %s", got)
	}
}
