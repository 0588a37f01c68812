package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func TestQUICSendsFollowTheCores(t *testing.T) {
	const work, sends, slowest = 5 * group, 1000, 3750 * ms // on two cores of 4 Gbit/s
	for _, c := range []struct {
		name    string
		waiting int
		want    time.Duration
	}{{"idle cores", 0, 0}, {"cores that are never free", 100, slowest}} {
		began := time.Now()
		r, now, waiting := room.New(room.Config{Cores: 2}, began), began, func() int { return c.waiting }
		for range sends {
			for wait := r.Pack(work, waiting, 0, now); wait > 0; wait = r.Pack(work, waiting, 0, now) {
				now = now.Add(wait + ms) // a late timer
			}
		}
		if took := now.Sub(began); (took - c.want).Abs() > slowest/100 {
			t.Errorf("with %s the sends took %v, want %v", c.name, took, c.want)
		}
	}
}
