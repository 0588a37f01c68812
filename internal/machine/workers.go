package machine

import "sync"

// maxResting is enough workers for the handshakes and requests that one poll brings.
const maxResting = 256

// Workers are goroutines that are used again. A join needs about ten, and growing their stacks afresh was a fifteenth of its cost.
type Workers struct {
	mu      sync.Mutex
	resting []chan func()
	closed  bool
}

// Go is the go statement, on a stack that has already grown. With nil Workers it is just that.
func (w *Workers) Go(job func()) {
	if w == nil {
		go job()
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.resting) - 1; last >= 0 {
		w.resting[last] <- job
		w.resting = w.resting[:last]
	} else {
		go w.work(job)
	}
}

func (w *Workers) work(job func()) {
	for next := make(chan func(), 1); job != nil; job = <-next {
		job()
		w.rest(next)
	}
}

func (w *Workers) rest(next chan func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || len(w.resting) == maxResting {
		close(next)
	} else {
		w.resting = append(w.resting, next)
	}
}

// Close ends those that rest, and each of the others after its job.
func (w *Workers) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.resting {
		close(next)
	}
	w.closed, w.resting = true, nil
}
