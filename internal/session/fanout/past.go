package fanout

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// TapReach is how far back a track of CMAF has groups for a tap, whatever its viewers' budgets.
// An HLS player from another relay may still need those.
const TapReach = 16 * time.Second

// pastMemory bounds the bytes in all of a hub's pasts.
type pastMemory struct {
	held  atomic.Int64
	limit int64
}

// past is the groups just before those of a track's view. The track's lock guards it.
type past struct {
	memory *pastMemory // nil once the track has been dropped
	groups []*media.Group
}

// add takes a group that has left the view, and lets go of those born before a time. The oldest go first if memory is short.
func (p *past) add(g *media.Group, since time.Time) {
	if p.memory == nil || len(g.Frames) == 0 {
		return
	}
	if _, payload, _ := g.Frames[0].Split(); !fmp4.IsFragment(payload) {
		return
	}
	p.groups = append(p.groups, g)
	p.memory.held.Add(int64(g.Size))
	for len(p.groups) > 0 && (p.groups[0].Born.Before(since) || p.memory.held.Load() > p.memory.limit) {
		p.dropOldest()
	}
}

func (p *past) dropOldest() {
	p.memory.held.Add(-int64(p.groups[0].Size))
	p.groups[0], p.groups = nil, p.groups[1:]
}

func (p *past) clear() {
	for len(p.groups) > 0 {
		p.dropOldest()
	}
}

// lookBack is Look with the past since a time.
func (t *Track) lookBack(since time.Time) View {
	t.mu.RLock()
	defer t.mu.RUnlock()
	v := t.view
	if i := slices.IndexFunc(t.past.groups, func(g *media.Group) bool { return !g.Born.Before(since) }); i >= 0 {
		v.Groups = slices.Concat(t.past.groups[i:], v.Groups)
	}
	return v
}

func (t *Track) dropPast() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.past.clear()
	t.past.memory = nil
}
