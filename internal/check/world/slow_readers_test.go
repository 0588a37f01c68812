package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/world"
)

func TestAStarvedRelayKeepsItsPromisesToSlowReaders(t *testing.T) {
	t.Parallel()
	held(t, run(t, world.Run{Scenario: "testdata/slow-readers.yaml"}))
}
