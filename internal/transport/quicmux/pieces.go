package quicmux

import (
	"reflect"
	"sync"
	"time"
	"unsafe"

	"github.com/quic-go/quic-go"

	"github.com/hitless/hitless/internal/transport/ledger"
)

// quic-go keeps each frame that has not been read as a piece of its own, so its windows, which are
// of bytes, say little of its memory. This file counts the pieces, on the connection's own goroutine.

const (
	// A piece may keep a whole packet's buffer. Its place in a stream's table stays after it has been read.
	pieceCost, placeCost = 1536, 96
	// fewPlaces come with a stream.
	fewPlaces = 8
	// The pieces are counted again after so many bytes of packets, and more for each stream that has to be looked at.
	// What those bytes can hold is then about what the connection and its streams count for.
	recountAfter, recountPerStream = 2 << 10, 128
	// recountEvery lets a count fall while few packets come.
	recountEvery = 250 * time.Millisecond
)

// unpacker is the library's interface of that name, with its private types spelt by their kinds.
type unpacker interface {
	UnpackLongHeader(header *struct{}, data []byte) (*struct{}, error)
	UnpackShortHeader(at int64, data []byte) (number int64, numberLength, keyPhase uint8, payload []byte, err error)
}

// intake sees each packet of a connection before its frames are handled.
type intake struct {
	unpacker
	conn    *quic.Conn
	begin   func() *ledger.Account // nil once it has been called
	account *ledger.Account

	allowance int // bytes until the next count
	countedAt time.Duration
	counted   int64
	places    map[*quic.ReceiveStream]int // of those that have had over fewPlaces
}

// CountPackets has a connection that is not yet running count what it holds of its client's packets.
// It calls begin for the account when it takes up the first.
func CountPackets(conn *quic.Conn, begin func() *ledger.Account) {
	in, target := &intake{conn: conn, begin: begin, allowance: 2 * recountAfter}, field(conn, "unpacker")
	if !unpackerFits() {
		panic("this version of quic-go has another unpacker")
	}
	slot := (*unpacker)(unsafe.Pointer(target.UnsafeAddr()))
	in.unpacker, *slot = *slot, in
}

var unpackerFits = sync.OnceValue(func() bool {
	return fits[unpacker](reflect.ValueOf(new(intake)), field(new(quic.Conn), "unpacker").Type())
})

func (in *intake) UnpackLongHeader(header *struct{}, data []byte) (*struct{}, error) {
	if in.begin != nil {
		in.account, in.begin = in.begin(), nil
	}
	in.took(len(data), in.countedAt)
	return in.unpacker.UnpackLongHeader(header, data)
}

func (in *intake) UnpackShortHeader(at int64, data []byte) (number int64, numberLength, keyPhase uint8, payload []byte, err error) {
	if !in.account.Take(len(data)) {
		data = nil // so the library drops it, and the client slows down as for a loss
	}
	number, numberLength, keyPhase, payload, err = in.unpacker.UnpackShortHeader(at, data)
	in.took(len(payload), time.Duration(at))
	return number, numberLength, keyPhase, payload, err
}

func (in *intake) took(bytes int, now time.Duration) {
	in.allowance -= bytes
	if in.account == nil || in.allowance > 0 && (in.counted == 0 || now-in.countedAt < recountEvery) {
		return
	}
	held, streams := in.inStreams()
	held += pieceCost * int64(in.outsideStreams())
	in.account.Add(held - in.counted)
	in.counted, in.countedAt, in.allowance = held, now, recountAfter+recountPerStream*streams
}

// outsideStreams returns how many datagrams and pieces of the handshake are kept.
func (in *intake) outsideStreams() (pieces int) {
	for _, level := range []string{"initialStream", "handshakeStream", "oneRTTStream"} {
		if stream := field(in.conn, "cryptoStreamManager", level); !stream.IsNil() {
			pieces += field(stream.Elem(), "baseCryptoStream", "queue", "queue").Len()
		}
	}
	datagrams := field(in.conn, "datagramQueue")
	mu := at[sync.Mutex](datagrams, "rcvMx")
	mu.Lock()
	defer mu.Unlock()
	return pieces + field(datagrams, "rcvQueue").Len()
}

// inStreams returns what the streams that a client can write to hold, and how many there are.
func (in *intake) inStreams() (held int64, streams int) {
	var places map[*quic.ReceiveStream]int
	all := receiveStreams(in.conn)
	for _, str := range all {
		pieces := unreadPieces(str)
		held += pieceCost * int64(pieces)
		if most := max(pieces, in.places[str]); most > fewPlaces {
			if places == nil {
				places = map[*quic.ReceiveStream]int{}
			}
			places[str] = most
			held += placeCost * int64(most)
		}
	}
	in.places = places
	return held, len(all)
}

// receiveStreams lists them without locking any, since a stream may take its table's lock.
func receiveStreams(conn *quic.Conn) (all []*quic.ReceiveStream) {
	l := privateIntake()
	each(conn, "incomingUniStreams", func(e incomingEntry[quic.ReceiveStream]) { all = append(all, e.stream) })
	each(conn, "incomingBidiStreams", func(e incomingEntry[quic.Stream]) { all = append(all, *l.receiver.in(e.stream)) })
	each(conn, "outgoingBidiStreams", func(s *quic.Stream) { all = append(all, *l.receiver.in(s)) })
	return all
}

// incomingEntry is laid out as the library's.
type incomingEntry[S any] struct {
	stream *S
	_, _   bool
}

func each[E any](conn *quic.Conn, name string, f func(E)) {
	table := field(conn, "streamsMap", name)
	mu, streams := at[sync.RWMutex](table, "mutex"), field(table, "streams")
	if theirs, ours := streams.Type().Elem(), reflect.TypeFor[E](); theirs.Kind() != ours.Kind() || theirs.Size() != ours.Size() {
		panic("this version of quic-go has other " + name)
	}
	mu.RLock()
	defer mu.RUnlock()
	for _, entry := range *at[map[quic.StreamID]E](table, "streams") {
		f(entry)
	}
}

// sorter stands for the start of the library's frameSorter. Only the table's length is read.
type sorter struct{ queue map[int64]struct{} }

type intakeLayout struct {
	receiver offset[quic.Stream, *quic.ReceiveStream]
	mutex    offset[quic.ReceiveStream, sync.Mutex]
	sorter   offset[quic.ReceiveStream, *sorter]
}

var privateIntake = sync.OnceValue(func() *intakeLayout {
	l := new(intakeLayout)
	l.receiver.find("receiveStr")
	l.mutex.find("mutex")
	l.sorter.find("frameQueue")
	if first := field(new(quic.ReceiveStream), "frameQueue").Type().Elem().Field(0); first.Name != "queue" || first.Type.Kind() != reflect.Map {
		panic("this version of quic-go has another frameSorter")
	}
	return l
})

func unreadPieces(str *quic.ReceiveStream) int {
	l := privateIntake()
	mu := l.mutex.in(str)
	mu.Lock()
	defer mu.Unlock()
	return len((*l.sorter.in(str)).queue)
}
