package quicmux

import (
	"reflect"
	"sync"
	"unsafe"

	"github.com/quic-go/quic-go"

	"github.com/hitless/hitless/internal/transport/ledger"
)

// quic-go makes a peer's streams, and webtransport-go their goroutines, before the application
// hears of them, and neither can raise a connection's limits. So a relay does both through private fields, as in peek.go.

// at returns a private field that must be there, with the kind and the size of T.
func at[T any](owner any, names ...string) *T {
	v := field(owner, names...)
	if want := reflect.TypeFor[T](); !v.IsValid() || v.Kind() != want.Kind() || v.Type().Size() != want.Size() {
		panic("this version of quic-go has no field " + names[len(names)-1] + " like " + want.String())
	}
	return (*T)(v.Addr().UnsafePointer())
}

// OnConn has a listener call f with each connection before that runs, where the library hands over none until its hello
// is whole. The listener's ConnContext must not return before OnConn has.
func OnConn(listener *quic.EarlyListener, f func(*quic.Conn)) {
	slot := expose(field(listener, "baseServer", "newConn")).Elem()
	create := reflect.ValueOf(slot.Interface())
	slot.Set(reflect.MakeFunc(slot.Type(), func(args []reflect.Value) []reflect.Value {
		made := create.Call(args)
		f(field(made[0], "Conn").Interface().(*quic.Conn))
		return made
	}))
}

// incoming is the library's table of the streams that a peer has opened in one direction.
// Its lock guards the rest, and is held while either function runs.
type incoming struct {
	mu        *sync.RWMutex
	streams   reflect.Value
	most      *uint64
	highestID *int64
	open      *func(id int64) unsafe.Pointer
	grant     *func(kind uint8, streams int64) // follows each stream's end
}

func incomingOf(conn *quic.Conn, name string) incoming {
	table := expose(field(conn, "streamsMap", name)).Interface()
	return incoming{
		mu: at[sync.RWMutex](table, "mutex"), streams: field(table, "streams"),
		most: at[uint64](table, "maxNumStreams"), highestID: at[int64](table, "maxStream"),
		open: at[func(int64) unsafe.Pointer](table, "newStream"), grant: at[func(uint8, int64)](table, "queueMaxStreams"),
	}
}

// Count has a relay's connection count each stream that its client opens, until that ends.
func Count(conn *quic.Conn, account *ledger.Account) {
	if account != nil {
		incomingOf(conn, "incomingUniStreams").count(account, ledger.UniCost)
		incomingOf(conn, "incomingBidiStreams").count(account, ledger.BidiCost)
	}
}

func (in incoming) count(account *ledger.Account, cost int64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	open, grant, counted := *in.open, *in.grant, 0
	set := func(n int) {
		account.Add(cost * int64(n-counted))
		counted = n
	}
	set(in.streams.Len())
	*in.open = func(id int64) unsafe.Pointer {
		set(in.streams.Len() + 1)
		return open(id)
	}
	*in.grant = func(kind uint8, streams int64) {
		set(in.streams.Len())
		grant(kind, streams)
	}
}

// Widen raises how many unread bytes and unidirectional streams a relay's client may have.
func (s *session) Widen(bytes, streams uint64) {
	const unidirectional = 0
	in := incomingOf(s.conn, "incomingUniStreams")
	in.mu.Lock()
	*in.highestID += 4 * int64(streams-*in.most)
	*in.most = streams
	(*in.grant)(unidirectional, *in.highestID/4+1)
	in.mu.Unlock()

	flow := expose(field(s.conn, "connFlowController")).Interface()
	mu := at[sync.Mutex](flow, "mutex")
	mu.Lock()
	*at[int64](flow, "receiveWindowSize"), *at[int64](flow, "maxReceiveWindowSize") = int64(bytes), int64(bytes)
	mu.Unlock()
	wake(s.conn) // which sends the new window
}
