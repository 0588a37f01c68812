package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithEventsAndState(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, WithEvents(Declaring(Random(seed)), seed).String())
			pass(t, WithEvents(Declaring(WithTakes(Listed(Random(5160+seed), 5160+seed), 5160+seed)), seed).String())
		})
	}
}
