package fmp4

import (
	"encoding/binary"
	"time"
)

const (
	seamTag  = "hsem"
	seamSize = 1 + 4 + 4 + 4
)

// Seam is what a publisher says of a group's start, so that a reader can tell whether it follows on from another publisher's.
type Seam struct {
	// OwnClock says that its encoder shares no clock with its partner's, so their timestamps can't be compared.
	OwnClock bool
	Picture  bool
	Gaps     bool          // every group has lately lacked pictures, which may be the feed's way
	Reorder  time.Duration // how long after it is decoded the first picture is shown
	// Sum is a checksum of its first sample, and Before that of the group before. Both may be 0.
	Sum, Before uint32
	// Forgiven is the lateness that the group's date leaves out, since its source has long been that late.
	// Only what has come since it met its partner counts.
	Forgiven time.Duration
}

// WithSeam returns a fragment followed by s, in a "skip" box that goes after the run. The box holds "hsem", a byte of flags
// (1 for an own clock, 2 for pictures, 4 for gaps), and then the reordering (µs), the two sums and any lateness (ms) in 4 bytes each.
func WithSeam(fragment []byte, s Seam) []byte {
	var flags byte
	if s.OwnClock {
		flags |= 1
	}
	if s.Picture {
		flags |= 2
	}
	if s.Gaps {
		flags |= 4
	}
	body := append([]byte(seamTag), flags)
	for _, n := range []uint32{uint32(s.Reorder.Microseconds()), s.Sum, s.Before} {
		body = binary.BigEndian.AppendUint32(body, n)
	}
	if late := uint32(s.Forgiven.Milliseconds()); late > 0 {
		body = binary.BigEndian.AppendUint32(body, late)
	}
	return append(fragment, makeBox("skip", body)...)
}

// SeamOf returns what WithSeam put in a frame, or the zero Seam.
func SeamOf(frame []byte) Seam {
	body := tagged(frame, seamTag)
	if len(body) < seamSize {
		return Seam{}
	}
	word := func(i int) uint32 { return binary.BigEndian.Uint32(body[1+4*i:]) }
	s := Seam{OwnClock: body[0]&1 != 0, Picture: body[0]&2 != 0, Gaps: body[0]&4 != 0, Reorder: time.Duration(int32(word(0))) * time.Microsecond, Sum: word(1), Before: word(2)}
	if len(body) >= seamSize+4 {
		s.Forgiven = time.Duration(word(3)) * time.Millisecond
	}
	return s
}

// continues reports whether the bytes show that one encoder made both groups, and this one next. A still picture or silence shows nothing.
func (s Seam) continues(last Seam) bool {
	return s.Before == last.Sum && s.Sum != s.Before && last.Sum != 0
}
