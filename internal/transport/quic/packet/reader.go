// Package packet is QUIC version 1 on the wire, as a server needs it: headers, packet protection,
// frames and transport parameters (RFC 9000 and 9001). It keeps no state of a connection.
package packet

import "github.com/quic-go/quic-go/quicvarint"

// reader takes fields from the front of some bytes. Once one is missing, all that follow are zero.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) fail() { r.rest, r.bad = nil, true }

func (r *reader) require(ok bool) {
	if !ok {
		r.fail()
	}
}

func (r *reader) bytes(n int64) []byte {
	if n > int64(len(r.rest)) {
		r.fail()
		return nil
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

// fixed reads a big-endian number of n bytes.
func (r *reader) fixed(n int64) (v int64) {
	for _, b := range r.bytes(n) {
		v = v<<8 | int64(b)
	}
	return v
}

func (r *reader) varint() int64 {
	v, n, err := quicvarint.Parse(r.rest)
	if err != nil {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return int64(v)
}

// Append appends numbers as varints, which is all that most frames are.
func Append(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = quicvarint.Append(b, uint64(n))
	}
	return b
}
