package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func TestFullCoresThatLoseAThirdOfTheirSpeedKeepThePromises(t *testing.T) {
	for _, whole := range []bool{false, true} {
		for _, speed := range []float64{1, 0.88, 2.0 / 3} {
			w := newWorld(machine{port: 1e12, queue: 20 * ms, cores: 8e9}, 1)
			check := func(when string) {
				w.run(4 * period)
				// After a fault early in a group, one that is over a second late breaks the promise to resume.
				var latest time.Duration
				for _, v := range w.viewers {
					if whole && len(v.late) > 1 {
						latest = max(latest, v.late[len(v.late)-1])
					}
				}
				if froze, skipped := w.harm(); froze+skipped+w.refused > 0 || latest > time.Second {
					t.Errorf("whole %v, at %.2f of the speed, %s: of %d, %d froze and %d skipped; %d were refused, and a burst takes %v",
						whole, speed, when, len(w.viewers), froze, skipped, w.refused, latest)
				}
			}
			w.run(period)
			w.offer(w.carries(), viewer{whole: whole}, 20*time.Second)
			w.run(30 * time.Second)
			w.cores, w.refused = w.cores*speed, 0
			check("without a fault")
			w.strike(0)
			check("when the hottest source stalled")
			w.offer(len(w.viewers)/10, viewer{whole: whole, mover: true}, 300*ms)
			check("when a neighbour died")
		}
	}
}

func TestCoresThatTheHostKeepsWithholdingAreNotCountedOn(t *testing.T) {
	for _, c := range []struct {
		stolen [2]float64
		full   bool
	}{{[2]float64{0.1, 0.1}, false}, {[2]float64{0, 1}, false}, {[2]float64{1, 1}, true}} {
		now := time.Unix(0, 0)
		r := room.New(room.Config{Cores: 1}, now)
		for i := range 10 {
			now = now.Add(room.ReadEvery)
			r.Read(room.Reading{CPU: room.ReadEvery * 2 / 5, Stolen: c.stolen[i%2]}, now)
		}
		if r.Full(false, now) != c.full {
			t.Errorf("%+v: %+v", c, r.Figures(now))
		}
	}
}
