package admit

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

type idleSends struct{ Sends }

func (idleSends) Lag() time.Duration   { return 0 }
func (idleSends) Subscriptions() int64 { return 0 }
func (idleSends) CutOff() int64        { return 0 }

func TestPlayersWhoWaitOutAJamComeBeforeMoversAndNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		stop() // the test is its valve
		g := NewGate(ctx, Config{Config: room.Config{Cores: 1, Egress: 1e9}}, idleSends{})
		address := func(id int) netip.Addr { return netip.AddrFrom4([4]byte{10, 1, byte(id >> 8), byte(id)}) }
		reloads := func(id int) bool {
			return g.KeepPlayer(Player{From: netip.AddrPortFrom(address(id), 1), ID: uint32(id)}, Reload{Video: true, Rate: 20e6, Target: 2 * time.Second})
		}
		fill := func(from int) (in int) {
			for in < 100 && reloads(from+in) {
				in++
			}
			return in
		}
		pass := func() {
			for range 6 {
				time.Sleep(room.ReadEvery)
				g.takeReading(room.Reading{})
			}
		}
		newcomer := func() bool { return g.TakesPlayers(address(999), false) }
		if seated := fill(1); seated < 20 || seated == 100 || newcomer() {
			t.Fatalf("%d got in", seated)
		}
		g.door.limitedAt.Store(new(time.Now())) // the valve has only just opened
		if pass(); g.Room() < 0.9 || newcomer() {
			t.Errorf("%.2f of the room is free, and a newcomer is taken: %v", g.Room(), newcomer())
		}
		if fill(200); !reloads(1) {
			t.Error("a mover has taken a seat that was waiting")
		}
		if pass(); !newcomer() || fill(400) == 0 || reloads(2) {
			t.Error("the seats are still kept")
		}
		pass()
		if g.door.limiting.Store(true); !newcomer() {
			t.Error("a rush keeps newcomers out, though nobody is waiting")
		}
	})
}
