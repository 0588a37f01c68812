package quicmux

import (
	"reflect"
	"sync"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
)

// quic-go knows what a peer has acknowledged, and tells it only to a tracer, which costs
// up to a fifth of a relay's capacity. So peek reads a stream's private fields, under their own lock.
//
// Only a stream that joins a series is peeked at, and only a relay's do, whose versions go.mod
// fixes. A program that imports package client may build with others. peek_test.go holds
// both: that each field is there, and that no client joins a series. The tests of series
// check what the fields mean.

// fullPacket is the most that one frame carries.
const fullPacket = 1452

// field follows names from owner, through pointers and interfaces. It is not valid if one is missing.
func field(owner any, names ...string) reflect.Value {
	v := reflect.ValueOf(owner)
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

func mutexIn(v reflect.Value) *sync.Mutex { return expose(v).Interface().(*sync.Mutex) }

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

// peek returns at most how many of a stream's bytes the peer lacks, those of a write in
// progress aside, and whether the stream is over: acknowledged to its FIN, or reset.
func peek(str *quic.SendStream) (owed int, over bool) {
	mu := mutexIn(field(str, "mutex"))
	mu.Lock()
	defer mu.Unlock()
	if field(str, "completed").Bool() || !field(str, "resetErr").IsNil() {
		return 0, true
	}
	owed = fullPacket * (int(field(str, "numOutstandingFrames").Int()) + field(str, "retransmissionQueue").Len())
	owed = min(owed, int(field(str, "writeOffset").Int()))
	if unsent := field(str, "nextFrame"); !unsent.IsNil() {
		owed += unsent.Elem().FieldByName("Data").Len()
	}
	return owed, false
}
