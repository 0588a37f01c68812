package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// listedTargets is a playlist's length in target durations, as Apple's rules ask.
	// Players start three from the end, and the others let them fall behind.
	listedTargets = 6
	// maxListed bounds the playlist of a track whose groups are very short.
	maxListed = 128
)

// window is a track's recent segments, gaps included. It only ever appends to what
// it has listed, as RFC 8216 section 6.2.1 requires. The zero window is empty.
type window struct {
	segments []*segment    // numbered without a hole from first on
	first    media.Seq     // where the playlist starts; it never falls
	target   time.Duration // whole seconds
	period   time.Duration // a group's usual duration
	size     int           // bytes in segments
}

func (w *window) empty() bool { return len(w.segments) == 0 }

func (w *window) newest() *segment { return w.segments[len(w.segments)-1] }

// longest is the most that a segment may last: its duration must round to the target.
func (w *window) longest() time.Duration { return w.target + 499*time.Millisecond }

// length is the number of entries in a full playlist. It depends on the media
// alone, so relays that have the same groups list the same ones.
func (w *window) length() media.Seq {
	return media.Seq(min(max((listedTargets*w.target+w.period/2)/w.period, listedTargets), maxListed))
}

// kept is the number of entries held. One that leaves the playlist must stay
// available for its own duration plus the playlist's (RFC 8216 section 6.2.2).
func (w *window) kept() int { return 2*int(w.length()) + 1 }

func (w *window) listed() []*segment {
	return w.segments[slices.IndexFunc(w.segments, func(s *segment) bool { return s.number >= w.first }):]
}

// append lists a segment. If numbers are missing before it, the playlist starts with it.
func (w *window) append(s *segment) {
	if w.empty() || s.number != w.newest().number+1 {
		w.first = s.number
	}
	if !w.empty() && s.era.number < w.newest().era.number {
		s.era = w.newest().era // a stand-in has passed a discontinuity that this track had not
	}
	s.duration = min(s.duration, w.longest()) // whole frames can run a little over
	w.segments, w.size = append(w.segments, s), w.size+s.size
	w.first = max(w.first, s.number-min(s.number, w.length()-1))
	for len(w.segments) > w.kept() {
		w.evict()
	}
}

// evict drops the oldest segment, unless it is the only one.
func (w *window) evict() bool {
	if len(w.segments) < 2 {
		return false
	}
	w.first, w.size = max(w.first, w.segments[1].number), w.size-w.segments[0].size
	w.segments = slices.Delete(w.segments, 0, 1)
	return true
}

func (w *window) find(match func(*segment) bool) *segment {
	if i := slices.IndexFunc(w.segments, match); i >= 0 {
		return w.segments[i]
	}
	return nil
}

// playable is the number of listed segments that are not gaps.
func (w *window) playable() (n int) {
	for _, s := range w.segments {
		if s.number >= w.first && !s.gap() {
			n++
		}
	}
	return n
}

// live reports whether the newest segment is the newest that exists. It is false
// while a relay that was cold is still fetching the recent past.
func (w *window) live(now time.Time) bool {
	return !w.empty() && now.Sub(w.newest().born) < 2*w.period
}
