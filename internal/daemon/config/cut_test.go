package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/hitless/hitless/internal/check/knownbug"
)

const (
	defaultsPart = "defaults:\n  public:\n    - news/one\n  revoked-tokens:\n    - FIRST\n    - SECOND\n"
	relaysPart   = "relays:\n  a:\n    address: a:1\n    revoked-tokens: [OWN]\n  b: {address: 'b:1'}\n  c: {address: 'c:1'}\n"
	linksPart    = "links:\n  - between: [a, b]\n  - between: [b, c]\n  - between: [a, c]\n"
)

var orders = []string{
	defaultsPart + relaysPart + linksPart, defaultsPart + linksPart + relaysPart, relaysPart + defaultsPart + linksPart,
	relaysPart + linksPart + defaultsPart, linksPart + defaultsPart + relaysPart, linksPart + relaysPart + defaultsPart,
}

func mustParse(t *testing.T, text string) *Mesh {
	t.Helper()
	m, err := Parse("mesh.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// The file that is being copied differs from the one in force, as it does whenever there is a reason to copy it.
func TestNoFirstPartOfAFileCostsAPeerOrARevocation(t *testing.T) {
	listed := defaultsPart + relaysPart + "links:\n  - between:\n      - a\n      - b\n      - c\n"
	orders := append(slices.Clip(orders), listed)
	for _, old := range orders {
		inForce := mustParse(t, old)
		want, _ := inForce.Settings("a")
		for _, whole := range orders {
			whole = "# edited\n" + whole
			for n := range len(whole) + 1 {
				m, err := Parse("mesh.yaml", []byte(whole[:n]))
				if err != nil || m.Relay("a") == nil {
					continue
				}
				if err := m.CheckWhole(inForce, "a"); err != nil {
					if n == len(whole) {
						t.Errorf("%v:\n%s", err, whole)
					}
					continue
				}
				got, _ := m.Settings("a")
				widened := slices.ContainsFunc(got.Public, func(p string) bool { return p != "news/one" })
				if widened || len(got.Sites) < 3 || !cmp.Equal(got.Peers, want.Peers) || !cmp.Equal(got.RevokedTokens, want.RevokedTokens) {
					t.Fatalf("this was taken:\n%s", whole[:n])
				}
			}
		}
	}
}

func TestARevocationThatIsListedTwiceVouchesForNothingBetween(t *testing.T) {
	whole := orders[3] + "    - FIRST\n"
	half, _, _ := strings.Cut(whole, "    - SECOND")
	if mustParse(t, half).CheckWhole(mustParse(t, whole), "a") == nil {
		t.Errorf("taken:\n%s", half)
	}
}

func TestARevocationThatIsCutShortDoesNotPassForALaterOne(t *testing.T) {
	inForce := mustParse(t, orders[3]+"    - FIR\n")
	half, _, _ := strings.Cut(orders[3], "ST\n")
	if mustParse(t, half).CheckWhole(inForce, "a") == nil {
		t.Errorf("taken:\n%s", half)
	}
	if err := mustParse(t, half+"\n").CheckWhole(inForce, "a"); err != nil {
		t.Errorf("with its line ended: %v", err)
	}
}

func TestTheStartOfANewOrFoldedRevocationDoesNotPassForALaterOne(t *testing.T) {
	head, _, _ := strings.Cut(orders[3], "    - FIRST")
	for inForce, half := range map[string]string{
		"    - FIRST\n    - user-1\n":               "    - user-1", // of user-12, which is being added in front
		"    - user-1\n      FIRST\n    - user-1\n": "    - user-1\n",
	} {
		if mustParse(t, head+half).CheckWhole(mustParse(t, head+inForce), "a") == nil {
			t.Errorf("%q was taken in place of %q", half, inForce)
		}
	}
}

func TestTheStartOfARevocationIsNoneWhileItsFileGrows(t *testing.T) {
	head, _, _ := strings.Cut(orders[3], "    - FIRST")
	for tail, want := range map[string]string{
		"    - FIRST\n    - user-1":   "FIRST OWN", // of user-12
		"    - FIRST\n    - user-1\n": "FIRST user-1 OWN",
		"    - FIRST\n    - 'user-1'": "FIRST user-1 OWN",
	} {
		m := mustParse(t, head+tail)
		s, _ := m.Settings("a")
		if got := strings.Join(m.WithoutStump(s.RevokedTokens), " "); got != want {
			t.Errorf("%q revokes %q", tail, got)
		}
	}
}

func TestARevocationFromAFileThatWasNotTakenIsGuardedToo(t *testing.T) {
	head, _, _ := strings.Cut(orders[3], "\n    - FIRST")
	const kept = "\n    - FIRST\n    - SECOND\n"
	for _, c := range []struct {
		added, next string
		taken       bool
	}{
		{"user-1\n", kept, false},
		{"user-1", kept, false},
		{"user-1\n", kept + "    - user-12\n", false},
		{"user-1", kept + "    - user-12\n", true},
		{"user-1\n", "\n    - SECOND\n    - user-1\n", true},
		{"user-1\n", kept + "...\n", true},
		{"user-1\n", " []\n", true},
	} {
		inForce := mustParse(t, head+kept).WithRevocations([]string{"user-1"}, mustParse(t, head+kept+"    - "+c.added))
		if err := mustParse(t, head+c.next).CheckWhole(inForce, "a"); (err == nil) != c.taken {
			t.Errorf("%q after %q: got %v", c.next, c.added, err)
		}
	}
}

func TestADeliberateEditIsTakenAtOnceOrWithAnEndMarker(t *testing.T) {
	dropC := []string{"  c: {address: 'c:1'}\n", "", "  - between: [b, c]\n  - between: [a, c]\n", ""}
	for name, c := range map[string]struct {
		old    string
		edit   []string
		atOnce bool
	}{
		"the last relay":                        {orders[0], dropC, true},
		"the last relay, after the links":       {orders[1], dropC, true},
		"the first link":                        {orders[0], []string{"  - between: [a, b]\n", ""}, true},
		"one end of the last link":              {relaysPart + "  d:\nlinks:\n  - between: [a, b, c, d]\n", []string{"c, d]", "c]"}, false},
		"the last revocation":                   {orders[0], []string{"    - SECOND\n", ""}, true},
		"the revocations, for an empty list":    {orders[3], []string{"\n    - FIRST\n    - SECOND", " []"}, true},
		"a revocation added with no newline":    {orders[3], []string{"SECOND\n", "SECOND\n    - THIRD"}, true},
		"the first revocation of the last list": {orders[3], []string{"    - FIRST\n", "", "SECOND\n", "SECOND\n    - THIRD\n"}, true},
		"a revocation that ends the file":       {orders[3], []string{"    - SECOND\n", ""}, false},
		"a relay that ends the file":            {relaysPart, dropC, false},
		"a link that ends the file":             {orders[0], []string{"  - between: [a, c]\n", ""}, false},
		"the relay's own public list":           {"defaults: {public: [/]}\nrelays:\n  a:\n    public: []\n", []string{"    public: []\n", ""}, false},
	} {
		inForce, edited := mustParse(t, c.old), strings.NewReplacer(c.edit...).Replace(c.old)
		if err := mustParse(t, edited).CheckWhole(inForce, "a"); (err == nil) != c.atOnce {
			t.Errorf("%s: got %v", name, err)
		}
		if err := mustParse(t, edited+"\n... # the end\n\n").CheckWhole(inForce, "a"); err != nil {
			t.Errorf("%s, with an end marker: %v", name, err)
		}
	}
}

func TestNoFirstPartOfAFileThatPromisesAnEndMarkerLoads(t *testing.T) {
	for _, body := range orders {
		for _, whole := range []string{Sealed(body), "\ufeff" + strings.ReplaceAll(Sealed(body), "\n", "\r\n"), "# ours\n---\n" + Sealed(body)} {
			for n := range len(whole) + 1 {
				if _, err := Parse("mesh.yaml", []byte(whole[:n])); (err == nil) != (n >= len(strings.TrimSpace(whole))) {
					t.Fatalf("%v:\n%s", err, whole[:n])
				}
			}
		}
	}
	if _, err := Parse("mesh.yaml", []byte(Sealed(orders[0])+"  - between: [a, d]\n")); err == nil || !strings.Contains(err.Error(), "three dots") {
		t.Errorf("with a line added below the marker: %v", err)
	}
}

func TestARelayDoesNotStartWithHalfAFileThatPromisesNoEndMarker(t *testing.T) {
	knownbug.Always(t, "starts with no revocations")
	path := filepath.Join(t.TempDir(), "mesh.yaml")
	if err := os.WriteFile(path, []byte(strings.TrimSuffix(orders[3], defaultsPart)), 0o600); err != nil {
		t.Fatal(err)
	}
	if m, err := Load(path); err == nil && valuesOf(m.defaults, revokedKey) == nil {
		t.Error("a relay whose file was cut before its defaults starts with no revocations")
	}
}
