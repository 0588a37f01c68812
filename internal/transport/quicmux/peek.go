package quicmux

import (
	"reflect"
	"sync"
	"unsafe"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
)

// quic-go knows what a peer has acknowledged, and tells it only to a tracer, which costs
// up to a fifth of a relay's capacity. So peek reads a stream's private fields, under their own lock.
//
// Only a relay does so, for a series or a Hold, and go.mod fixes its versions. A program
// that imports package client may build with others. peek_test.go holds
// both: that each field is there, and that no client uses either. The tests of series
// check what the fields mean.

// fullPacket is the most that one frame carries.
const fullPacket = 1452

// field follows names from owner, which may be a reflect.Value, through pointers and interfaces. It is not valid if one is missing.
func field(owner any, names ...string) reflect.Value {
	v, ok := owner.(reflect.Value)
	if !ok {
		v = reflect.ValueOf(owner)
	}
	for _, name := range names {
		for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
			v = v.Elem()
		}
		if v.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		v = v.FieldByName(name)
	}
	return v
}

// expose returns a pointer to a private field, and so checks its type.
func expose(v reflect.Value) reflect.Value { return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()) }

// underlying returns the QUIC stream of either library's unidirectional stream, or else nil.
func underlying(str any) *quic.SendStream {
	if web, ok := str.(*webtransport.SendStream); ok {
		if inner := field(web, "str"); inner.IsValid() {
			str = expose(inner).Elem().Interface()
		}
	}
	raw, _ := str.(*quic.SendStream)
	return raw
}

// offset is where a private field of type T lies in an O. Looking it up by name for each use
// took a twentieth of a relay's time on thin channels.
type offset[O, T any] uintptr

// find panics unless O has such a field, of T's kind and size.
func (o *offset[O, T]) find(name string) {
	f, ok := reflect.TypeFor[O]().FieldByName(name)
	if want := reflect.TypeFor[T](); !ok || f.Type.Kind() != want.Kind() || f.Type.Size() != want.Size() {
		panic("this version of quic-go has no field " + name + " like " + want.String())
	}
	*o = offset[O, T](f.Offset)
}

func (o offset[O, T]) in(owner *O) *T { return (*T)(unsafe.Add(unsafe.Pointer(owner), o)) }

// streamFrame is laid out as the library's STREAM frame.
type streamFrame struct {
	StreamID, Offset              int64
	Data                          []byte
	Fin, DataLenPresent, fromPool bool
}

// layout has the private fields that are used for every group.
type layout struct {
	mutex                offset[quic.SendStream, sync.Mutex]
	completed, reserved  offset[quic.SendStream, bool]
	resetErr             offset[quic.SendStream, *quic.StreamError]
	outstanding, written offset[quic.SendStream, int64]
	lost                 offset[quic.SendStream, []*streamFrame]
	unsent               offset[quic.SendStream, *streamFrame]
	frameType            reflect.Type

	sendingScheduled offset[quic.Conn, chan struct{}]
}

var private = sync.OnceValue(func() *layout {
	l := &layout{frameType: field(new(quic.SendStream), "nextFrame").Type().Elem()}
	l.mutex.find("mutex")
	l.completed.find("completed")
	l.reserved.find("nextFrameReserved")
	l.resetErr.find("resetErr")
	l.outstanding.find("numOutstandingFrames")
	l.written.find("writeOffset")
	l.lost.find("retransmissionQueue")
	l.unsent.find("nextFrame")
	l.sendingScheduled.find("sendingScheduled")
	return l
})

// lockStream takes the stream's own lock.
func lockStream(str *quic.SendStream) (*layout, *sync.Mutex) {
	l := private()
	mu := l.mutex.in(str)
	mu.Lock()
	return l, mu
}

// peek returns at most how many of a stream's bytes the peer lacks, those of a write in
// progress aside, and whether the stream is over: acknowledged to its FIN, or reset.
func peek(str *quic.SendStream) (owed int, over bool) {
	l, mu := lockStream(str)
	defer mu.Unlock()
	if *l.completed.in(str) || *l.resetErr.in(str) != nil {
		return 0, true
	}
	owed = fullPacket * (int(*l.outstanding.in(str)) + len(*l.lost.in(str)))
	owed = min(owed, int(*l.written.in(str)))
	if unsent := *l.unsent.in(str); unsent != nil {
		owed += len(unsent.Data)
	}
	return owed, false
}

// crowded reports whether a connection's next packet may have little room for new frames.
// Repairs and streams' control frames go first, whatever their urgency.
func crowded(conn *quic.Conn) bool {
	const fewControls = 8
	framer := expose(field(conn, "framer")).Interface()
	count := func(lock, table string) int {
		mu := at[sync.Mutex](framer, lock)
		mu.Lock()
		defer mu.Unlock()
		return field(framer, table).Len()
	}
	return count("mutex", "retransmissionStreams") > 0 || count("controlFrameMutex", "streamsWithControlFrames") > fewControls
}

// takesAtOnce reports whether a write of size bytes will return without waiting for them to be sent.
func takesAtOnce(str *quic.SendStream, size int) bool {
	l, mu := lockStream(str)
	defer mu.Unlock()
	if unsent := *l.unsent.in(str); unsent != nil {
		size += len(unsent.Data)
	}
	return size <= fullPacket && !*l.reserved.in(str)
}

// wake has a connection's goroutine look for something to send.
func wake(conn *quic.Conn) {
	select {
	case *private().sendingScheduled.in(conn) <- struct{}{}:
	default:
	}
}
