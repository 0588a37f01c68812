// Package latch has a lock for sections of microseconds that every sender passes through.
//
// Once a goroutine has waited a millisecond for a sync.Mutex, each Unlock hands over both the lock and the core. The
// goroutine that unlocked then queues behind all that are runnable, with whatever other lock it holds. In a rush of
// movers that left a relay a seventh of its sends (journal/latch.md). A Latch goes to whoever is running instead.
package latch

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Latch is a lock that is not fair, and whose Unlock never yields. Its holder must not block. The zero value is open.
type Latch struct {
	held     atomic.Bool
	sleepers atomic.Int32
	once     sync.Once
	wake     chan struct{}
}

// TryLock reports whether it has taken the latch, which it does not wait for.
func (l *Latch) TryLock() bool { return !l.held.Load() && l.held.CompareAndSwap(false, true) }

// Lock takes the latch.
func (l *Latch) Lock() {
	if !l.TryLock() {
		l.await()
	}
}

func (l *Latch) await() {
	// That is about 20 µs, and outlasts most holders. Waking from a sleep takes longer on a virtual machine.
	spins := 20_000
	if runtime.GOMAXPROCS(0) == 1 {
		spins = 0
	}
	for {
		for range spins {
			if l.TryLock() {
				return
			}
		}
		l.once.Do(func() { l.wake = make(chan struct{}, 1) })
		l.sleepers.Add(1)
		taken := l.TryLock()
		if !taken {
			<-l.wake
			taken = l.TryLock()
		}
		if l.sleepers.Add(-1); taken {
			return
		}
	}
}

// Unlock opens the latch, and wakes one sleeper to try for it.
func (l *Latch) Unlock() {
	if l.held.Store(false); l.sleepers.Load() > 0 {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}
