package admit

import (
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// HandshakePause is how long each core should rest between handshakes.
func (g *Gate) HandshakePause(newcomer bool) time.Duration {
	return room.HandshakeRest(g.sends.Lag(), g.sends.Runnable()/g.cores, newcomer)
}

// BookHandshake books one on the port, and returns how long it must wait for that and for the cores.
func (g *Gate) BookHandshake(p transport.Purpose) time.Duration {
	g.begun.Add(1)
	rank := room.Mover
	switch p { //nolint:exhaustive // the rest are movers, or may be sources
	case transport.Player: // no session will count it
		g.Meter.arrived(joinCost / 2)
	case transport.Join:
		rank = room.Newcomer
	case transport.Spare:
		rank = room.Spare
	}
	wait, lag := g.HandshakePause(rank != room.Mover), g.sends.Lag()
	g.Meter.Locked(func(r *room.Room, now time.Time) { wait = max(wait, r.Handshake(rank, lag, now)) })
	return wait
}

// Retry books a refusal, and returns how long that client should stay away.
func (g *Gate) Retry(mover bool) (wait time.Duration) {
	full := g.Busy(mover)
	g.Meter.Locked(func(r *room.Room, now time.Time) { wait = r.Retry(mover, full, now) })
	if g.door.shut.Load() || g.door.backlogged.Load() {
		const least, spread = 2100 * time.Millisecond, 1400 * time.Millisecond
		wait = least + rand.N(spread)
	}
	return g.forSite(wait, mover)
}

// forSite makes a refusal's wait say whether the neighbours are full too. Libraries take one of over forRelay to hold for the whole site.
func (g *Gate) forSite(wait time.Duration, mover bool) time.Duration {
	const forRelay, least = 2 * time.Second, 3500 * time.Millisecond
	if s := site.Shortage(g.shortage.Load()); mover && (s == site.None || s == site.OfNewcomers) {
		return min(wait, forRelay)
	}
	if !g.siteFull(mover) {
		return wait
	}
	from, to := least, 2*least
	if mover { // within the time to resume, with the tenth that a library may add
		from, to = 2100*time.Millisecond, 2700*time.Millisecond
	}
	from, to = max(from, wait/2), max(to, wait)
	return from + rand.N(to-from) // or those refused together would return together
}

// Refusal books one, and returns its reason, which says when to come back.
func (g *Gate) Refusal(reason string, mover bool) string {
	return lite.WithRetry(reason, g.Retry(mover))
}

// Packet books a lone one that has no turn, and returns how long it should wait for the port.
func (m *Meter) Packet() (wait time.Duration) {
	m.ForSend(func(r *room.Room, now time.Time) { wait = r.Packet(now) })
	return wait
}

// BookNext books more of a write that is under way, ahead of every turn that waits, and returns how long it should wait for the port.
func (m *Meter) BookNext(size int) (wait time.Duration) {
	m.ForSend(func(r *room.Room, now time.Time) {
		wait = r.Wait(now)
		r.Book(8*float64(size), now)
	})
	return wait
}

// Sign books a sign of life, or the answer to a question. It never waits, and leaves that to the next if the lock is taken.
func (m *Meter) Sign() {
	if m.signs.Add(1); !m.mu.TryLock() {
		return
	}
	defer m.mu.Unlock()
	m.replay()
	now := time.Now()
	for range m.signs.Swap(0) {
		m.room.Sign(now)
	}
}

// SignSpacing is room.Room.SignSpacing, as of the last group. It takes no lock.
func (m *Meter) SignSpacing() time.Duration { return time.Duration(m.signSpacing.Load()) }

// Stormed is room.Room.Stormed.
func (m *Meter) Stormed(since time.Time) (stormed bool) {
	m.ForSend(func(r *room.Room, _ time.Time) { stormed = r.Stormed(since) })
	return stormed
}
