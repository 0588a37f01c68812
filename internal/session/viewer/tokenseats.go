package viewer

import (
	"fmt"
	"sync"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/session/fanout"
)

// tokenSeats counts the subscriptions of each token that has a limit on them.
type tokenSeats struct {
	mu    sync.Mutex
	taken map[string]int // by the token's id
}

// take counts a subscription, and returns what to call at its end. State tracks cost too little to count.
func (t *tokenSeats) take(grant auth.Grant, track *fanout.Track) (leave func(), err error) {
	id, most := grant.Seats()
	if most == 0 || track.IsState {
		return func() {}, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken[id] >= most {
		return nil, fmt.Errorf("the token's %d seats at this relay are taken", most)
	}
	if t.taken == nil {
		t.taken = map[string]int{}
	}
	t.taken[id]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.taken[id]--; t.taken[id] == 0 {
			delete(t.taken, id)
		}
	}, nil
}
