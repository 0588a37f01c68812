package ingest

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/contest"
)

const (
	// stoppedAfter is how long a sender must be silent to count as dead when another wants its name.
	stoppedAfter = time.Second
	// hearing is the longest that a newcomer waits to learn that.
	hearing = 1500 * time.Millisecond
)

// A referee decides which of two senders with one name stays on the air, by the rule of package contest.
type referee struct {
	mu    sync.Mutex
	names contest.Names[sourceName]
}

func (f *feed) holder(now time.Time) contest.Holder {
	h := contest.Holder{Connected: f.connected}
	if heard := f.line.heard.Load(); heard != 0 {
		h.Heard = epoch.Add(time.Duration(heard))
		h.Stopped = now.Sub(h.Heard) > stoppedAfter
	}
	return h
}

// hear waits to see whether a newcomer may have the name of a feed, which may be nil. If it then takes it, took must be called.
// Only a newcomer that is known to be a sender of that name prolongs the contest.
func (r *referee) hear(name sourceName, old *feed, known bool) (took func(), no *refusal) {
	for came := time.Now(); old != nil && old.cause.Load() == nil; time.Sleep(hearing / 50) {
		now := time.Now()
		holder := old.holder(now)
		r.mu.Lock()
		verdict := r.names.Judge(now, name, holder, came)
		if verdict == contest.Refuse && known {
			r.names.Refused(now, name)
		}
		r.mu.Unlock()
		switch {
		case verdict == contest.Admit:
			return func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.names.Replaced(now, name, holder)
			}, nil
		case verdict == contest.Refuse || now.Sub(came) > hearing:
			return nil, refuse(nameInUse, contest.ErrShared)
		}
	}
	return func() {}, nil
}
