package demo

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheDemoGoesOnWhileEdgesDifferInTheirSource(t *testing.T) {
	for from, want := range map[string]time.Duration{"main": 0, "backup": failbackWithin, "backup+main": failbackWithin} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			awaitOneSource(t.Context(), []*audience{{from: from}, {from: "main"}})
			if waited := time.Since(start); waited != want {
				t.Errorf("with viewers on %s and on main it waited %v, want %v", from, waited, want)
			}
		})
	}
}
