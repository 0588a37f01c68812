package scenario

import (
	"strings"
	"testing"
)

const sound = `duration: 30s
mesh: {relays: [a, b], links: [{between: [a, b], cost: 2}]}
channels: [{name: tv}]
viewers:
  - count: 50
faults:
  - do: stall
    sources: {}
    at: 10s
    for: 8s
`

func TestSlipsThatWouldChangeADrillAreRefused(t *testing.T) {
	for _, c := range []struct{ old, slip, want string }{
		{"faults:", "---\nfaults:", "s.yaml:6: a second YAML document"},
		{"count: 50", "count: 1.000", "s.yaml:5: viewers.0.count: want a whole number"},
		{"count: 50", "count: 2.5", "2.5"},
		{"count: 50", "count: 050", "s.yaml:5: viewers.0.count: want a whole number"},
		{"cost: 2", "cost: 010", "s.yaml:2: mesh.links.0.cost: want a whole number"},
		{"at: 10s", "at:", "s.yaml:9: faults.0.at: want a value"},
		{"for: 8s", "for:", "s.yaml:10: faults.0.for: want a value"},
	} {
		if _, err := Parse("s.yaml", []byte(strings.Replace(sound, c.old, c.slip, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gave %v, want %q", c.slip, err, c.want)
		}
	}
}

func TestHarmlessFormsStillOpen(t *testing.T) {
	for _, text := range []string{
		"---\n" + sound + "---\n# nothing more\n",
		sound + "...\n",
		sound + "about:\nmetrics:\n",
		strings.Replace(sound, "count: 50", "count: 50.0", 1),
	} {
		if s, err := Parse("s.yaml", []byte(text)); err != nil || s.Viewers[0].Count != 50 || len(s.Faults) != 1 {
			t.Errorf("%v for\n%s", err, text)
		}
	}
}
