package config

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAFileWithAMistakeStillRevokes(t *testing.T) {
	const (
		defaults = "defaults:\n  revoked-tokens: [one, two]\n  revoked-relays:\n    - c\n"
		relays   = "relays:\n  a: {address: 'a:1'}\n"
	)
	for slip, text := range map[string]string{
		"a link to no relay":    defaults + relays + "links:\n  - {between: [a, c]}\n",
		"bad YAML below":        defaults + relays + "links: [{\n",
		"bad YAML above":        "relays:\n\ta: {\n" + defaults,
		"a bad default":         defaults + "  egress: fast\n  egres: 1Gbit\n" + relays,
		"a key given twice":     "defaults:\n  revoked-tokens: [one]\n  revoked-tokens: two\n  revoked-relays: [c]\n" + relays,
		"a second section":      "defaults: {revoked-tokens: [one]}\n" + relays + "defaults: {revoked-tokens: [two], revoked-relays: [c]}\n",
		"lines below the end":   Sealed(relays) + defaults,
		"a cut within an entry": promise + "\n" + defaults + "    - edge-1",
		"JSON, from a Notepad":  "\ufeff{\"defaults\": {\"revoked-tokens\": [\"one\", \"two\"], \"revoked-relays\": [\"c\"]},\r\n \"relay\": {}}\r\n",
	} {
		path := filepath.Join(t.TempDir(), "mesh.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil {
			t.Errorf("a file with %s loads", slip)
		}
		if tokens, relays := Salvage(path); !slices.Equal(tokens, []string{"one", "two"}) || !slices.Equal(relays, []string{"c"}) {
			t.Errorf("a file with %s revokes the tokens %q and the relays %q", slip, tokens, relays)
		}
	}
}
