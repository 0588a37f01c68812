package sim

import (
	"fmt"
	"os"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAFirstViewerBehindASlowLinkGetsItsFirstGroupWhateverTheJitter(t *testing.T) {
	knownbug.Always(t, "P2 .* was skipped")
	text, err := os.ReadFile("testdata/first-viewer-while-a-slow-link-returns.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for seed := range 100 {
		pass(t, fmt.Sprintf("seed: %d\n%s", seed, text))
	}
}
