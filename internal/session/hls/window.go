package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// listedTargets is a playlist's length in target durations, and its least in segments, as Apple's rules ask.
	// Players start three from the end, and the others let them fall behind.
	listedTargets = 6
	// maxListed bounds the playlist of a track whose groups are very short.
	maxListed = 128
)

// window is a track's recent segments, gaps included. It only ever appends to what
// it has listed, as RFC 8216 section 6.2.1 requires. The zero window is empty.
type window struct {
	segments []*segment
	first    media.Seq     // where the playlist starts; from there on no number is missing
	target   time.Duration // whole seconds
	period   time.Duration // a group's usual duration
	size     int           // bytes in segments
	whole    *segment      // the latest that is no gap, however long ago
	lead     []*segment    // in an outage, what has gone before first; see holdStart
	source   string        // of the latest that is the track's own

	templates map[wording]*template // of its playlist,
	written   playlistState         // as that was then
}

func (w *window) empty() bool { return len(w.segments) == 0 }

func (w *window) newest() *segment { return w.segments[len(w.segments)-1] }

// longest is the most that a segment may last: its duration must round to the target.
func (w *window) longest() time.Duration { return w.target + 499*time.Millisecond }

// length is the number of groups in a full playlist.
func (w *window) length() media.Seq {
	return media.Seq(min(max((listedTargets*w.target+w.period/2)/w.period, listedTargets), maxListed))
}

func (w *window) listed() []*segment {
	return w.segments[len(w.segments)-1-int(w.newest().number-w.first):]
}

// append lists a segment. After a leap in the numbers, gaps stand for the last of those left out, so that the playlist doesn't shrink.
func (w *window) append(s *segment) {
	if w.empty() {
		w.first = s.number
	} else if s.number != w.newest().number+1 {
		w.first = max(s.number-min(s.number, w.length()-1), w.newest().number+1)
		for number := w.first; number < s.number; number++ {
			before := time.Duration(s.number-number) * w.period
			w.segments = append(w.segments, s.gapAt(number, s.start-before, w.period))
		}
	}
	w.segments, w.size = append(w.segments, s), w.size+s.size
	if s.gapsFrom = 0; w.whole != nil {
		s.gapsFrom = w.whole.number + 1
	}
	if !s.gap() {
		w.whole = s
	}
	if s.own() {
		w.source = s.source
	}

	// The length depends on the media alone, so relays that have the same groups list the same ones.
	listed, lasts, n := w.listed(), time.Duration(0), 0
	for ; n < min(len(listed), maxListed) && (n < listedTargets || lasts < listedTargets*w.target-w.period/2); n++ {
		lasts += listed[len(listed)-1-n].duration
	}
	w.first = s.number + 1 - media.Seq(n)
	w.holdStart(listed[:len(listed)-n])
	// A segment that leaves the playlist must stay available for its own duration plus the playlist's (RFC 8216 section 6.2.2).
	for len(w.segments) > 2*max(n, int(w.length()))+1 {
		w.evict()
	}
}

// fillBefore lists something for each number that is missing before s, unless they are a leap.
func (w *window) fillBefore(s *segment, missing func(before *segment, lasts time.Duration) *segment) {
	for !w.empty() && s.number > w.newest().number+1 && s.number-w.newest().number <= maxListed/2 {
		// They share out the time, since a source may skip numbers and take none.
		newest := w.newest()
		share := (s.start - newest.end()) / time.Duration(s.number-newest.number-1)
		between := missing(newest, min(max(share, time.Millisecond), w.longest()))
		between.number = newest.number + 1
		w.append(between)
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

// playable reports whether any listed segment is no gap.
func (w *window) playable() bool {
	return !w.empty() && slices.ContainsFunc(w.listed(), func(s *segment) bool { return !s.gap() })
}

// isHole reports whether a segment is a gap that takes time. A number that was left out takes none.
func (w *window) isHole(s *segment) bool { return s.gap() && s.duration > w.period/2 }

// clearStart returns how much has been listed since the latest gap, if a new player might start in one, and otherwise 0.
// It starts three target durations from the end, where a segment may be added before it asks.
func (w *window) clearStart() time.Duration {
	var back, sinceGap time.Duration
	for i, found := len(w.segments)-1, false; i >= 0 && back < (runUp+1)*w.target; i-- {
		s := w.segments[i]
		if w.isHole(s) {
			if !found {
				sinceGap, found = back, true
			}
			if back+s.duration > (runUp-1)*w.target {
				return sinceGap
			}
		}
		back += s.duration
	}
	return 0
}

// live reports whether the newest segment is the newest that exists. It is false
// while a relay that was cold is still fetching the recent past.
func (w *window) live(now time.Time) bool {
	return !w.empty() && now.Sub(w.newest().born) < 2*w.period
}
