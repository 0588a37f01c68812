package config

import (
	"strings"
	"testing"
)

const pooled = `relays:
  lon1: {address: "lon1:4443"}
  lon2: {address: "lon2:4443"}
  edge-lon-own: {address: "own:4443"}
  edge-lon-*: {site: London, egress: 10Gbit, public-address: "{name}.example.com:4443"}
links:
  - {between: [edge-lon-*, lon1, lon2]}
  - {between: [edge-lon-own, lon1]}
  - {between: [edge-lon-own, lon2]}
`

func parsed(t *testing.T, text string) *Mesh {
	t.Helper()
	m, err := Parse("mesh.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAPoolsRelayHasItsSettingsAndLinks(t *testing.T) {
	m := parsed(t, pooled)
	s, err := m.Settings("edge-lon-7")
	if err != nil || !s.Pooled || s.Egress != 10e9 || s.ViewerAddress() != "edge-lon-7.example.com:4443" || len(s.Peers) != 2 || len(s.Sites) != 3 {
		t.Errorf("a relay of the pool has %+v, %v", s, err)
	}
	if s, err := m.Settings("edge-lon-own"); err != nil || s.Pooled {
		t.Errorf("a relay with an entry of its own has %+v, %v", s, err)
	}
	if _, err := m.Settings("edge-fra-1"); err == nil {
		t.Error("a relay of no pool has settings")
	}
	if callers, warnings := m.Callers("lon1"), m.Warnings(); len(callers)+len(warnings) > 0 {
		t.Errorf("lon1 waits for %v, and the warnings are %v", callers, warnings)
	}
}

func TestAPoolIsNoPathBetweenItsNeighbours(t *testing.T) {
	for links, want := range map[string]string{
		"[{between: [e-*, a]}, {between: [e-*, b]}]": "no links join b",
		"[{between: [e-*, a]}, {between: [a, b]}]":   "losing this relay would cut off e-*",
	} {
		m := parsed(t, "relays: {a: {address: 'a:1'}, b: {address: 'b:1'}, e-*: {}}\nlinks: "+links)
		if got := m.Weaknesses().Error(); !strings.Contains(got, want) {
			t.Errorf("%s: the warnings lack %q:\n%s", links, want, got)
		}
	}
}

func TestMistakesInAPool(t *testing.T) {
	for text, want := range map[string]string{
		strings.Replace(pooled, "site: London", `address: "edge:4443"`, 1):       "has no address",
		strings.ReplaceAll(pooled, "edge-lon-*", `"*"`):                          "not at its start",
		pooled + "channels: [{match: tv, sources: {main: [edge-lon-*]}}]\n...\n": "takes no sources",
		pooled + "defaults: {revoked-relays: [edge-lon-*]}\n":                    "not a relay's name",
		"relays: {edge-*: {}}\n":                                                 "only pools",
	} {
		if _, err := Parse("mesh.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q, for:\n%s", err, want, text)
		}
	}
}

func TestHalfAFileLetsNoRevokedRelayBack(t *testing.T) {
	whole := pooled + "defaults:\n  revoked-relays:\n    - edge-lon-3\n    - edge-lon-41\n"
	inForce := parsed(t, whole)
	for end := len(pooled); end < len(whole)-1; end++ {
		m, err := Parse("mesh.yaml", []byte(whole[:end]))
		for _, relay := range []string{"lon1", "edge-lon-7"} {
			if err == nil && m.CheckWhole(inForce, relay) == nil {
				t.Errorf("%s takes a file that ends in %q", relay, whole[len(pooled):end])
			}
		}
	}
}
