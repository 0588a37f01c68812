package lite

import (
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/quic-go/quic-go/quicvarint"
)

// appendUint saturates. Many values come from clients and peers, or are one more than those, and none may cause a panic.
func appendUint(b []byte, v uint64) []byte { return quicvarint.Append(b, min(v, quicvarint.Max)) }

func appendString(b []byte, s string) []byte {
	return append(appendUint(b, uint64(len(s))), s...)
}

func appendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendDuration(b []byte, d, unit time.Duration) []byte {
	return appendUint(b, uint64(max(d, 0)/unit))
}

// sized puts the length of b[start:] in front of it.
func sized(b []byte, start int) []byte {
	var size [8]byte
	return slices.Insert(b, start, appendUint(size[:0], uint64(len(b)-start))...)
}

// fields takes one message apart. After the first error every field reads as
// zero, so that a decoder checks once, at the end.
type fields struct {
	b   []byte
	err error
}

func (f *fields) fail(format string, args ...any) {
	if f.err == nil {
		f.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	f.b = nil
}

func (f *fields) uint() uint64 {
	v, n, err := quicvarint.Parse(f.b)
	if err != nil {
		f.fail("truncated")
		return 0
	}
	f.b = f.b[n:]
	return v
}

func (f *fields) byte() byte {
	if len(f.b) == 0 {
		f.fail("truncated")
		return 0
	}
	v := f.b[0]
	f.b = f.b[1:]
	return v
}

func (f *fields) bool() bool { return f.byte() != 0 }

func (f *fields) bytes() []byte {
	n := f.uint()
	if n > uint64(len(f.b)) {
		f.fail("truncated")
		return nil
	}
	v := f.b[:n]
	f.b = f.b[n:]
	return v
}

func (f *fields) string() string {
	v := f.bytes()
	if !utf8.Valid(v) {
		f.fail("text is not UTF-8")
		return ""
	}
	return string(v)
}

func (f *fields) path() string { return media.CleanPath(f.string()) }

// duration saturates, since "for ever" is commonly sent as the largest integer.
func (f *fields) duration(unit time.Duration) time.Duration {
	return time.Duration(min(f.uint(), uint64(math.MaxInt64/unit))) * unit
}

func (f *fields) done() error {
	if len(f.b) > 0 {
		f.fail("%d bytes left over", len(f.b))
	}
	return f.err
}

func (f *fields) code() Code { return Code(min(f.uint(), math.MaxUint32)) }
