package send

import (
	"cmp"
	"container/heap"
	"time"
)

// queue has turns by their deadlines. The viewers whom one change of a track has woken are sorted outside the scheduler's lock,
// and are one entry of its heap. So neither adding them nor taking one costs more for there being thousands.
type queue struct {
	cohorts cohorts
	size    int
}

// A waiter has its keys in it, since each subscription that a comparison looked at would be a cache miss.
type waiter struct {
	deadline time.Duration // since the scheduler started
	rank     uint64
	job      job
}

func (w waiter) sub() *Subscription {
	sub, _ := w.job.(*Subscription)
	return sub
}

func (w waiter) compare(other waiter) int {
	if w.deadline != other.deadline {
		return cmp.Compare(w.deadline, other.deadline)
	}
	return cmp.Compare(w.rank, other.rank)
}

// push adds a waiter, and keeps a sorted list of others that follow it.
func (q *queue) push(first waiter, rest []waiter) {
	q.cohorts, q.size = append(q.cohorts, cohort{first, rest}), q.size+1+len(rest)
	heap.Fix(&q.cohorts, len(q.cohorts)-1)
}

func (q *queue) first() waiter { return q.cohorts[0].first }

func (q *queue) pop() job {
	c := &q.cohorts[0]
	j := c.first.job
	if q.size--; len(c.rest) == 0 {
		heap.Pop(&q.cohorts)
		return j
	}
	c.first, c.rest[0], c.rest = c.rest[0], waiter{}, c.rest[1:]
	heap.Fix(&q.cohorts, 0)
	return j
}

type cohort struct {
	first waiter
	rest  []waiter
}

// cohorts is a heap.
type cohorts []cohort

func (h cohorts) Len() int           { return len(h) }
func (h cohorts) Less(i, j int) bool { return h[i].first.compare(h[j].first) < 0 }
func (h cohorts) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h cohorts) Push(any)           { panic("push appends, which saves an allocation") }

func (h *cohorts) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = cohort{}, (*h)[:last]
	return nil
}
