package ingest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// ingestWith returns the seats of one whose feeds each take so many cores, and a function that has some senders call at once.
func ingestWith(t *testing.T, cores, cost float64) (s *seats, call func(senders int) (onAir int)) {
	s = &seats{most: cores, of: map[sourceName]*seat{}}
	held := func() (n int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, seat := range s.of {
			n += seat.holders
		}
		return n
	}
	go s.watch(t.Context(), func() (used, most float64) { return min(float64(held())*cost, cores), cores })
	in := map[int]bool{}
	return s, func(senders int) int {
		for i := range senders {
			in[i] = in[i] || s.take(sourceName{channel: fmt.Sprint(i)}) == nil
		}
		return held()
	}
}

func TestAnIngestTakesAboutAsManyFeedsAsItsCoresCanCarry(t *testing.T) {
	for _, cost := range []float64{0.005, 0.012, 0.02} {
		synctest.Test(t, func(t *testing.T) {
			const cores = 4
			_, call := ingestWith(t, cores, cost)
			var onAir int
			for range 60 {
				if onAir = call(900); float64(onAir)*cost > cores {
					t.Fatalf("%d feeds of %v cores were let in", onAir, cost)
				}
				time.Sleep(time.Second)
			}
			if float64(onAir)*cost < 0.6*cores {
				t.Errorf("only %d feeds of %v cores were let in", onAir, cost)
			}
		})
	}
}

func TestASenderThatRestartsKeepsItsSeatInAFullIngest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, call := ingestWith(t, 1, 0.02)
		call(100)
		time.Sleep(10 * time.Second)
		first, second := sourceName{channel: "0"}, sourceName{channel: "1"}
		if s.room(sourceName{channel: "new"}) == nil || s.room(first) != nil {
			t.Error("a newcomer was let in, or a sender could not replace its own connection")
		}
		s.leave(first)
		s.leave(second)
		time.Sleep(30 * time.Second)
		if err := s.take(first); err != nil {
			t.Error(err)
		}
		if time.Sleep(seatKept); s.room(second) == nil {
			t.Error("a seat is kept for good")
		}
	})
}
