package grouping

import (
	"maps"
	"sync"
	"time"
)

// maxSenders bounds those that a CueMemory holds.
const maxSenders = 4096

// CueMemory keeps senders' cues from one connection to the next: those that were announced, and those
// that have been sent. The zero value is ready, and any goroutine may use it.
type CueMemory struct {
	mu sync.Mutex
	of map[string]keptCues
}

// keptCues have the channel's times.
type keptCues struct {
	waiting, past []cue
	at            time.Time
}

// SenderCues is one sender's part of a CueMemory. The zero value keeps nothing.
type SenderCues struct {
	memory *CueMemory
	sender string
}

// Of returns the part of a sender, whose name must be one that no other can claim.
func (m *CueMemory) Of(sender string) SenderCues { return SenderCues{m, sender} }

// Forget is for a sender that has finished, whose cues are not for its next programme.
func (s SenderCues) Forget() { s.save(nil, nil) }

func (s SenderCues) load() keptCues {
	m := s.memory
	if m == nil {
		return keptCues{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.of, func(_ string, k keptCues) bool { return time.Since(k.at) > cueReach })
	return m.of[s.sender]
}

func (s SenderCues) save(waiting, past []cue) {
	m := s.memory
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.of == nil {
		m.of = map[string]keptCues{}
	}
	if delete(m.of, s.sender); len(waiting)+len(past) > 0 && len(m.of) < maxSenders {
		m.of[s.sender] = keptCues{waiting, past, time.Now()}
	}
}
