package cores

import "testing"

func TestACollectionIsDueOnlyIfTheNextBurstWouldSetOneOff(t *testing.T) {
	before := heap{allocated: 1000}
	for _, c := range []struct {
		name string
		now  heap
		want bool
	}{
		{"just collected", heap{live: 200, inUse: 210, goal: 400, allocated: 1050}, false},
		{"room for one more period", heap{live: 200, inUse: 280, goal: 400, allocated: 1050}, false},
		{"no room for it", heap{live: 200, inUse: 320, goal: 400, allocated: 1050}, true},
		{"one is under way", heap{live: 200, inUse: 410, goal: 400, allocated: 1050}, false},
		{"collection is off", heap{live: 200, inUse: 9000, goal: 1 << 62, allocated: 1050}, false},
	} {
		if got := c.now.fillsUp(before); got != c.want {
			t.Errorf("%s: %v", c.name, got)
		}
	}
}

func TestTheRuntimeStillReportsTheseFigures(t *testing.T) {
	if h := readHeap(); h.inUse == 0 || h.goal == 0 || h.allocated < h.live {
		t.Errorf("%+v", h)
	}
}
