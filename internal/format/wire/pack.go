package wire

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/format/media"
)

// On a small frame, the feed, tag, timestamp difference and length would add a
// tenth. Most repeat the feed's previous frame, so both ends of a connection
// remember that one, and a packed frame refers to it in two bytes:
//
//	11ssiiii iiiiiiii   s: a step; i: the low bits of the feed's ID
//
// The timestamp difference follows if the step is stepGiven, then the payload's
// length and the payload.
const (
	packedBits = 0xc0
	memorySize = 1 << 12
	maxPacked  = 1 << 10 // bytes in the payload
)

// A step says how a frame's timestamp difference compares with the previous
// one's. Rounding makes it wobble by one at most frame rates.
const (
	stepDown = iota
	stepSame
	stepUp
	stepGiven
)

// A precedent is the last small frame of the feeds whose IDs share their low bits.
type precedent struct {
	id    FeedID
	delta int64
	tag   Tag
	set   bool
}

// A memory holds the precedents of one direction of a connection.
type memory []precedent

func (m *memory) at(id FeedID) *precedent {
	i := int(id % memorySize)
	if i >= len(*m) {
		*m = append(*m, make(memory, i+1-len(*m))...)
	}
	return &(*m)[i]
}

// note makes f a precedent if it is small, and returns the one that it replaces.
func (m *memory) note(f Frame) (before precedent, delta int64, payload []byte) {
	delta, payload, ok := f.Data.Split()
	if ok && len(payload) <= maxPacked {
		p := m.at(f.ID)
		before, *p = *p, precedent{id: f.ID, delta: delta, tag: f.Tag, set: true}
	}
	return before, delta, payload
}

// A Packer encodes as Append does, but packs small frames. It serves one
// connection, and every Frame on that connection must pass through it.
type Packer struct{ memory memory }

// Append appends the encoding of m to b. Times are sent relative to epoch.
func (p *Packer) Append(b []byte, m Message, epoch time.Time) []byte {
	if f, ok := m.(Frame); ok {
		return p.AppendFrame(b, f)
	}
	return Append(b, m, epoch)
}

// AppendFrame is Append for a Frame, which making a Message of it would allocate.
func (p *Packer) AppendFrame(b []byte, f Frame) []byte {
	before, delta, payload := p.memory.note(f)
	if !before.set || before.id != f.ID || before.tag != f.Tag || len(f.Data) != shortest(delta, len(payload)) {
		return appendFrame(b, f)
	}
	step, index := delta-before.delta+stepSame, f.ID%memorySize
	if step < stepDown || step > stepUp {
		step = stepGiven
	}
	b = append(b, packedBits|byte(step)<<4|byte(index>>8), byte(index))
	if step == stepGiven {
		b = binary.AppendVarint(b, delta)
	}
	return append(binary.AppendUvarint(b, uint64(len(payload))), payload...)
}

// shortest returns the length of the media.Frame that unpacking makes.
func shortest(delta int64, payload int) int {
	return quicvarint.Len(uint64(delta<<1^delta>>63)) + quicvarint.Len(uint64(payload)) + payload
}

// packed is like Reader.frame, for a packed one.
func (r *Reader) packed(b []byte) (int, error) {
	if len(b) < 2 {
		return 0, nil
	}
	p, step, at := r.memory.at(FeedID(b[0]&0xf)<<8|FeedID(b[1])), int64(b[0]>>4&3), 2
	delta := p.delta + step - stepSame
	if step == stepGiven {
		var n int
		if delta, n = binary.Varint(b[at:]); n == 0 {
			return 0, nil
		} else if n < 0 {
			return 0, errors.New("a packed frame's timestamp is too long")
		}
		at += n
	}
	size, n := binary.Uvarint(b[at:])
	if !p.set || n < 0 || size > maxPacked || delta >= 1<<61 || delta < -1<<61 {
		return 0, errors.New("a packed frame has no precedent, or is out of range")
	}
	end := at + n + int(size)
	if n == 0 || len(b) < end {
		return 0, nil
	}
	p.delta = delta
	data := media.AppendFrame(r.allocate(shortest(delta, int(size))), delta, b[at+n:end])
	r.batch = append(r.batch, Frame{ID: p.id, Tag: p.tag, Data: data})
	return end, nil
}
