package sendqueue

import "slices"

// A fifo is a first-in, first-out list that reuses its memory.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) len() int { return len(f.items) - f.head }
func (f *fifo[T]) all() []T { return f.items[f.head:] }
func (f *fifo[T]) first() T { return f.items[f.head] }
func (f *fifo[T]) push(v T) { f.items = append(f.items, v) }

func (f *fifo[T]) insert(i int, v T) { f.items = slices.Insert(f.items, f.head+i, v) }

func (f *fifo[T]) pop() T {
	v := f.first()
	clear(f.items[f.head : f.head+1])
	if f.head++; f.head >= f.len() {
		f.items, f.head = slices.Delete(f.items, 0, f.head), 0
	}
	return v
}

func (f *fifo[T]) deleteFunc(del func(T) bool) {
	f.items = f.items[:f.head+len(slices.DeleteFunc(f.all(), del))]
}
