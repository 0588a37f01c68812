package load

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestGroupsAreRecordedInTheOrderOfTheWire(t *testing.T) {
	type read struct {
		ms    int
		seq   uint64
		place uint16
	}
	for name, c := range map[string]struct {
		reads []read
		want  []uint64
	}{
		"a goroutine that ran late":  {[]read{{0, 8, 2}, {1, 9, 3}, {500, 7, 1}}, []uint64{7, 8, 9}},
		"a relay that reordered":     {[]read{{0, 8, 1}, {1, 7, 2}}, []uint64{8, 7}},
		"goroutines that hid that":   {[]read{{0, 7, 2}, {1, 8, 1}}, []uint64{8, 7}},
		"places that wrap":           {[]read{{0, 8, 0}, {1, 7, 65535}}, []uint64{7, 8}},
		"one packet that ended both": {[]read{{0, 8, 5}, {1, 7, 5}}, []uint64{7, 8}},
		"a late repair":              {[]read{{0, 8, 5}, {1, 7, 90}}, []uint64{8, 7}},
	} {
		var events []record.Event
		for _, r := range c.reads {
			events = append(events, record.Event{Kind: record.Finished, At: time.Second + time.Duration(r.ms)*time.Millisecond, Seq: r.seq, Place: r.place})
			restoreOrder(events)
		}
		if !slices.EqualFunc(events, c.want, func(e record.Event, seq uint64) bool { return e.Seq == seq }) {
			t.Errorf("%s: recorded %v, want the groups %v", name, events, c.want)
		}
	}
}
