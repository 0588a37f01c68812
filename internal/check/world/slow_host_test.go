package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/world"
)

func TestARelayWhoseHostSlowsDownHarmsNobody(t *testing.T) {
	t.Parallel()
	unharmed(t, run(t, world.Run{Scenario: "testdata/slow-host.yaml"}))
}
