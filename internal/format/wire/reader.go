package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/quic-go/quic-go/quicvarint"
)

// ErrMalformed is wrapped by every error that a Reader finds in its input.
var ErrMalformed = errors.New("malformed message")

const (
	readRoom = 16 << 10 // the least room offered to a read: one TLS record
	// A frame of a size between these is read straight into its own memory. Another is likely
	// to follow, so the next read is offered only glanceRoom.
	leastDirect, mostDirect, glanceRoom = 4 << 10, 1 << 20, 256

	// Small frames share allocations. A slab is kept small because one
	// long-lived frame keeps all of it alive.
	slabSize  = 8 << 10
	slabFrame = 1 << 10
)

// A Prompt source can also read without waiting. That returns 0 and nil if nothing is at hand.
type Prompt interface {
	ReadNow(p []byte) (int, error)
}

// A Reader decodes the messages of one connection.
type Reader struct {
	src   io.Reader
	epoch func() time.Time

	buf    []byte // read and not yet decoded
	batch  []Message
	coder  coder
	slab   []byte
	memory memory
	large  Frame // being put together from Pieces; its capacity is its size
	direct Frame // being read; likewise
	glance bool
	err    error
}

// NewReader returns a Reader of src. epoch returns the sender's epoch, as a
// time on the local clock.
func NewReader(src io.Reader, epoch func() time.Time) *Reader {
	return &Reader{src: src, epoch: epoch}
}

// Read waits for at least one message, and returns all that have arrived. The
// next call reuses the slice, but nothing that the messages refer to. Messages
// that came before a fault are returned first; the error is then final.
func (r *Reader) Read() ([]Message, error) {
	clear(r.batch)
	r.batch = r.batch[:0]
	for len(r.batch) == 0 {
		if r.err != nil {
			return nil, r.err
		}
		r.fill(r.src.Read)
	}
	for src, more := r.src.(Prompt); more && r.err == nil; {
		more = r.fill(src.ReadNow) > 0
	}
	return r.batch, nil
}

// fill reads once, and adds the messages that this completes to the batch.
func (r *Reader) fill(read func([]byte) (int, error)) (n int) {
	if f := &r.direct; f.Data != nil {
		n, r.err = read(f.Data[len(f.Data):cap(f.Data)])
		if f.Data = f.Data[:len(f.Data)+n]; len(f.Data) == cap(f.Data) {
			r.batch, r.glance = append(r.batch, *f), true
			*f = Frame{}
		}
		return n
	}
	r.makeRoom()
	room := r.buf[len(r.buf):cap(r.buf)]
	if r.glance {
		room = room[:glanceRoom]
	}
	n, r.err = read(room)
	r.buf, r.glance = r.buf[:len(r.buf)+n], r.glance && n < glanceRoom
	if err := r.decode(); err != nil {
		r.err = fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return n
}

// makeRoom grows the buffer only for bytes that have arrived, and lets go of
// one that a rare large message left behind.
func (r *Reader) makeRoom() {
	if cap(r.buf)-len(r.buf) < readRoom || len(r.buf) == 0 && cap(r.buf) > 32*readRoom {
		r.buf = append(make([]byte, 0, 2*(len(r.buf)+readRoom)), r.buf...)
	}
}

// decode moves every whole message from the buffer to the batch.
func (r *Reader) decode() error {
	r.coder = coder{reading: true, epoch: r.epoch()}
	rest := r.buf
	for len(rest) > 0 {
		next := r.message
		if rest[0] >= packedBits {
			next = r.packed
		} else if rest[0] >= frameBit {
			next = r.frame
		}
		n, err := next(rest)
		if err != nil {
			return err
		}
		if n == 0 {
			break
		}
		rest = rest[n:]
	}
	if len(rest) < len(r.buf) {
		r.buf = r.buf[:copy(r.buf, rest)]
	}
	return nil
}

// frame decodes the Frame that b starts with, and returns how much of b it has used. That is 0 if it needs more.
func (r *Reader) frame(b []byte) (int, error) {
	high, n := binary.Uvarint(b[1:])
	if n < 0 || high > math.MaxUint64>>idBits {
		return 0, errors.New("a frame's feed number is too large")
	}
	start := n + 2
	if n == 0 || len(b) <= start {
		return 0, nil
	}
	payload, header := frameHeader(b[start:])
	if payload > media.MaxFrame {
		return 0, fmt.Errorf("a frame of %d bytes is over the limit of %d", payload, media.MaxFrame)
	}
	end := start + header + int(payload)
	if header == 0 || len(b) < end && (payload < leastDirect || payload > mostDirect) {
		return 0, nil
	}
	id := FeedID(high<<idBits | uint64(b[0]&^frameBit))
	f := Frame{ID: id, Tag: Tag(b[start-1]), Data: append(r.allocate(end-start), b[start:min(end, len(b))]...)}
	if len(b) < end {
		r.direct = f
		return len(b), nil
	}
	r.glance = r.glance || payload >= leastDirect
	r.memory.note(f)
	r.batch = append(r.batch, f)
	return end, nil
}

// frameHeader returns the lengths of the payload and the header of the
// media.Frame that b starts with, or zeros if the header is incomplete.
func frameHeader(b []byte) (payload uint64, header int) {
	_, n, err := quicvarint.Parse(b)
	if err != nil {
		return 0, 0
	}
	payload, m, err := quicvarint.Parse(b[n:])
	if err != nil {
		return 0, 0
	}
	return payload, n + m
}

// allocate returns an empty slice with room for exactly size bytes.
func (r *Reader) allocate(size int) []byte {
	if size > slabFrame {
		return make([]byte, 0, size)
	}
	if len(r.slab) < size {
		r.slab = make([]byte, slabSize)
	}
	room := r.slab[:0:size]
	r.slab = r.slab[size:]
	return room
}

// message is like frame, for every other kind.
func (r *Reader) message(b []byte) (int, error) {
	k := kind(b[0])
	if int(k) >= len(readers) || readers[k] == nil {
		return 0, fmt.Errorf("unknown kind %d", k)
	}
	size, n := binary.Uvarint(b[1:])
	if n < 0 || size > k.limit() {
		return 0, fmt.Errorf("kind %d is over its limit of %d bytes", k, k.limit())
	}
	end := 1 + n + int(size)
	if n == 0 || len(b) < end {
		return 0, nil
	}
	c := &r.coder
	c.buf = b[1+n : end]
	m := readers[k](c)
	if len(c.buf) > 0 {
		c.fail("%d bytes are left over", len(c.buf))
	}
	if c.err != nil {
		return 0, fmt.Errorf("%T: %w", m, c.err)
	}
	switch m := m.(type) {
	case Large:
		r.large = Frame{ID: m.ID, Tag: m.Tag, Data: make([]byte, 0, m.Size)}
	case Piece:
		return end, r.piece(m.Data)
	default:
		r.batch = append(r.batch, m)
	}
	return end, nil
}

func (r *Reader) piece(b []byte) error {
	f := &r.large
	if len(b) == 0 || len(b) > cap(f.Data)-len(f.Data) {
		return errors.New("a piece is empty, or fits no announced frame")
	}
	if f.Data = append(f.Data, b...); len(f.Data) < cap(f.Data) {
		return nil
	}
	if _, payload, ok := f.Data.Split(); !ok || len(payload) > media.MaxFrame {
		return errors.New("pieces don't add up to a frame")
	}
	r.batch = append(r.batch, *f)
	*f = Frame{}
	return nil
}
