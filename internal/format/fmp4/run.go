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

	// Break is the SCTE-35 section that began an advert break which is still on, and BreakAt the time of its splice.
	// A relay that begins to serve the channel then can have that cue from nowhere else.
	Break   string
	BreakAt time.Duration
}

const (
	runTag  = "hrun"
	runSize = 4 + 8 + 8 // without the shift, which older publishers lack
)

// WithRun returns a fragment followed by r, in a box that players skip.
func WithRun(fragment []byte, r Run) []byte {
	body := binary.BigEndian.AppendUint32([]byte(runTag), r.ID)
	body = binary.BigEndian.AppendUint64(body, uint64(r.Origin.UnixMilli()))
	body = binary.BigEndian.AppendUint64(body, uint64(r.Period))
	body = binary.BigEndian.AppendUint64(body, uint64(r.Shift))
	if r.Break != "" {
		body = append(binary.BigEndian.AppendUint64(body, uint64(r.BreakAt)), r.Break...)
	}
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
		r.Shift = time.Duration(binary.BigEndian.Uint64(body[runSize:]))
	}
	if len(body) > runSize+16 {
		r.BreakAt, r.Break = time.Duration(binary.BigEndian.Uint64(body[runSize+8:])), string(body[runSize+16:])
	}
	if r.ID == 0 || r.Period <= 0 {
		return Run{}
	}
	return r
}
