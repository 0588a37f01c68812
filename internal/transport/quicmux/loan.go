package quicmux

import (
	"reflect"
	"sync"
	"unsafe"

	"github.com/quic-go/quic-go"
)

// loan is room for a stream's unsent bytes. The library's own holds one packet, and for more it
// allocates, which on thin channels was half of a relay's garbage.
type loan [fewPackets]byte

var loans = sync.Pool{New: func() any { return new(loan) }}

// lend moves the bytes that str has yet to send into a loan, where TryWriteAll will add to them.
// It returns nil if there are none, or too many.
func lend(str *quic.SendStream) *loan {
	l, mu := lockStream(str)
	defer mu.Unlock()
	unsent := l.unsent.in(str)
	own := *unsent
	if own == nil || !own.fromPool {
		return nil
	}
	lent := loans.Get().(*loan)
	frame := *own // not reused: if it is sent, lost and split, the library pools it
	frame.Data, frame.fromPool = lent[:copy(lent[:], own.Data)], false
	*unsent = &frame
	reflect.NewAt(l.frameType, unsafe.Pointer(own)).Interface().(interface{ PutBack() }).PutBack()
	return lent
}

// recall takes back a loan if the peer has all that the stream was given, and reports whether it did. Otherwise
// the library may still have frames that point into it.
func (lent *loan) recall(str *quic.SendStream) bool {
	l, mu := lockStream(str)
	defer mu.Unlock()
	free := *l.resetErr.in(str) == nil && *l.unsent.in(str) == nil && *l.outstanding.in(str) == 0 && len(*l.lost.in(str)) == 0
	if free {
		loans.Put(lent)
	}
	return free
}
