package drill

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestADrillIsInconclusiveUnlessItRanWhatItsScenarioSays(t *testing.T) {
	const viewer, kill = "viewers: [{count: 1}]\n", "faults: [{do: kill, relays: [b], at: 7s}]"
	both := []*record.Relay{{Name: "a"}, {Name: "b"}}
	for name, c := range map[string]struct {
		scenario string
		relays   []*record.Relay
		void     string
	}{
		"a whole run":              {viewer + kill, both, ""},
		"a running mesh":           {viewer + "faults: [{do: kill, sources: {}, at: 7s}]", nil, ""},
		"no viewers":               {kill, both, "no viewer got a group"},
		"a fault after the end":    {viewer + "faults: [{do: kill, sources: {}, at: 11500ms, position: 50%}]", both, "did not strike"},
		"a fault after its until":  {viewer + "faults: [{do: kill, sources: {}, at: 8s, until: 7s}]", both, "did not strike"},
		"a missing record":         {viewer, both[:1], "1 of 2 relays"},
		"nobody struck the relays": {viewer + kill, nil, "0 of 2 relays"},
		"a hung relay":             {viewer, []*record.Relay{{Name: "a"}, {Name: "b", Unanswered: 5 * time.Second}}, "relay b did not answer for 5s"},
	} {
		t.Run(name, func(t *testing.T) {
			p, err := plan.Parse("s.yaml", []byte("duration: 12s\nmesh: {links: [{between: [a, b]}]}\nchannels: [{name: tv}]\n"+c.scenario))
			if err != nil {
				t.Fatal(err)
			}
			dir, viewers := t.TempDir(), len(p.Audiences)
			r := record.Record{Digest: p.Digest, Parts: []string{"all"}, Relays: c.relays, Counts: record.Counts{Sources: 2, Viewers: viewers, Groups: 5 * viewers}}
			if err := r.Write(filepath.Join(dir, "all"+record.Suffix)); err != nil {
				t.Fatal(err)
			}
			report, err := Judge(p, dir)
			if err != nil || (report.Outcome == judge.Held) != (c.void == "") || !strings.Contains(strings.Join(report.Void, ""), c.void) {
				t.Errorf("want %q; got %v:\n%v", c.void, err, report)
			}
		})
	}
}
