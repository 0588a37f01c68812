package qmux

import "testing"

func TestSmallPayloadsThatAreReadInTurnAllocateNothing(t *testing.T) {
	st, payload := new(stream), make([]byte, 100)
	allocations := testing.AllocsPerRun(100, func() {
		payload[0]++
		st.store(payload, nil)
		if got := st.chunks[0].data; len(got) != len(payload) || got[0] != payload[0] {
			t.Fatalf("stored %v", got)
		}
		st.dropChunk()
	})
	if allocations > 0 {
		t.Errorf("%v allocations for each payload", allocations)
	}
}
