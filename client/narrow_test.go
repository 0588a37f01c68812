package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// publishWholeGroups publishes 1 Mbit/s, a group at a time when its time is over.
func (w *world) publishWholeGroups(kbit int) {
	_, track := w.publisherWith(w.meshOverLine(kbit), groupLength)
	track.Made(0, w.start)
	go func() {
		for seq := range uint64(100) {
			time.Sleep(groupLength)
			if track.Begin(seq) != nil {
				return
			}
			for frame := range int64(50) {
				_ = track.Write((int64(seq)*50+frame)*40_000, make([]byte, 5000))
			}
			_ = track.Finish()
		}
	}()
}

// arrivals returns when groups 4 to 9 were first whole, within the budget, at a relay that counts just then.
func (w *world) arrivals(counts func(*relay) bool) <-chan map[int]time.Duration {
	result := make(chan map[int]time.Duration, 1)
	go func() {
		whole, seen := map[int]time.Duration{}, map[string]bool{}
		for at := 8 * time.Second; at < 22*time.Second; at += 20 * time.Millisecond {
			w.until(at)
			for seq := max(int(at/groupLength)-1, 4); seq <= min(int(at/groupLength), 9); seq++ {
				for _, r := range w.relays {
					if key := fmt.Sprint(r.name, seq); whole[seq] == 0 && !seen[key] && r.hasWhole(seq) {
						if seen[key] = true; counts(r) {
							whole[seq] = at
						}
					}
				}
			}
		}
		result <- whole
	}()
	return result
}

// The first relay fails at each of ten times in a group. A cut is known a second later, or after 0.4 s if it isolates the relay.
// It leaves no viewer on the source's side.
func TestNoSingleFaultOnANarrowUplinkBreaksAPromise(t *testing.T) {
	faults := map[string]func(*world){
		"drain": func(w *world) { go w.relays[0].server.Drain(w.ctx) },
		"crash": func(w *world) { w.relays[0].crash() },
		"pause": func(w *world) { w.relays[0].freeze(time.Minute) },
		"cut": func(w *world) {
			time.Sleep(time.Second)
			w.relays[0].hub.SetSide("1-west", true)
			w.relays[1].hub.SetSide("2-east", false)
		},
		"isolation": func(w *world) {
			time.Sleep(400 * time.Millisecond)
			w.relays[0].hub.SetSide("1-west", true)
			time.Sleep(650 * time.Millisecond)
			w.relays[1].hub.SetSide("2-east", false)
			time.Sleep(500 * time.Millisecond)
			w.relays[1].hub.SetDoubtfulSide("2-east")
		},
		"short cut": func(w *world) {
			time.Sleep(400 * time.Millisecond)
			w.relays[0].hub.SetSide("1-west", true)
			time.Sleep(500 * time.Millisecond)
			w.relays[0].hub.SetSide("3-all", false)
		},
	}
	sources := map[string]func(*world){
		"frames at 1.5": func(w *world) { w.declareOverLine(1500, groupLength) },
		"groups at 2":   func(w *world) { w.publishWholeGroups(2000) },
	}
	stride := 200 * time.Millisecond
	if testing.Short() {
		stride *= 5
	}
	for source, publish := range sources {
		for fault, strike := range faults {
			t.Run(source+", "+fault, func(t *testing.T) {
				if fault == "cut" && source == "groups at 2" {
					knownbug.Always(t, "after a fault at")
				}
				lossless := fault == "drain" || fault == "short cut" // the first relay passes on all that it gets
				var slowest, oldest time.Duration
				skips := 0
				for at := 11 * time.Second; at < 13*time.Second; at += stride {
					inWorld(t, 2, func(w *world) {
						if fault == "isolation" || fault == "short cut" {
							w.all(func(r *relay) { r.hub.SetSide("3-all", false) })
						}
						publish(w)
						w.relays[1].attend()
						result := w.arrivals(func(r *relay) bool { return r.name == "b" || lossless || time.Since(w.start) <= at })
						w.until(at)
						strike(w)
						whole, resumed := <-result, time.Minute
						for seq, came := range whole {
							if oldest = max(oldest, came-time.Duration(seq)*groupLength); time.Duration(seq+1)*groupLength >= at {
								resumed = min(resumed, came-at)
							}
						}
						skipped := 6 - len(whole)
						if slowest, skips = max(slowest, resumed), skips+skipped; resumed > 3*time.Second || skipped > 1 || skipped > 0 && lossless {
							t.Errorf("after a fault at %v, groups came at %v", at, whole)
						}
					})
				}
				t.Logf("resumed within %v, with %d groups skipped in all and none over %v old", slowest, skips, oldest)
			})
		}
	}
}
