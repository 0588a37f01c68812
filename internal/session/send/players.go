package send

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/cursor"
)

// playerPatience is the deadline of an answer to an HLS player, from its request. That is before the batches of groups
// that are still being made. A group that is owed goes first all the same, since a client can ask for any number of segments.
const playerPatience = time.Second

// A ticket is an HLS player's place in the queue. The request's own goroutine does the writing.
type ticket struct {
	size    int
	gone    <-chan struct{}
	granted chan int
}

func (t *ticket) run(*cursor.Turn) { t.granted <- t.size }

// PlayersTurn waits until some of an answer may be written, and returns how many of its size bytes. It returns 0 if ctx ends.
func (s *Sender) PlayersTurn(ctx context.Context, asked time.Time, size int) (granted int) {
	granted, t := s.scheduler.enqueuePlayer(asked.Add(playerPatience), size, ctx.Done)
	if t == nil {
		return granted
	}
	select {
	case granted = <-t.granted:
	case <-ctx.Done():
	}
	return granted
}

// enqueuePlayer grants bytes at once if nothing waits, and otherwise returns a ticket.
func (s *scheduler) enqueuePlayer(by time.Time, size int, gone func() <-chan struct{}) (granted int, t *ticket) {
	s.others.Lock()
	defer s.others.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting()+s.players.size == 0 {
		s.meter.ForSend(func(r *room.Room, now time.Time) {
			if r.Wait(now) == 0 {
				granted = r.SendToPlayer(size, now)
			}
		})
	}
	if granted == 0 {
		t = &ticket{size, gone(), make(chan int, 1)}
		s.players.push(waiter{deadline: by.Sub(s.started), job: t}, nil)
		s.addRunners(1)
	}
	return granted, t
}

// popPlayer returns the first ticket, if that is next.
func (s *scheduler) popPlayer(r *room.Room, now time.Time) job {
	for s.players.size > 0 {
		if q := &s.turns; q.size > 0 && (q.first().compare(s.players.first()) < 0 || !q.first().sub().owedFrom.After(now)) {
			return nil
		}
		t, _ := s.players.pop().(*ticket)
		select {
		case <-t.gone:
		default:
			t.size = r.SendToPlayer(t.size, now)
			return t
		}
	}
	return nil
}
