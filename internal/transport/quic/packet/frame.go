package packet

// The types of frame, from RFC 9000, RFC 9221 and draft-ietf-quic-reliable-stream-reset.
const (
	Padding            = 0x00
	Ping               = 0x01
	Ack                = 0x02
	AckECN             = 0x03
	ResetStream        = 0x04
	StopSending        = 0x05
	Crypto             = 0x06
	NewToken           = 0x07
	Stream             = 0x08
	MaxData            = 0x10
	MaxStreamData      = 0x11
	MaxStreamsBidi     = 0x12
	MaxStreamsUni      = 0x13
	DataBlocked        = 0x14
	StreamDataBlocked  = 0x15
	StreamsBlockedBidi = 0x16
	StreamsBlockedUni  = 0x17
	NewConnectionID    = 0x18
	RetireConnectionID = 0x19
	PathChallenge      = 0x1a
	PathResponse       = 0x1b
	TransportClose     = 0x1c
	ApplicationClose   = 0x1d
	HandshakeDone      = 0x1e
	ResetStreamAt      = 0x24
	Datagram           = 0x30
	DatagramWithLength = 0x31
)

// These bits are added to the type Stream.
const (
	WithFin    = 0x01
	WithLength = 0x02
	WithOffset = 0x04
)

const maxOffset, maxStreams = 1<<62 - 1, 1 << 60

// Span is the numbers from From up to, and not including, To.
type Span struct{ From, To int64 }

// Frame is any frame. Only the fields that its type has are set.
type Frame struct {
	Type   int64 // without a Stream frame's bits
	Stream int64
	// Offset is also a reset's final size, a limit, and a connection ID's sequence number.
	Offset int64
	// Floor is a reset's reliable size, or the sequence number below which connection IDs are to be retired.
	Floor int64
	Code  int64
	// Data shares the packet's bytes. It is also a connection ID, a path's challenge, and the reason for closing.
	Data  []byte
	Token []byte
	Fin   bool

	// An acknowledgement has these. Acked is in descending order.
	Acked          []Span
	Delay          int64
	ECT0, ECT1, CE int64
}

// Parse reads the first of some frames into f, whose Acked it reuses. A run of padding is one frame.
func (f *Frame) Parse(frames []byte) (rest []byte, ok bool) {
	r := reader{rest: frames}
	*f = Frame{Type: r.fixed(1), Acked: f.Acked[:0]} // every known type takes one byte
	switch f.Type {
	case Padding:
		for len(r.rest) > 0 && r.rest[0] == Padding {
			r.rest = r.rest[1:]
		}
	case Ping, HandshakeDone:
	case Ack, AckECN:
		f.parseAck(&r)
	case ResetStream, ResetStreamAt:
		if f.Stream, f.Code, f.Offset = r.varint(), r.varint(), r.varint(); f.Type == ResetStreamAt {
			f.Floor = r.varint()
		}
		r.require(f.Floor <= f.Offset)
	case StopSending:
		f.Stream, f.Code = r.varint(), r.varint()
	case Crypto:
		f.Offset, f.Data = r.varint(), r.bytes(r.varint())
	case NewToken, DatagramWithLength:
		f.Data = r.bytes(r.varint())
	case Datagram:
		f.Data, r.rest = r.rest, nil
	case MaxData, DataBlocked, RetireConnectionID:
		f.Offset = r.varint()
	case MaxStreamData, StreamDataBlocked:
		f.Stream, f.Offset = r.varint(), r.varint()
	case MaxStreamsBidi, MaxStreamsUni, StreamsBlockedBidi, StreamsBlockedUni:
		f.Offset = r.varint()
		r.require(f.Offset <= maxStreams)
	case NewConnectionID:
		f.Offset, f.Floor, f.Data, f.Token = r.varint(), r.varint(), r.bytes(r.fixed(1)), r.bytes(int64(len(ResetToken{})))
		r.require(f.Floor <= f.Offset && len(f.Data) > 0 && len(f.Data) <= MaxID)
	case PathChallenge, PathResponse:
		f.Data = r.bytes(8)
	case TransportClose, ApplicationClose:
		if f.Code = r.varint(); f.Type == TransportClose {
			r.varint() // the type of the frame at fault
		}
		f.Data = r.bytes(r.varint())
	default:
		r.require(f.Type&^(WithFin|WithLength|WithOffset) == Stream)
		f.parseStream(&r)
	}
	return r.rest, !r.bad
}

func (f *Frame) parseStream(r *reader) {
	bits := f.Type
	f.Type, f.Fin, f.Stream = Stream, bits&WithFin != 0, r.varint()
	if bits&WithOffset != 0 {
		f.Offset = r.varint()
	}
	length := int64(len(r.rest))
	if bits&WithLength != 0 {
		length = r.varint()
	}
	f.Data = r.bytes(length)
	r.require(f.Offset+length <= maxOffset)
}

func (f *Frame) parseAck(r *reader) {
	largest := r.varint()
	f.Delay = r.varint()
	for more := r.varint(); !r.bad; more-- {
		least := largest - r.varint()
		r.require(largest >= 0 && least >= 0)
		if f.Acked = append(f.Acked, Span{least, largest + 1}); more == 0 {
			break
		}
		largest = least - r.varint() - 2
	}
	if f.Type == AckECN {
		f.ECT0, f.ECT1, f.CE = r.varint(), r.varint(), r.varint()
	}
}

// ECN is the mark in a datagram's IP header.
type ECN uint8

// The marks.
const (
	NotECT ECN = iota
	ECT1
	ECT0
	CE
)

// AppendAck appends an acknowledgement of spans, which ascend. Marks counts the packets by their ECN.
func AppendAck(b []byte, spans []Span, delay int64, marks *[4]int64) []byte {
	kind, last := int64(Ack), len(spans)-1
	if marks[ECT0]+marks[ECT1]+marks[CE] > 0 {
		kind = AckECN
	}
	b = Append(b, kind, spans[last].To-1, delay, int64(last), spans[last].To-1-spans[last].From)
	for i := last - 1; i >= 0; i-- {
		b = Append(b, spans[i+1].From-spans[i].To-1, spans[i].To-1-spans[i].From)
	}
	if kind == AckECN {
		b = Append(b, marks[ECT0], marks[ECT1], marks[CE])
	}
	return b
}
