package auth

import (
	"encoding/base64"
	"strings"
	"testing"
)

func TestOnlyARelayOfTheMeshCanSeal(t *testing.T) {
	m := newMesh(t, "a", "b")
	a, b := must(Load(options(m, "a"))), must(Load(options(m, "b")))
	text, got := must(a.Seal("backup")), ""
	if err := b.Unseal(text, &got); err != nil || got != "backup" {
		t.Fatalf("another relay read %q, %v", got, err)
	}
	if _, err := b.Authorize("/", text); err == nil {
		t.Error("a seal passes for a token")
	}

	parts, code := strings.Split(text, "."), base64.RawURLEncoding
	changed := code.EncodeToString([]byte(strings.Replace(string(must(code.DecodeString(parts[1]))), "backup", "pirate", 1)))
	for what, forged := range map[string]string{
		"changed":          parts[0] + "." + changed + "." + parts[2],
		"unsigned":         code.EncodeToString([]byte(`{"alg":"none"}`)) + "." + changed + ".",
		"of another mesh":  must(must(Load(options(newMesh(t, "a"), "a"))).Seal("pirate")),
		"of a --dev relay": must(Dev("a").Seal("pirate")),
		"a source's token": token(m, Scope{Publish: []string{""}}),
	} {
		if b.Unseal(forged, &got) == nil {
			t.Errorf("a seal that is %s was believed", what)
		}
	}
	o := options(m, "b")
	o.Relays = []string{"b"}
	if must(Load(o)).Unseal(text, &got) == nil {
		t.Error("the seal of a relay that the mesh file has dropped was believed")
	}
}
