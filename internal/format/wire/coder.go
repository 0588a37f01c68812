package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

// A coder writes or reads the fields of one message, so that each message's
// layout is stated once. Only reading checks limits.
type coder struct {
	reading bool
	buf     []byte    // what has been written, or what is left to read
	epoch   time.Time // zero on the sender's clock
	err     error     // the first fault in what was read
}

// MaxSpan bounds durations at 73 years, so that a few can be added without overflow.
const MaxSpan = time.Duration(1 << 61)

func (c *coder) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	c.buf = nil
}

// number codes an integer from 0 to limit.
func number[T ~uint8 | ~uint32 | ~uint64 | ~int](c *coder, v *T, limit T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	u, n := binary.Uvarint(c.buf)
	switch {
	case n <= 0:
		c.fail("a number is cut short or too long")
	case u > uint64(limit):
		c.fail("%d is over the limit of %d", u, limit)
	default:
		*v, c.buf = T(u), c.buf[n:]
	}
}

// number64 codes an integer that may take any value.
func number64[T ~uint64](c *coder, v *T) { number(c, v, math.MaxUint64) }

// octet codes a byte as itself.
func octet[T ~uint8](c *coder, v *T) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, byte(*v))
	case len(c.buf) == 0:
		c.fail("a byte is missing")
	default:
		*v, c.buf = T(c.buf[0]), c.buf[1:]
	}
}

// flags codes up to seven booleans in one byte, the first in the lowest bit.
func (c *coder) flags(flags ...*bool) {
	var bits uint32
	for i, f := range flags {
		if *f {
			bits |= 1 << i
		}
	}
	number(c, &bits, 1<<len(flags)-1)
	for i, f := range flags {
		*f = bits&(1<<i) != 0
	}
}

// duration codes a signed whole number of units.
func (c *coder) duration(d *time.Duration, unit time.Duration) {
	n := int64(min(max(*d, -MaxSpan), MaxSpan) / unit)
	zigzag := uint64(n<<1 ^ n>>63)
	number(c, &zigzag, 2*uint64(MaxSpan/unit))
	*d = time.Duration(int64(zigzag>>1)^-int64(zigzag&1)) * unit
}

// instant codes a time as microseconds since the epoch. 0 stands for no time,
// so the epoch itself is sent as the microsecond before it.
func (c *coder) instant(t *time.Time) {
	var since time.Duration
	if !t.IsZero() {
		if since = t.Sub(c.epoch); since.Abs() < time.Microsecond {
			since = -time.Microsecond
		}
	}
	c.duration(&since, time.Microsecond)
	if c.reading && since != 0 {
		*t = c.epoch.Add(since)
	}
}

// text codes a string of up to limit bytes.
func (c *coder) text(s *string, limit int) {
	size := len(*s)
	number(c, &size, limit)
	switch {
	case !c.reading:
		c.buf = append(c.buf, *s...)
	case size > len(c.buf):
		c.fail("a string is cut short")
	default:
		*s, c.buf = string(c.buf[:size]), c.buf[size:]
	}
}

// texts codes up to count strings of up to limit bytes each.
func (c *coder) texts(list *[]string, count, limit int) {
	size := len(*list)
	number(c, &size, count)
	if c.reading && size > 0 {
		*list = make([]string, size)
	}
	for i := range *list {
		c.text(&(*list)[i], limit)
	}
}

// rest codes bytes that run to the end of the message. What it reads is not copied.
func (c *coder) rest(b *[]byte) {
	if c.reading {
		*b, c.buf = c.buf, nil
	} else {
		c.buf = append(c.buf, *b...)
	}
}

// optional reports whether a message has last fields that are written only if set.
func (c *coder) optional(set bool) bool { return set || c.reading && len(c.buf) > 0 }
