package transport

import (
	"container/list"
	"net"
	"sync"
)

// pending is TCP connections of which nothing is known yet. They cost a stranger almost
// nothing to hold open, so when there are too many the oldest goes and the newest is
// served. Making the newest wait would let silent connections lock everybody out.
type pending struct {
	farewell []byte // is written to a connection that has to go

	mu    sync.Mutex
	conns list.List // of net.Conn, oldest first
}

// add returns a function that takes conn out again, and may be called more than once.
func (p *pending) add(conn net.Conn) (remove func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	entry := p.conns.PushBack(conn)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.conns.Remove(entry)
	}
}

// makeRoom reports whether there is room for another.
func (p *pending) makeRoom() bool {
	p.mu.Lock()
	room := p.conns.Len() < maxHandshakes
	p.mu.Unlock()
	return room || p.evict()
}

// evict closes the oldest, unless that has spoken and it is the relay that is behind.
// A crowd would otherwise push out its own members.
func (p *pending) evict() bool {
	p.mu.Lock()
	oldest := p.conns.Front()
	if oldest == nil || hasUnread(oldest.Value.(net.Conn)) {
		p.mu.Unlock()
		return false
	}
	conn := p.conns.Remove(oldest).(net.Conn)
	p.mu.Unlock()
	if p.farewell != nil {
		_, _ = conn.Write(p.farewell) // the relay has sent it nothing, so this cannot wait
	}
	_ = conn.Close()
	return true
}
