package hls

import (
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// A playlist with low delay lists each segment as parts. They are cut from a group that is already whole, so none is ever withdrawn.

const (
	partStep = 500 * time.Millisecond
	// partTarget has room for the frame that crosses a step, and is near enough that parts have the 85% of it which the specification asks.
	partTarget = 534 * time.Millisecond
)

// part is a stretch of a segment.
type part struct {
	from        time.Duration // after the segment's start
	body        []byte
	independent bool
}

// cut holds a body's parts, from when they are first asked for.
type cut struct {
	once  sync.Once
	parts []part
}

// parts returns at least one. Those of a gap have no body.
func (s *segment) parts() []part {
	if s.gap() {
		parts := make([]part, max(1, (s.duration+partStep-(partTarget-partStep)-1)/partStep))
		for i := range parts {
			parts[i].from = time.Duration(i) * partStep
		}
		return parts
	}
	s.cut.once.Do(func() { s.cut.parts = s.cutParts() })
	return s.cut.parts
}

// cutParts shares the segment's bytes where its frames are short fragments, as a group's are. Otherwise it copies the samples.
func (s *segment) cutParts() (parts []part) {
	track := s.header.mp4
	head, err := fmp4.ParseFragments(s.body[0], track)
	if err != nil || len(head) == 0 {
		return []part{{body: s.bytes}}
	}
	sound := s.header.Height == 0
	if times := s.frameTimes(); len(head) == 1 && times != nil {
		rest := s.bytes
		for from, to := range steps(times) {
			size := 0
			for _, frame := range s.body[from:to] {
				size += len(frame)
			}
			parts, rest = append(parts, part{times[from], rest[:size], sound || from == 0 && head[0].Key}), rest[size:]
		}
		return parts
	}
	samples, err := s.samples()
	times := make([]time.Duration, 0, len(samples)+1)
	for _, sample := range samples {
		times = append(times, track.Time(sample.DTS-samples[0].DTS))
	}
	if times = append(times, s.duration); err != nil || !slices.IsSorted(times) {
		return []part{{body: s.bytes}}
	}
	for from, to := range steps(times) {
		fragment, err := fmp4.Fragment(uint32(s.number), samples[from:to]...)
		if err != nil {
			return []part{{body: s.bytes}}
		}
		parts = append(parts, part{times[from], fragment, samples[from].Key})
	}
	return parts
}

// frameTimes returns when each piece of the body begins, and then when the last ends. It returns nil unless each would fit in a part.
func (s *segment) frameTimes() (times []time.Duration) {
	first, _ := fmp4.DecodeTimeOf(s.body[0])
	for _, frame := range s.body {
		ticks, stated := fmp4.DecodeTimeOf(frame)
		if times = append(times, s.header.mp4.Time(ticks-first)); !stated {
			return nil
		}
	}
	times = append(times, s.duration)
	for i, end := range times[1:] {
		if end < times[i] || end-times[i] > partTarget {
			return nil
		}
	}
	return times
}

// steps yields the bounds of parts, given the starts of some frames and the end of the last.
// A part ends at the first frame past each step, so that every track's parts are due together.
func steps(times []time.Duration) func(yield func(from, to int) bool) {
	const rounding = time.Millisecond
	return func(yield func(from, to int) bool) {
		last := len(times) - 1
		for from, to := 0, 1; from < last; from, to = to, to+1 {
			step := times[from].Round(partStep) + partStep - rounding
			for to < last && times[to] < step && times[to+1]-times[from] <= partTarget {
				to++
			}
			if times[last]-times[from] <= partTarget {
				to = last
			}
			if !yield(from, to) {
				return
			}
		}
	}
}

// endOf returns how long after the segment's start one of its parts ends.
func (s *segment) endOf(parts []part, i int) time.Duration {
	if i+1 < len(parts) {
		return parts[i+1].from
	}
	return max(s.duration, parts[i].from+time.Millisecond)
}

// part returns one as a segment, counted from 1, or nil. Its entity tag is that of s with its number.
func (s *segment) part(ordinal int) *segment {
	parts := s.parts()
	if ordinal > len(parts) {
		return nil
	}
	p := parts[ordinal-1]
	out := &segment{number: s.number, header: s.header, layout: s.layout, delay: s.delay, start: s.start + p.from, duration: s.endOf(parts, ordinal-1) - p.from}
	out.setBody(p.body)
	out.etag = func() string { return `"` + strconv.Itoa(ordinal) + "-" + s.etag()[1:] }
	return out
}
