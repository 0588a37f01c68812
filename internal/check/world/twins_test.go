package world_test

import (
	"os"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/check/world"
)

// TestTwins plays the faults of the runs in test/promises, which can be void.
func TestTwins(t *testing.T) {
	t.Parallel()
	var file struct{ Twins map[string]map[string]any }
	text, err := os.ReadFile("testdata/twins.yaml")
	if err == nil {
		err = yaml.Unmarshal(text, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, twin := range file.Twins {
		knownBug, _ := twin["known-bug"].(string)
		delete(twin, "known-bug")
		text, err := yaml.Marshal(twin)
		if err != nil {
			t.Fatal(err)
		}
		sweep(t, name, world.Run{Scenario: saved(t, string(text))}, 2, knownBug, held)
	}
}
