package room_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/core/site"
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
	if stock, fit := newcomersBeside(4e6, true), newcomersBeside(4e6, false); stock > fit+1 {
		t.Errorf("%d stock newcomers got in, where %d leave the reserve free", stock, fit)
	}
}

// reserveBeside returns what that relay's site has it keep, while it is empty, for a neighbour who needs so many kbit/s of some port.
func reserveBeside(t *testing.T, needed, port int) float64 {
	s := site.New(site.Config{Name: "small", Send: func(string, []byte) {}})
	tick := func() {
		s.Tick(time.Unix(0, 0), site.Member{PortFree: 9500, Movers: true}, map[string]time.Duration{"other": time.Millisecond}, func() []site.Track { return nil })
	}
	tick()
	report, _ := json.Marshal([]site.Member{{Name: "other", Viewers: 50, Movers: true, PortNeeded: needed, PortFree: max(port-needed, 1)}})
	if err := s.Receive("other", report); err != nil {
		t.Fatal(err)
	}
	tick()
	rate, _ := s.Reserve()
	return rate
}

func TestASmallRelayBesideALargeOneAdmitsSomebody(t *testing.T) {
	for needed := 5000; needed <= 15_000; needed += 250 {
		if newcomersBeside(reserveBeside(t, needed, 95_000), false) == 0 {
			t.Errorf("it admits nobody while the neighbour needs %d kbit/s", needed)
		}
	}
}

func TestARelayKeepsAllItsRoomForATwinThatMoversHaveFilled(t *testing.T) {
	if n := newcomersBeside(reserveBeside(t, 10_000, 9500), false); n > 0 {
		t.Errorf("it admits %d", n)
	}
}

func TestMoversWhoFillARestartedRelayKeepNoNewcomerWaiting(t *testing.T) {
	for _, movers := range []bool{false, true} {
		now, class := time.Unix(0, 0), new(room.Class)
		r := room.New(room.Config{Cores: 8, Egress: 100e6}, now)
		r.SetNeighbours(11)
		r.Reserve(-10e6)
		for range 20 {
			r.Admit(class, megabit, movers, now)
		}
		if waits := r.Patience(now) > 0; waits == movers {
			t.Errorf("movers %v, waits %v", movers, waits)
		}
	}
}
