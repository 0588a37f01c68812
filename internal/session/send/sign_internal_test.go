package send

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/transport"
)

type anyTLS struct{ transport.Session }

func (anyTLS) Kind() transport.Kind { return transport.TLS }

func TestSignsKeepToTheirShareWhileGroupsWaitForThePort(t *testing.T) {
	meter := admit.NewGate(t.Context(), admit.Config{Config: room.Config{Cores: 8, Egress: 1e9}}, nil).Meter
	meter.Send(anyTLS{}, 1, 0, admit.OpeningWrite, false) // a group sets the spacing of signs
	meter.ForSend(func(*room.Room, time.Time) {})         // once the Room has heard of it
	for waiting, want := range map[int]int{0: 4000, 1: 1000} {
		s := scheduler{meter: meter, turns: queue{size: waiting}, timer: time.NewTimer(time.Hour)}
		for range 5000 {
			s.signs.owed = append(s.signs.owed, new(Subscription))
		}
		sent := 0
		for now := time.Duration(0); now < 100*time.Millisecond; now += time.Millisecond {
			for s.pacedSign(now) != nil {
				sent++
			}
		}
		if sent < want || sent > want*21/20 {
			t.Errorf("with %d turns waiting, %d signs went, not %d", waiting, sent, want)
		}
	}
}
