package send

import (
	"runtime"
	"time"
)

// Runners are the goroutines that take the scheduler's turns. One for each core waits behind
// all other runnable goroutines. One that gets a core starts its successor and then sends;
// the successor runs when that send finishes or blocks, or another core is idle.
// So the window is as long as the work takes, sends that wait for the network
// hold no place, and links and sources never queue behind thousands of sends.

// startRunner reuses a goroutine whose stack has already grown, if one is resting.
func (s *scheduler) startRunner() {
	if last := len(s.resting) - 1; last >= 0 {
		s.resting[last] <- true
		s.resting = s.resting[:last]
		return
	}
	go s.run()
}

func (s *scheduler) stopRunner() {
	if s.runners--; s.runners == 0 {
		for _, call := range s.resting {
			call <- false
		}
		s.resting = s.resting[:0]
	}
}

func (s *scheduler) run() {
	call := make(chan bool, 1)
	for {
		s.yield()
		sub := s.take()
		if sub == nil {
			return
		}
		sub.run()
		if !s.rest(call) || !<-call {
			return
		}
	}
}

// yield lets everything else that is runnable go first. A storm of handshakes can
// make that a long wait for each send, so runners make up for time spent here by
// not yielding for as long again.
func (s *scheduler) yield() {
	const (
		long    = 2 * time.Millisecond
		maxRush = 100 * time.Millisecond
	)
	before := time.Since(s.started)
	if int64(before) < s.rushUntil.Load() {
		return
	}
	runtime.Gosched()
	if now := time.Since(s.started); now-before > long {
		s.rushUntil.Store(int64(now + min(now-before, maxRush)))
	}
}

// rest reports whether a goroutine that has sent should wait to be called again in this burst.
func (s *scheduler) rest(call chan bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.runners == 0 || len(s.resting) > 2*s.maxRunners {
		return false
	}
	s.resting = append(s.resting, call)
	return true
}
