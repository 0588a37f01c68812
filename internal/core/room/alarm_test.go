package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func TestAFullRelayExpectsOneNeighboursShareButNotThree(t *testing.T) {
	now := time.Unix(0, 0)
	r := room.New(room.Config{Cores: 32, Egress: 20e9}, now)
	tenth := len(fill(r, now, 0, 500*ms, time.Second, 1500*ms)) / 10
	if first, more := r.Expect(tenth, now), r.Expect(9*tenth, now); first != tenth || more > 2*tenth {
		t.Errorf("of a tenth, which is %d, it expects %d, and of nine more %d", tenth, first, more)
	}
	if later := r.Expect(tenth, now.Add(3*time.Second)); later != tenth {
		t.Errorf("after a false alarm it expects only %d of %d", later, tenth)
	}
}

func TestAlarmsLeaveThePortTimeForTheRequestsThatFollow(t *testing.T) {
	now := time.Unix(0, 0)
	r := room.New(tenThousandPackets, now)
	for range 1000 {
		now = now.Add(r.Alarm(true, now))
	}
	if took := now.Sub(time.Unix(0, 0)); (took - 600*ms).Abs() > 5*ms {
		t.Errorf("1,000 took %v", took)
	}
}

func TestAFullSiteInvitesOnlyTheKeptSeats(t *testing.T) {
	now := time.Unix(0, 0)
	r := room.New(room.Config{Cores: 32, Egress: 20e9}, now)
	viewers := len(fill(r, now, 0, 500*ms, time.Second, 1500*ms))
	r.Expect(1, now)
	r.SetSiteFull(true)
	invited := 0
	for invited < viewers && r.Invite(now) {
		invited++
	}
	if r.SetSiteFull(false); invited != viewers/10 || !r.Invite(now) {
		t.Errorf("a relay of %d viewers invited %d, or no more once the site had room", viewers, invited)
	}
	if r.Expect(viewers, now); r.Invite(now) {
		t.Error("it invited more, though many would not fit")
	}
}
