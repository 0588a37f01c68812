package quicmux

import (
	"reflect"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
)

// A program that imports package client may build with any version of quic-go. So each use of
// a private field checks it first, and does without if it is not as expected.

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
