package load

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestGroupsAreRecordedInTheOrderOfTheWire(t *testing.T) {
	type read struct {
		ms    int
		seq   uint64
		place uint16
	}
	for name, c := range map[string]struct {
		over  plan.Transport
		reads []read
		want  []uint64
	}{
		"a goroutine that ran late":   {plan.TLS, []read{{0, 8, 2}, {1, 9, 3}, {500, 7, 1}}, []uint64{7, 8, 9}},
		"a relay that reordered":      {plan.TLS, []read{{0, 8, 1}, {1, 7, 2}}, []uint64{8, 7}},
		"goroutines that hid that":    {plan.WebSocket, []read{{0, 7, 2}, {1, 8, 1}}, []uint64{8, 7}},
		"places that wrap":            {plan.TLS, []read{{0, 8, 0}, {1, 7, 65535}}, []uint64{7, 8}},
		"one burst over QUIC":         {plan.QUIC, []read{{0, 8, 0}, {1, 7, 0}}, []uint64{7, 8}},
		"a late repair over the same": {plan.QUIC, []read{{0, 8, 0}, {80, 7, 0}}, []uint64{8, 7}},
	} {
		var events []record.Event
		for _, r := range c.reads {
			events = append(events, record.Event{Kind: record.Finished, At: time.Second + time.Duration(r.ms)*time.Millisecond, Seq: r.seq, Place: r.place})
			restoreOrder(events, c.over)
		}
		if !slices.EqualFunc(events, c.want, func(e record.Event, seq uint64) bool { return e.Seq == seq }) {
			t.Errorf("%s: recorded %v, want the groups %v", name, events, c.want)
		}
	}
}
