package send

import (
	"cmp"
	"container/heap"
	"time"
)

// queue is a heap of turns. The keys are copied into it, since each subscription that a
// comparison looked at would be a cache miss.
type queue []waiter

type waiter struct {
	deadline time.Duration // since the scheduler started
	rank     uint64
	job      job
}

func (w waiter) sub() *Subscription {
	sub, _ := w.job.(*Subscription)
	return sub
}

func (w waiter) before(other waiter) bool {
	return cmp.Or(cmp.Compare(w.deadline, other.deadline), cmp.Compare(w.rank, other.rank)) < 0
}

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].before(q[j]) }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

func (q queue) Push(any) { panic("push appends, which saves an allocation") }

func (q *queue) push(w waiter) {
	*q = append(*q, w)
	heap.Fix(q, len(*q)-1)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	j := (*q)[last].job
	(*q)[last] = waiter{}
	*q = (*q)[:last]
	return j
}
