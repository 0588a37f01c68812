package admit

import (
	"context"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

const (
	// The shares of the process's memory that may be held when a viewer is let in. The rest is the
	// collector's, which takes the cores from the sends when it has little room.
	newcomerMemory, moverMemory = 0.55, 0.68
	// memorySliver is the room below which handshakes are refused, so that few are made in vain.
	memorySliver = 0.01
	// UsualRequests is how many a session may have open however short memory is: a player's, while it changes channel.
	UsualRequests = 16

	// What a session that watches holds, in bytes.
	tcpSession, quicSession = 50 << 10, 25 << 10
)

// memory follows how much of the process's memory is held. Only a collection tells, and a
// crowd can come or go between two, so the sessions since the last are counted at a usual size.
type memory struct {
	limit float64
	held  func() (bytes, collection uint64) // nil if nothing measures

	collect, arrived func()

	mu         sync.Mutex
	freshAt    time.Time // when a collection was last seen, or asked for
	readAt     time.Time
	collection uint64
	bytes      float64
}

// count counts a session until it ends.
func (m *memory) count(session transport.Session) {
	if m.arrived != nil {
		m.arrived()
	}
	if m.held == nil {
		return
	}
	size := float64(tcpSession)
	if session.Kind().OverQUIC() {
		size = quicSession
	}
	m.add(size)
	context.AfterFunc(session.Context(), func() { m.add(-size) })
}

// add adds so many bytes, and returns the sum.
func (m *memory) add(bytes float64) float64 {
	const readEvery, staleAfter = 50 * time.Millisecond, 5 * time.Second
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.readAt) >= readEvery {
		m.readAt = time.Now()
		if held, collection := m.held(); collection != m.collection {
			m.bytes, m.collection, m.freshAt = float64(held), collection, m.readAt
		}
		// What keeps viewers out may be garbage by now, and a quiet relay seldom collects.
		if m.bytes > newcomerMemory*(1-memorySliver)*m.limit && time.Since(m.freshAt) > staleAfter {
			m.freshAt = m.readAt
			go m.collect()
		}
	}
	m.bytes += bytes
	return m.bytes
}

func (m *memory) used() float64 {
	if m.held == nil {
		return 0
	}
	return max(m.add(0), 0) / m.limit
}

// left is the share of the room for a mover, or else a newcomer, that is free.
func (m *memory) left(mover bool) float64 {
	if mover {
		return 1 - m.used()/moverMemory
	}
	return 1 - m.used()/newcomerMemory
}

// UsesMoversMemory reports whether the relay holds some of the memory that it keeps for movers.
func (g *Gate) UsesMoversMemory() bool { return g.memory.left(false) < 0 }
