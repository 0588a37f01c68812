package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithEventsAndState(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, WithEvents(Declaring(Random(seed)), seed).String())
		})
	}
}
