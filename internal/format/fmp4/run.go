package fmp4

import (
	"bytes"
	"encoding/binary"
	"time"
)

// Run is what a publisher says of a group's timestamps. Every relay reads the same values,
// which is not so for anything that it measures. The zero Run says nothing.
type Run struct {
	ID     uint32        // the same for as long as the timestamps follow on; never 0
	Origin time.Time     // when they were 0, by the publisher's clock, in whole milliseconds
	Period time.Duration // a group's number is its timestamp divided by this
	Shift  time.Duration // what the publisher has added to its feed's times, so that they never go back

	// Cues restates the SCTE-35 cues of the last few groups, and the start of a break that is still on.
	// A relay that begins to serve the channel then can have them from nowhere else.
	Cues Cues
}

// Cues is a list of sections, each with the time of its splice. It is a string so that a Run can be compared.
type Cues string

// With returns the list with one more. A section has at most 4 KiB.
func (c Cues) With(at time.Duration, section []byte) Cues {
	b := binary.BigEndian.AppendUint64([]byte(c), uint64(at))
	return Cues(append(binary.BigEndian.AppendUint16(b, uint16(len(section))), section...))
}

// All yields the cues that are whole.
func (c Cues) All(yield func(at time.Duration, section []byte) bool) {
	const head = 8 + 2
	for rest := []byte(c); len(rest) >= head; {
		end := head + int(binary.BigEndian.Uint16(rest[8:]))
		if end > len(rest) || !yield(time.Duration(binary.BigEndian.Uint64(rest)), rest[head:end]) {
			return
		}
		rest = rest[end:]
	}
}

const (
	runTag  = "hrun"
	runSize = 4 + 8 + 8 // without the shift, which older publishers lack
)

// WithRun returns a fragment followed by r, in a "skip" box. The box holds "hrun", the ID in 4 bytes,
// the origin (Unix ms), period and shift (ns) in 8 each, and the cues. All are big-endian. Any source may write one.
func WithRun(fragment []byte, r Run) []byte {
	body := binary.BigEndian.AppendUint32([]byte(runTag), r.ID)
	body = binary.BigEndian.AppendUint64(body, uint64(r.Origin.UnixMilli()))
	body = binary.BigEndian.AppendUint64(body, uint64(r.Period))
	body = binary.BigEndian.AppendUint64(body, uint64(r.Shift))
	body = append(body, r.Cues...)
	return append(fragment, makeBox("skip", body)...)
}

// RunOf returns what WithRun put in a frame, or the zero Run.
func RunOf(frame []byte) Run {
	body, ok := bytes.CutPrefix(findBox(frame, "skip"), []byte(runTag))
	if !ok || len(body) < runSize {
		return Run{}
	}
	r := Run{
		ID:     binary.BigEndian.Uint32(body),
		Origin: time.UnixMilli(int64(binary.BigEndian.Uint64(body[4:]))),
		Period: time.Duration(binary.BigEndian.Uint64(body[12:])),
	}
	if len(body) >= runSize+8 {
		r.Shift, r.Cues = time.Duration(binary.BigEndian.Uint64(body[runSize:])), Cues(body[runSize+8:])
	}
	if r.ID == 0 || r.Period <= 0 {
		return Run{}
	}
	return r
}
