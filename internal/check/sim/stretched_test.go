package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithLongGroupsAndBudgets(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, Declaring(Stretched(Random(seed), seed)).String())
		})
	}
}
