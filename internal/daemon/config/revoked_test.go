package config

import (
	"strings"
	"testing"
)

const threeAndAPool = `relays:
  a: {address: "a:1"}
  b: {address: "b:1"}
  x: {address: "x:1"}
  edge-*: {}
`

func TestAPoolsItemLeavesANamedPairToItsOwn(t *testing.T) {
	const pool, pair = "  - {between: [edge-*, a, b], cost: 5}\n", "  - {between: [a, b], cost: 2}\n"
	for links, want := range map[string]uint32{pool: 5, pool + pair: 2, pair + pool: 2} {
		m, err := Parse("mesh.yaml", []byte(threeAndAPool+"links:\n"+links))
		if err != nil {
			t.Fatal(err)
		}
		if s, _ := m.Settings("a"); len(s.Peers) != 1 || s.Peers[0].Cost != want {
			t.Errorf("with\n%sa has the peers %+v, want one at a cost of %d", links, s.Peers, want)
		}
	}
}

func TestARevokedRelayIsNeitherTrustedNorDialledAndASlipInItsNameIsReported(t *testing.T) {
	m, err := Parse("mesh.yaml", []byte("defaults: {revoked-relays: [x, egde-1, edge-2]}\n"+threeAndAPool+"links: [{between: [edge-*, a, b, x]}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	if s, _ := m.Settings("a"); len(s.Sites) != 2 || len(s.Peers) != 1 {
		t.Errorf("a trusts %v, and dials %v", s.Sites, s.Peers)
	}
	if got := m.doubts.Error(); len(m.doubts) != 1 || !strings.Contains(got, "egde-1") {
		t.Errorf("the warnings are %q", got)
	}
}
