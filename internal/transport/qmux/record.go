package qmux

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/gobwas/ws"
	"github.com/quic-go/quic-go/quicvarint"
)

const (
	maxRecord = 16382 // the default max_record_size
	// maxPayload keeps a STREAM frame, with the longest headers that it and its
	// record can have, within one TLS record.
	maxPayload = 16384 - maxPrefix - (1 + 8 + 8 + 2)
	maxPrefix  = 8 // a masked WebSocket header
)

// buffer holds one record.
type buffer [16384]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func newBuffer() *buffer { return buffers.Get().(*buffer) }

// violation is an error in what the peer sent, rather than in the connection.
type violation struct{ error }

// framing delimits records on a byte stream. Both of its read methods return a
// record in a pooled buffer, which is taken only once the record has begun.
type framing struct {
	conn      io.ReadWriter
	websocket bool
	client    bool
	size      [8]byte // the reader's scratch space
}

// readSized reads a record that is prefixed with its size.
func (f *framing) readSized() (*buffer, int, error) {
	if _, err := io.ReadFull(f.conn, f.size[:1]); err != nil {
		return nil, 0, err
	}
	if _, err := io.ReadFull(f.conn, f.size[1:1<<(f.size[0]>>6)]); err != nil {
		return nil, 0, err
	}
	size, _, _ := quicvarint.Parse(f.size[:])
	if size > maxRecord {
		return nil, 0, oversized(size)
	}
	buf := newBuffer()
	n, err := io.ReadFull(f.conn, buf[:size])
	return buf, n, err
}

func oversized(size uint64) error {
	return violation{fmt.Errorf("a record of %d bytes exceeds the limit of %d", size, maxRecord)}
}

// readMessage reads a record that is a WebSocket message, and calls control for
// each WebSocket ping or pong on the way.
func (f *framing) readMessage(control func(op ws.OpCode, payload []byte)) (buf *buffer, n int, err error) {
	state := ws.StateServerSide
	if f.client {
		state = ws.StateClientSide
	}
	for {
		h, err := ws.ReadHeader(f.conn)
		if err != nil {
			return nil, 0, err
		}
		if err := ws.CheckHeader(h, state); err != nil {
			return nil, 0, violation{err}
		}
		var payload []byte
		switch {
		case h.OpCode == ws.OpClose:
			return nil, 0, errors.New("the peer closed the WebSocket")
		case h.OpCode == ws.OpText:
			return nil, 0, violation{errors.New("a WebSocket text message")}
		case h.OpCode.IsControl():
			payload = make([]byte, h.Length) // CheckHeader allows 125 bytes
		case h.Length > int64(maxRecord-n):
			return nil, 0, oversized(uint64(h.Length) + uint64(n))
		default:
			if buf == nil {
				buf = newBuffer()
			}
			payload = buf[n : n+int(h.Length)]
			n += len(payload)
			state = state.Set(ws.StateFragmented)
		}
		if _, err := io.ReadFull(f.conn, payload); err != nil {
			return nil, 0, err
		}
		if h.Masked {
			ws.Cipher(payload, h.Mask, 0)
		}
		if h.OpCode.IsControl() {
			control(h.OpCode, payload)
		} else if h.OpCode.IsData() && h.Fin {
			return buf, n, nil
		}
	}
}

// begin returns an empty record in buf, with room before it for write's prefix.
func (b *buffer) begin() []byte { return b[maxPrefix:maxPrefix] }

// write sends the n bytes appended to buf.begin() in a single Write.
func (f *framing) write(op ws.OpCode, buf *buffer, n int) error {
	var scratch [maxPrefix]byte
	prefix := scratch[:0]
	switch {
	case !f.websocket:
		prefix = quicvarint.Append(prefix, uint64(n))
	case n < 126:
		prefix = append(prefix, 0x80|byte(op), byte(n))
	default:
		prefix = binary.BigEndian.AppendUint16(append(prefix, 0x80|byte(op), 126), uint16(n))
	}
	if f.websocket && f.client {
		mask := ws.NewMask()
		prefix[1] |= 0x80
		prefix = append(prefix, mask[:]...)
		ws.Cipher(buf[maxPrefix:maxPrefix+n], mask, 0)
	}
	record := buf[maxPrefix-len(prefix) : maxPrefix+n]
	copy(record, prefix)
	_, err := f.conn.Write(record)
	return err
}
