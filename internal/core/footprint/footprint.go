// Package footprint brings the memory of some recurring piece of work into the core's cache before the work begins.
//
// A relay comes back to a viewer or a track only after thousands of others, and finds none of its objects in the cache.
// Following them pointer by pointer waits for memory once for each. A List has their addresses, so the waits overlap,
// and each costs a tenth. See journal/footprints.md.
package footprint

import (
	"reflect"
	"runtime"
	"unsafe"
)

const (
	line = 64
	// mostOfSlice is how much of a slice's array is listed. The core's own prefetcher takes over from there.
	mostOfSlice = 4 * line
)

// List is a set of objects, which it keeps alive. One that is out of date costs time, and does no other harm.
type List struct {
	spans       []span
	uses, after uint32 // see Renew
}

type span struct {
	first unsafe.Pointer
	size  uintptr
}

// An Owner adds itself to a List, with whatever else its part of the work touches.
type Owner interface{ AddFootprint(*List) }

// Renew counts one piece of the work, and now and then has its owner fill the list anew. Buffers grow early in an object's
// life, so that is ever rarer.
func (l *List) Renew(owner Owner) {
	const growth, rarest = 4, 256
	if l.uses++; l.uses <= max(l.after, growth/2) {
		return
	}
	clear(l.spans)
	l.spans, l.uses, l.after = l.spans[:0], 0, min(growth*l.uses, rarest)
	owner.AddFootprint(l)
}

// Add adds what pointers, slices and strings refer to.
func (l *List) Add(objects ...any) {
	for _, o := range objects {
		l.add(reflect.ValueOf(o))
	}
}

// AddOwned adds the footprints of those objects that are Owners.
func (l *List) AddOwned(objects ...any) {
	for _, o := range objects {
		if owner, ok := o.(Owner); ok {
			owner.AddFootprint(l)
		}
	}
}

// AddList adds all of another list.
func (l *List) AddList(other *List) { l.spans = append(l.spans, other.spans...) }

// AddField adds each object on the way from root to a field, and reports whether there is such a field. It is for
// the private parts of other packages' types, which nothing may be changing meanwhile.
func (l *List) AddField(root any, path ...string) bool {
	v := l.follow(reflect.ValueOf(root))
	for _, name := range path {
		if v.Kind() != reflect.Struct {
			return false
		}
		v = l.follow(v.FieldByName(name))
	}
	return v.IsValid()
}

func (l *List) follow(v reflect.Value) reflect.Value {
	for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
		l.add(v)
		v = v.Elem()
	}
	return v
}

func (l *List) add(v reflect.Value) {
	var size uintptr
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		size = v.Type().Elem().Size()
	case kind == reflect.Slice:
		size = min(uintptr(v.Cap())*v.Type().Elem().Size(), mostOfSlice)
	case kind == reflect.String:
		size = min(uintptr(v.Len()), mostOfSlice)
	}
	if size > 0 {
		l.spans = append(l.spans, span{v.UnsafePointer(), size})
	}
}

// Fetch reads a byte of each cache line, and uses none of them. So others may be writing to the objects.
func (l *List) Fetch() { FetchAll([]*List{l}) }

// FetchAll is Fetch for many short lists, and overlaps the waits for the lists themselves too.
//
//go:norace
func FetchAll(lists []*List) {
	var sum byte
	for _, l := range lists {
		if len(l.spans) > 0 {
			sum += byte(l.spans[0].size + l.spans[len(l.spans)/2].size + l.spans[len(l.spans)-1].size)
		}
	}
	for _, l := range lists {
		for _, s := range l.spans { // the pages first: few of their addresses can be looked up at once
			sum += *(*byte)(s.first)
		}
	}
	for _, l := range lists {
		for _, s := range l.spans {
			for at := line - uintptr(s.first)%line; at < s.size; at += line {
				sum += *(*byte)(unsafe.Add(s.first, at))
			}
		}
	}
	runtime.KeepAlive(sum)
}

// Touch fetches the line in which an object begins. It waits for nothing, so many in a row overlap.
//
//go:norace
func Touch[T any](p *T) { runtime.KeepAlive(*(*byte)(unsafe.Pointer(p)) + 1) }
