// Package quota shares out what a relay has for sources among their owners, so that none can keep the others out.
package quota

import (
	"container/list"
	"fmt"
	"sync"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// MaxSources is how many sources one owner may have at a relay. The relay takes half as many again.
	MaxSources = 20_000
	// A token is good at every relay. So once crowdedMesh of the mesh's limit is in use, its owner gets
	// fewSources at each: at 500 relays, half of what is left.
	crowdedMesh = 0.75
	fewSources  = 64
)

// Quotas implements contract.Quotas. It is safe for concurrent use.
type Quotas struct {
	limit   int64
	meshUse func() float64

	mu      sync.Mutex
	sources map[string]int
	reading map[string]*reader
	total   int64 // of all readers
}

// reader is an owner's unfinished frames.
type reader struct {
	owner  string
	size   int64
	frames list.List // of *frame, the oldest first
}

type frame struct {
	size  int64
	stop  func()
	entry *list.Element // nil once it no longer counts
}

// New returns quotas with so many bytes for unfinished frames. meshUse gives the share of the mesh's sources that is in use.
func New(frameBytes int64, meshUse func() float64) *Quotas {
	return &Quotas{limit: max(frameBytes, 2*media.MaxFrame), meshUse: meshUse, sources: map[string]int{}, reading: map[string]*reader{}}
}

// Enrol implements contract.Quotas.
func (q *Quotas) Enrol(owner string) (release func(), err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch has := q.sources[owner]; {
	case has >= MaxSources:
		return nil, fmt.Errorf("too many sources: a relay takes %d with one token", MaxSources)
	case has >= fewSources && q.meshUse() >= crowdedMesh:
		return nil, fmt.Errorf("too many sources: the mesh is nearly full, so a relay takes %d with one token", fewSources)
	}
	q.sources[owner]++
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.sources[owner]--; q.sources[owner] == 0 {
			delete(q.sources, owner)
		}
	}, nil
}

// Reserve implements contract.Quotas. At the limit the owner that holds most loses its oldest frames. Refusing
// the newest would let frames that never end keep all others out.
func (q *Quotas) Reserve(owner string, size int, stop func()) (release func()) {
	q.mu.Lock()
	r := q.reading[owner]
	if r == nil {
		r = &reader{owner: owner}
		q.reading[owner] = r
	}
	f := &frame{size: int64(size), stop: stop}
	f.entry = r.frames.PushBack(f)
	r.size, q.total = r.size+f.size, q.total+f.size
	var stopped []*frame
	for q.total > q.limit {
		hog := q.largest()
		oldest := hog.frames.Front().Value.(*frame)
		q.remove(hog, oldest)
		stopped = append(stopped, oldest)
	}
	q.mu.Unlock()
	for _, other := range stopped {
		other.stop()
	}
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if f.entry != nil {
			q.remove(r, f)
		}
	}
}

func (q *Quotas) largest() (hog *reader) {
	for _, r := range q.reading {
		if hog == nil || r.size > hog.size {
			hog = r
		}
	}
	return hog
}

func (q *Quotas) remove(r *reader, f *frame) {
	r.frames.Remove(f.entry)
	f.entry, r.size, q.total = nil, r.size-f.size, q.total-f.size
	if r.frames.Len() == 0 {
		delete(q.reading, r.owner)
	}
}
