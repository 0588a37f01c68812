package send

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAlarmsRingOnceAndInOrderWhenTheyWereLastSetFor(t *testing.T) {
	var h alarms
	all, setFor, random := make([]alarm, 200), map[*alarm]time.Duration{}, rand.New(rand.NewPCG(1, 2))
	for now := time.Duration(1); now < 5000; now++ {
		for range 5 {
			if a := &all[random.IntN(len(all))]; random.IntN(8) == 0 {
				h.unset(a)
				delete(setFor, a)
			} else {
				before := h.next()
				setFor[a] = now + time.Duration(random.IntN(60))
				if first := h.set(a, setFor[a]); setFor[a] < before && !first {
					t.Fatal("nobody would be woken for the first alarm")
				}
			}
		}
		for a := h.pop(now); a != nil; a = h.pop(now) {
			if at, set := setFor[a]; !set || at != now || h.isSet(a) {
				t.Fatalf("an alarm for %d (set: %t) rang at %d", at, set, now)
			}
			delete(setFor, a)
		}
		first := never
		for _, at := range setFor {
			first = min(first, at)
		}
		if h.next() != first || first <= now {
			t.Fatalf("at %d the next alarm is said to be at %d, and is at %d", now, h.next(), first)
		}
	}
}
