package move_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/hitless/hitless/internal/policy/move"
)

var update = flag.Bool("update", false, "rewrite the traces in testdata")

// A trace is JSON lines: a Config, and then [time, event, actions, wake] for each event.
// Only a tick has a wake, which is null for never, and actions are left out if there are none.

func writeConfig(w io.Writer, cfg move.Config) { _ = json.NewEncoder(w).Encode(cfg) }

func writeStep(w io.Writer, p *move.Policy, now move.Time, e move.Event, actions []move.Action) {
	line := []any{now, e, append([]move.Action{}, actions...), p.Wake()}
	switch {
	case e.Kind == move.Tick && p.Wake() == move.Never:
		line[3] = nil
	case e.Kind == move.Tick:
	case len(actions) == 0:
		line = line[:2]
	default:
		line = line[:3]
	}
	_ = json.NewEncoder(w).Encode(line)
}

// share compares what the Policy did with the trace that the TypeScript one is held to.
func (w *world) share(name string) {
	w.t.Helper()
	path := filepath.Join("testdata", name+".jsonl")
	if *update {
		if err := os.WriteFile(path, []byte(w.trace.String()), 0o600); err != nil {
			w.t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		w.t.Fatal(err)
	}
	want := append(strings.Split(string(stored), "\n"), "the end")
	for i, got := range append(strings.Split(w.trace.String(), "\n"), "the end") {
		if got != want[i] {
			w.t.Fatalf("%s\n got %s\nwant %s\nIf that is meant, run with -update and change web/src/move to match.", fmt.Sprint(path, ":", i+1), got, want[i])
		}
	}
}
