package admit

import "testing"

func TestARelayIsDeafWhileMostOfItsHandshakesNeverEnd(t *testing.T) {
	var d deafness
	for _, step := range []struct {
		begun, ended int64
		want         bool
	}{{3, 0, false}, {100, 90, false}, {100, 5, true}, {0, 0, false}} {
		var deaf bool
		for range 30 {
			d.begun.Add(step.begun)
			d.ended.Add(step.ended)
			deaf = d.tick()
		}
		if deaf != step.want {
			t.Errorf("%+v: got %v", step, deaf)
		}
	}
}
