package lite

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/format/media"
)

// Reader reads messages from one stream. It never reads ahead.
//
// Its methods return io.EOF only if the stream finished between two messages,
// and io.ErrUnexpectedEOF if it finished inside one.
type Reader struct {
	r       io.Reader
	version Version
	scratch [8]byte
}

// NewReader returns a Reader for a stream of a session that speaks v.
func NewReader(r io.Reader, v Version) *Reader { return &Reader{r: r, version: v} }

// Type reads the type that a stream starts with.
func (r *Reader) Type() (uint64, error) { return r.uint() }

func (r *Reader) uint() (uint64, error) {
	if _, err := io.ReadFull(r.r, r.scratch[:1]); err != nil {
		return 0, err
	}
	n := 1 << (r.scratch[0] >> 6)
	if _, err := io.ReadFull(r.r, r.scratch[1:n]); err != nil {
		return 0, inside(err)
	}
	v, _, err := quicvarint.Parse(r.scratch[:n])
	return v, err
}

func inside(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// message reads a length and that many bytes.
func (r *Reader) message() fields {
	n, err := r.uint()
	if err != nil {
		return fields{err: err}
	}
	if n > MaxMessage {
		return fields{err: fmt.Errorf("%w: %d bytes, and the limit is %d", ErrMalformed, n, MaxMessage)}
	}
	b := make([]byte, n)
	if _, err := io.ReadFull(r.r, b); err != nil {
		return fields{err: inside(err)}
	}
	return fields{b: b}
}

// FrameHeader reads what precedes a frame's payload, which the caller then reads
// from the stream itself. On lite-04 delta is 0.
func (r *Reader) FrameHeader() (delta int64, size int, err error) {
	n, err := r.uint()
	if err != nil {
		return 0, 0, err
	}
	if r.version >= V05 {
		delta = int64(n>>1) ^ -int64(n&1)
		if n, err = r.uint(); err != nil {
			return 0, 0, inside(err)
		}
	}
	if n > media.MaxFrame {
		return 0, 0, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrFrameTooLarge, n, media.MaxFrame)
	}
	return delta, int(n), nil
}

// Frame reads a frame into memory of its own, in the encoding of lite-05
// whatever the version; a lite-04 frame has a timestamp difference of 0.
func (r *Reader) Frame() (media.Frame, error) {
	delta, size, err := r.FrameHeader()
	if err != nil {
		return nil, err
	}
	return r.FrameBody(delta, size)
}

// FrameBody reads the payload that FrameHeader announced, and returns it as a
// frame with the given timestamp difference.
func (r *Reader) FrameBody(delta int64, size int) (media.Frame, error) {
	// A peer must send what it claims before it is given much memory for it.
	const trusted = 256 << 10
	f := make([]byte, 0, 12+min(size, trusted))
	f = appendUint(f, uint64(delta<<1^delta>>63))
	f = appendUint(f, uint64(size))
	for size > 0 {
		n := min(size, max(len(f), trusted))
		f = slices.Grow(f, n)[:len(f)+n]
		if _, err := io.ReadFull(r.r, f[len(f)-n:]); err != nil {
			return nil, inside(err)
		}
		size -= n
	}
	return f, nil
}

// FrameBytes returns the part of f that goes on a group stream in version v.
func FrameBytes(f media.Frame, v Version) []byte {
	if v >= V05 {
		return f
	}
	return f[1<<(f[0]>>6):]
}
