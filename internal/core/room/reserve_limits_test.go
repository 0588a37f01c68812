package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/room"
)

// newcomersBeside returns how many viewers of 200 kbit/s a port of 10 Mbit/s admits while it keeps a reserve.
func newcomersBeside(reserve float64, stranded bool) (n int) {
	now, class := time.Unix(0, 0), new(room.Class)
	r := room.New(room.Config{Cores: 8, Egress: 10e6}, now)
	r.Reserve(reserve)
	for ; ; n++ {
		if _, ok := r.Admit(class, room.Price{Period: 2 * time.Second, Size: 400_000, AtEnd: 400_000, Weight: 1, Stranded: stranded}, false, now); !ok {
			return n
		}
	}
}

func TestStockNewcomersLeaveTheReserveAlone(t *testing.T) {
	knownbug.Always(t, `\d+ stock newcomers got in`)
	if stock, fit := newcomersBeside(4e6, true), newcomersBeside(4e6, false); stock > fit+1 {
		t.Errorf("%d stock newcomers got in, where %d leave the reserve free", stock, fit)
	}
}

func TestASmallRelayBesideALargeOneAdmitsSomebody(t *testing.T) {
	knownbug.Always(t, "it admits nobody while the neighbour needs 10 ")
	for _, mbit := range []float64{5, 10, 15} {
		if newcomersBeside(mbit*1e6, false) == 0 {
			t.Errorf("it admits nobody while the neighbour needs %v Mbit/s", mbit)
		}
	}
}
