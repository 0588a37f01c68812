package server

import "sync"

// maxResting is enough workers for the handshakes and requests that one read brings.
const maxResting = 64

// workers are goroutines that are used again. A join needs about ten, and growing their stacks afresh was a fifteenth of its cost.
type workers struct {
	mu      sync.Mutex
	resting []chan func()
	closed  bool
}

// Go is the go statement, for work that soon ends.
func (s *Server) Go(job func()) {
	w := &s.workers
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.resting) - 1; last >= 0 {
		w.resting[last] <- job
		w.resting = w.resting[:last]
	} else {
		go w.work(job)
	}
}

func (w *workers) work(job func()) {
	for next := make(chan func(), 1); job != nil; job = <-next {
		job()
		w.rest(next)
	}
}

func (w *workers) rest(next chan func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || len(w.resting) == maxResting {
		close(next)
	} else {
		w.resting = append(w.resting, next)
	}
}

func (w *workers) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.resting {
		close(next)
	}
	w.closed, w.resting = true, nil
}
