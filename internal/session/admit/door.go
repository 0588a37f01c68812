package admit

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/valve"
	"github.com/hitless/hitless/internal/transport"
)

// door holds clients' hellos while the valve limits handshakes. Sources and peers say so in theirs, and never wait here.
type door struct {
	limiting, shut, backlogged atomic.Bool
	libraries                  atomic.Int64 // among those who wait
	limitedAt                  atomic.Pointer[time.Time]
	onPressure                 atomic.Pointer[func(transport.Pressure)]

	mu      sync.Mutex
	waiting list.List // of channels, each told whether its turn has come
}

// follow gives out the turns. The newest hello goes first: a player has given up on an older one, and dialled again.
func (d *door) follow(v *valve.Valve) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.limiting.Swap(v.Limiting()) {
		d.limitedAt.Store(new(time.Now()))
	}
	d.shut.Store(v.Shut())
	for d.waiting.Len() > 0 && v.TakeTurn() {
		d.answer(d.waiting.Back(), true)
	}
	for d.waiting.Len() > v.MayStay() {
		d.answer(d.waiting.Front(), false)
	}
	d.backlogged.Store(v.Backlogged(int(d.libraries.Load())))
	switch tell := d.onPressure.Load(); {
	case tell == nil:
	case v.State() == valve.Jammed || d.waiting.Len() >= v.MayWait():
		(*tell)(transport.Jammed)
	case d.backlogged.Load():
		(*tell)(transport.Backlogged)
	case v.Limiting():
		(*tell)(transport.Sparing)
	default:
		(*tell)(transport.Easy)
	}
}

func (d *door) answer(place *list.Element, in bool) {
	turn, _ := d.waiting.Remove(place).(chan bool)
	turn <- in
}

func (d *door) wanted() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting.Len() > 0
}

// OnPressure has f told how short the relay is of packets, at each tick of the valve.
func (g *Gate) OnPressure(f func(transport.Pressure)) { g.door.onPressure.Store(&f) }

// Rationing reports whether handshakes need turns.
func (g *Gate) Rationing() bool { return g.door.limiting.Load() }

// recovering reports whether they do, or did so lately that players may still be on their way back.
func (g *Gate) recovering() bool {
	const lasts = 15 * time.Second
	at := g.door.limitedAt.Load()
	return g.Rationing() || at != nil && time.Since(*at) < lasts
}

// TurnsAway reports whether the valve has a library refused at once. That stops the repeats of its hello, and tells it when to come back.
// A few always get in, whose answers show when the jam is over.
func (g *Gate) TurnsAway(p transport.Purpose) bool {
	switch p { //nolint:exhaustive // the rest can't be told
	case transport.Spare:
		return g.door.limiting.Load()
	case transport.Join, transport.Move:
		return g.door.shut.Load() && g.door.wanted() || g.door.backlogged.Load()
	}
	return false
}

// AwaitTurn waits until the valve lets a client's handshake begin, and reports false if ctx ends first.
func (g *Gate) AwaitTurn(ctx context.Context, p transport.Purpose) bool {
	d := &g.door
	const young = 5 * time.Second
	if p == transport.Move && time.Since(g.started) < young {
		g.returning.Add(1)
	}
	if g.asked.Add(1); !d.limiting.Load() {
		return true
	}
	if g.TurnsAway(p) {
		return false
	}
	if p == transport.Join || p == transport.Move {
		d.libraries.Add(1)
		defer d.libraries.Add(-1)
	}
	turn := make(chan bool, 1)
	d.mu.Lock()
	place := d.waiting.PushBack(turn)
	d.mu.Unlock()
	select {
	case in := <-turn:
		return in
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting.Remove(place)
	return false
}
