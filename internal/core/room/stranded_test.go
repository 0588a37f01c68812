package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func TestCoresThatAreBusyWithOtherWorkStillTakeAStrandedViewer(t *testing.T) {
	for busy, want := range map[float64]bool{0.67: true, 0.8: false} {
		now := time.Unix(0, 0)
		r := room.New(room.Config{Cores: 8, Egress: 1e9}, now)
		for range 20 {
			now = now.Add(room.ReadEvery)
			r.Read(room.Reading{CPU: time.Duration(8 * busy * float64(room.ReadEvery))}, now)
		}
		price := room.Price{Period: 2 * time.Second, Size: 40_000, AtEnd: 40_000, Weight: 1}
		_, other := r.Admit(new(room.Class), price, false, now)
		price.Stranded = true
		if _, stranded := r.Admit(new(room.Class), price, false, now); other || stranded != want {
			t.Errorf("with %v of its cores busy it admitted a stranded newcomer: %v; and another: %v", busy, stranded, other)
		}
	}
}
