package hls

import (
	"slices"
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
	body        []byte        // some of the content's frames, or else
	samples     []fmp4.Sample // some of its samples
	independent bool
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
	c := s.content
	c.cutting.Do(func() { c.cut = c.cutParts() })
	return c.cut
}

// cutParts cuts between frames where those are short fragments, as a group's are, and otherwise between samples.
func (c *content) cutParts() (parts []part) {
	if times, key := c.frameTimes(); times != nil {
		rest := c.bytes
		for from, to := range steps(times) {
			size := 0
			for _, frame := range c.frames[from:to] {
				size += len(frame)
			}
			parts, rest = append(parts, part{from: times[from], body: rest[:size], independent: c.header.Height == 0 || from == 0 && key}), rest[size:]
		}
		return parts
	}
	samples, err := c.samples()
	if err != nil || len(samples) == 0 {
		return []part{{body: c.bytes}}
	}
	track, last, times := c.header.mp4, samples[len(samples)-1], make([]time.Duration, 0, len(samples)+1)
	for _, sample := range samples {
		times = append(times, track.Time(sample.DTS-samples[0].DTS))
	}
	if times = append(times, track.Time(last.DTS+int64(last.Duration)-samples[0].DTS)); !slices.IsSorted(times) {
		return []part{{body: c.bytes, samples: c.borrowed}}
	}
	for from, to := range steps(times) {
		parts = append(parts, part{from: times[from], samples: samples[from:to], independent: samples[from].Key})
		// A picture that is held for longer than a part may last shares its time with parts that have none.
		if lasts := times[to] - times[from]; lasts > partTarget && c.header.Height > 0 {
			n := int64((min(lasts, budget) + partTarget - 1) / partTarget)
			for i := int64(1); i < n; i++ {
				at := samples[from].DTS + track.Ticks(lasts)*i/n
				parts = append(parts, part{from: track.Time(at - samples[0].DTS), body: fmp4.EmptyFragment(c.number, track, at)})
			}
		}
	}
	return parts
}

// frameTimes returns when each frame begins and then when the last ends, and whether the first is a keyframe.
// It returns nil unless each would fit in a part.
func (c *content) frameTimes() (times []time.Duration, key bool) {
	track := c.header.mp4
	head, err1 := fmp4.ParseFragments(c.frames[0], track)
	tail, err2 := fmp4.ParseFragments(c.frames[len(c.frames)-1], track)
	if err1 != nil || err2 != nil || len(head) != 1 || len(tail) == 0 {
		return nil, false
	}
	first, _ := fmp4.DecodeTimeOf(c.frames[0])
	for _, frame := range c.frames {
		ticks, stated := fmp4.DecodeTimeOf(frame)
		if times = append(times, track.Time(ticks-first)); !stated {
			return nil, false
		}
	}
	last := tail[len(tail)-1]
	times = append(times, track.Time(last.DTS+int64(last.Duration)-head[0].DTS))
	for i, end := range times[1:] {
		if end < times[i] || end-times[i] > partTarget {
			return nil, false
		}
	}
	return times, head[0].Key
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

// part returns one as a segment, counted from 1, or nil.
func (s *segment) part(ordinal int) *segment {
	parts := s.parts()
	if ordinal > len(parts) {
		return nil
	}
	p := parts[ordinal-1]
	out := &segment{number: s.number, header: s.header, layout: s.layout, delay: s.delay, start: s.start + p.from, duration: s.endOf(parts, ordinal-1) - p.from}
	if p.samples != nil {
		out.borrow(p.samples, nil)
	} else {
		out.setBody(p.body)
	}
	return out
}
