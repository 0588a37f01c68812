package link

import (
	"math"
	"testing"
	"time"
)

func TestALinkIsLossyOnlyWhileItKeepsLosingPackets(t *testing.T) {
	var m lossMeter
	total := packets{sent: math.MaxUint32 - 1000}
	m.total = total
	for _, spell := range []struct {
		lasts time.Duration
		each  packets // second
		lossy bool
	}{
		{time.Minute, packets{300, 0}, false},
		{time.Second, packets{300, 20}, false},
		{time.Minute, packets{300, 3}, true},
		{10 * time.Minute, packets{300, 0}, false},
	} {
		for range spell.lasts / time.Second {
			total = packets{total.sent + spell.each.sent, total.lost + spell.each.lost}
			m.tick(time.Second, func() packets { return total })
		}
		if m.lossy.Load() != spell.lossy {
			t.Errorf("after %+v it has lost %.0f of %.0f", spell, m.lost, m.sent)
		}
	}
}
