package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// packetsEach is what a viewer of an edge costs in a second.
const packetsEach = 400

// carry has an edge serve so many viewers for a time, while its machine counts so many packets a second.
func (e *edge) carry(d time.Duration, viewers int, seen room.Glance) {
	seen.Packets *= room.GlanceEvery.Seconds()
	for range d / room.GlanceEvery {
		e.now = e.now.Add(room.GlanceEvery)
		e.Send(room.Write{Bits: float64(viewers) * group * room.GlanceEvery.Seconds() / period.Seconds(), Began: e.now}, false)
		if e.Glance(seen, e.now); e.now.UnixMilli()%room.ReadEvery.Milliseconds() == 0 {
			e.Read(room.Reading{}, e.now)
		}
	}
}

func TestAPortThatHasShownItsPacketsTakesOnlyThoseWhoFitThem(t *testing.T) {
	const viewers = 100
	quiet := room.Glance{Packets: viewers * packetsEach}
	for name, c := range map[string]struct {
		lasts       time.Duration
		queue       room.Glance
		least, most int
	}{
		"a queue at twice the load": {2 * time.Second, room.Glance{Packets: 2 * quiet.Packets, Queue: room.ShortQueue, Delay: ms}, 55, 70},
		"a jam at twice the load":   {2 * time.Second, room.Glance{Packets: 2 * quiet.Packets, Queue: room.LongQueue, Delay: ms}, 25, 36},
		"drops at twice the load":   {2 * time.Second, room.Glance{Packets: 2 * quiet.Packets, Dropped: true}, 55, 70},
		"a queue at the load":       {2 * time.Second, room.Glance{Packets: quiet.Packets, Queue: room.LongQueue, Delay: ms}, 0, 1},
		"a hiccup":                  {500 * ms, room.Glance{Packets: quiet.Packets, Queue: room.ShortQueue, Delay: ms}, 150, 150},
		"an audience that has gone": {2 * time.Second, room.Glance{Packets: quiet.Packets, Queue: room.LongQueue}, 150, 150},
	} {
		e := newEdge(viewers)
		e.carry(10*time.Second, viewers, quiet)
		e.carry(200*ms, viewers, room.Glance{Packets: c.queue.Packets}) // it shows only then
		e.carry(c.lasts, viewers, c.queue)
		e.carry(6*time.Second, viewers, quiet)
		seated := e.seat(150)
		if seated < c.least || seated > c.most {
			t.Errorf("after %s it took %d movers", name, seated)
		}
		e.carry(3*time.Minute, viewers+seated, room.Glance{Packets: float64(viewers+seated) * packetsEach})
		if e.seat(150-seated) != 150-seated {
			t.Errorf("three minutes after %s it still refuses some", name)
		}
	}
}

func TestPlayersWhoKeepAQueueStandingLeaveAtOnce(t *testing.T) {
	const viewers, each = 100, group / 2
	quiet := room.Glance{Packets: viewers * packetsEach}
	for movers, want := range map[int]bool{0: false, 50: true} {
		e := newEdge(viewers)
		e.carry(10*time.Second, viewers, quiet)
		e.SetPlayers(room.Players{Seated: float64(movers) * each}, 0, e.now)
		e.carry(1500*ms, viewers, room.Glance{Packets: 1.5 * quiet.Packets, Queue: room.LongQueue, Delay: ms})
		if beyond := e.PlayersBeyond(e.now); beyond > 0 != want {
			t.Errorf("of %d players who came, %.0f must leave", movers, beyond/each)
		}
	}
}

func TestDarkViewersPacketsAreNotTakenForTheCostOfThoseWhoPlay(t *testing.T) {
	const viewers = 100
	e := newEdge(viewers)
	e.carry(10*time.Second, viewers, room.Glance{Packets: viewers * packetsEach})
	e.carry(2*time.Second, viewers, room.Glance{Packets: 2 * viewers * packetsEach, Queue: room.ShortQueue, Delay: ms})
	e.carry(8*time.Second, viewers, room.Glance{Packets: 1.7 * viewers * packetsEach})
	if seated := e.seat(150); seated < 35 {
		t.Errorf("it took %d movers", seated)
	}
}

func TestThoseWhoFittedBeforeAQueueFitAgain(t *testing.T) {
	e := newEdge(0)
	seats := make([]room.Seat, 100)
	for i := range seats {
		seats[i], _ = e.Admit(&e.class, video, true, e.now)
	}
	e.carry(10*time.Second, len(seats), room.Glance{Packets: 100 * packetsEach})
	for i := range seats {
		e.Leave(&seats[i])
	}
	e.carry(4*time.Second, 0, room.Glance{Packets: 60 * packetsEach, Queue: room.LongQueue, Delay: ms})
	if seated := e.seat(120); seated < 99 || seated > 100 {
		t.Errorf("it took %d", seated)
	}
}

func TestARelayWithNoRateSetPacesItsBurstsOnceOneHasQueued(t *testing.T) {
	e := &edge{now: time.Unix(0, 0)}
	e.Room = room.New(room.Config{Cores: 8}, e.now)
	e.seat(100)
	waits := func() time.Duration {
		e.Book(100*group, e.now)
		return e.Wait(e.now)
	}
	if e.carry(10*time.Second, 100, room.Glance{Packets: 100 * packetsEach}); waits() != 0 {
		t.Fatal("it paces with no queue")
	}
	e.carry(600*ms, 100, room.Glance{Packets: 400 * packetsEach, Queue: room.ShortQueue, Delay: ms})
	e.carry(time.Minute, 100, room.Glance{Packets: 100 * packetsEach})
	if wait := waits(); wait < period/5 || wait > period/2 {
		t.Errorf("a period's groups take %v", wait)
	}
}

func TestAQueueAtARelayThatIsNearlyEmptyLeavesItAPaceForItsHandshakes(t *testing.T) {
	e := &edge{now: time.Unix(0, 0)}
	e.Room = room.New(room.Config{Cores: 1}, e.now)
	e.Admit(&e.class, room.Price{Period: period, Size: 20_000, AtEnd: 20_000, Weight: 1}, true, e.now)
	e.carry(2*time.Second, 0, room.Glance{Packets: 4000, Queue: room.ShortQueue, Delay: ms})
	e.carry(time.Second, 0, room.Glance{})
	for range 100 {
		e.Handshake(room.Mover, 0, e.now)
	}
	if wait := e.Wait(e.now); wait > 400*ms {
		t.Errorf("the next group waits for %v", wait)
	}
}
