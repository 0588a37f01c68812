package cli

import (
	"strings"
	"testing"
)

func TestCheckAsksForWhatOnlyTheOperatorKnows(t *testing.T) {
	t.Chdir(t.TempDir())
	d := desk{t}
	d.run("init a=a.example b=b.example c=c.example", 0, "")
	d.run("check --strict", 0, "mesh.yaml:8: defaults.egress: note: this is the rate that 'hitless init' assumed")

	stated := strings.Replace(d.read("mesh.yaml"), "1Gbit/s", "10Gbit/s", 1)
	pair := strings.Replace(stated, "\n...\n", "\nchannels: [{match: tv, sources: {main: [a], backup: [b]}}]\n...\n", 1)
	_, unsealed, _ := strings.Cut(stated, "\n")
	for text, want := range map[string]string{
		stated:   "",
		unsealed: "would obey half of this file",
		pair:     "channels[0]: note: say whether this pair's encoders",
		strings.Replace(pair, "match: tv", "match: tv, encoders: shared", 1): "",
	} {
		d.write("mesh.yaml", text)
		if code, out := invoke(t, "check --strict"); code != 0 || !strings.Contains(out, want) || strings.Count(out, "note:") != min(len(want), 1) {
			t.Errorf("it exits with %d and says %q, want %q", code, out, want)
		}
	}
}
