package admit

import (
	"container/list"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
)

// WarnSpares tells the spares of a neighbour's viewers that it has fallen silent. It returns at once.
//
// Each asks for its group as soon as it hears, so they are told at the pace at which they can be served. Those for
// whom there is plainly no room are told when to ask instead, which takes a third of the packets of a refusal.
func (g *Gate) WarnSpares(neighbour string) {
	waiting := g.spares.of(neighbour)
	if g.Crowded() {
		g.alarmedAt.Store(new(time.Now()))
	}
	began, waits, fit := time.Now(), make([]time.Duration, len(waiting)), 0
	g.Meter.Locked(func(r *room.Room, now time.Time) {
		fit = r.Expect(len(waiting), now)
		for i := range waits {
			waits[i] = r.Alarm(i < fit, now)
		}
	})
	go func() {
		for i, p := range waiting {
			time.Sleep(waits[i].Truncate(time.Millisecond) - time.Since(began))
			alarm := lite.Notice{Kind: lite.NoticeSilent, Text: neighbour}
			g.Meter.Locked(func(r *room.Room, now time.Time) {
				if i >= fit || !r.Invite(now) {
					alarm.Code, alarm.Next = lite.CodeOverloaded, g.forSite(r.Retry(true, true, now), true)
				}
			})
			go p.Notices.Tell(&alarm)
		}
	}()
}

// of returns the idle spares of a neighbour's viewers.
func (s *spares) of(neighbour string) (found []*Party) {
	hash := lite.NameHash(neighbour)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, idle := range []*list.List{&s.onTCP, &s.onUDP} {
		for e := idle.Front(); e != nil; e = e.Next() {
			if p, _ := e.Value.(*Party); p.standby == hash {
				found = append(found, p)
			}
		}
	}
	return found
}
