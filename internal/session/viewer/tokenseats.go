package viewer

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hitless/hitless/internal/session/fanout"
)

// tokenSeats counts the subscriptions of each token that has a limit on them.
type tokenSeats struct {
	mu     sync.Mutex
	tokens map[string]*tokenUse // by id
	calls  singleflight.Group
}

type tokenSeat struct{ holder *Viewer }

type tokenUse struct {
	seats    map[*tokenSeat]bool
	calledAt time.Time // when the last roll call ended
	// lingering is when the relay frees the seats of subscriptions that have ended, soonest first. See admit.Seat.Leave.
	lingering []time.Time
}

// take counts a subscription, and returns when it may start and what to call at its end. It starts once the token
// holds at most twice its seats, which allows for quick changes of channel. State tracks cost too little to count.
func (t *tokenSeats) take(v *Viewer, track *fanout.Track) (startAt time.Time, leave func(freeAt time.Time), err error) {
	id, most := v.Grant.Seats()
	if most == 0 || track.IsState {
		return startAt, func(time.Time) {}, nil
	}
	t.dropVanished(v)
	seat := &tokenSeat{v}
	t.change(id, func(u *tokenUse) {
		if len(u.seats) >= most {
			err = fmt.Errorf("the token's %d seats at this relay are taken", most)
			return
		}
		u.seats[seat] = true
		if over := len(u.seats) + len(u.lingering) - 2*most; over > 0 {
			startAt = u.lingering[over-1]
		}
	})
	return startAt, func(freeAt time.Time) { t.leave(id, seat, freeAt) }, err
}

// dropVanished calls the roll of the others who hold seats of a viewer's token, if those are all taken.
func (t *tokenSeats) dropVanished(asker *Viewer) {
	id, most := asker.Grant.Seats()
	var others []*Viewer
	t.change(id, func(u *tokenUse) {
		if len(u.seats) < most || time.Since(u.calledAt) < callSpacing {
			return
		}
		for seat := range u.seats {
			if len(others) == mostCalled {
				break
			} else if seat.holder != asker {
				others = append(others, seat.holder)
			}
		}
	})
	if len(others) == 0 {
		return
	}
	_, _, _ = t.calls.Do(id, func() (any, error) {
		vanished := rollCall(others)
		t.change(id, func(u *tokenUse) { // a subscription that is stuck in a write ends only with its session
			maps.DeleteFunc(u.seats, func(seat *tokenSeat, _ bool) bool { return slices.Contains(vanished, seat.holder) })
			u.calledAt = time.Now()
		})
		return struct{}{}, nil
	})
}

func (t *tokenSeats) leave(id string, seat *tokenSeat, freeAt time.Time) {
	t.change(id, func(u *tokenUse) {
		if delete(u.seats, seat); !freeAt.After(time.Now()) {
			return
		}
		at, _ := slices.BinarySearchFunc(u.lingering, freeAt, time.Time.Compare)
		u.lingering = slices.Insert(u.lingering, at, freeAt)
		time.AfterFunc(time.Until(freeAt), func() {
			t.change(id, func(u *tokenUse) { u.lingering = u.lingering[1:] })
		})
	})
}

func (t *tokenSeats) change(id string, f func(*tokenUse)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	u := t.tokens[id]
	if u == nil {
		if u = (&tokenUse{seats: map[*tokenSeat]bool{}}); t.tokens == nil {
			t.tokens = map[string]*tokenUse{}
		}
		t.tokens[id] = u
	}
	if f(u); len(u.seats) == 0 && len(u.lingering) == 0 {
		delete(t.tokens, id)
	}
}
