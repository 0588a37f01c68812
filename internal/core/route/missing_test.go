package route_test

import "testing"

func TestASourceThatVanishedIsCountedUntilItIsReplaced(t *testing.T) {
	for events, want := range map[string]int{
		"finish main@a":                           0,
		"lose main@a":                             1,
		"lose main@a, publish new@b":              0,
		"crash main@a, lose spare@b":              2,
		"lose main@a, lose spare@b, wait spare@b": 2,
		"lose main@a, lose spare@b, wait spare@b, publish main@a, publish spare@b": 0,
	} {
		if got := play(t, events).at("e").LostSources(); got != want {
			t.Errorf("%s: %d", events, got)
		}
	}
}
