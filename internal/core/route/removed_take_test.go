package route_test

import (
	"testing"
	"time"
)

func TestARemovedRelaysTakeIsLearntWhicheverFileChangesFirst(t *testing.T) {
	m := start(t, "e-a-b-x", "main@a", "backup@b")
	m.takeAt("x", "backup", 1)
	m.Host("x").Crash()
	m.Host("e").Crash()
	m.Run(time.Second)
	m.Host("e").Start()
	m.admit("e", "abe")
	m.admit("ab", "abe")
	m.expectTaken("abe", "backup")
}

func TestAnAddedRelaysTakeIsLearntThroughOneWithAnOldFile(t *testing.T) {
	m := start(t, "e-o-a-n", "main@a", "backup@a")
	m.admit("ean", "aeno")
	m.admit("o", "aeo")
	m.Host("e").Crash()
	m.takeAt("n", "backup", 1)
	m.Host("e").Start()
	m.admit("e", "aeno")
	m.expectTaken("ae", "backup")
}
