package hls

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// The parts of the newest segment are listed one by one, each as long after the group was due from the later source as it is into it.
// A player can then stay three parts from the end, and a group that is late by less than two catches up unseen.
// See journal/hls-parts.md.

// delay is the kind of a playlist, in delayParam. An older relay or cache ignores that, and lists whole segments.
type delay string

const (
	delayParam       = "delay"
	low, whole delay = "low", "whole"
)

const (
	// partHoldBack is a little over the least of three parts, since Shaka counts it from the end of the hinted one. More would take hls.js past 4 s.
	partHoldBack = 1850 * time.Millisecond
	// cachedHoldBack adds the time that a cache takes to give up on a silent relay, and to wake the requests that it has collapsed.
	cachedHoldBack = 6 * partTarget

	// partedTargets is how far back parts are listed, in target durations, as the specification asks.
	partedTargets = 3

	// longestBlock ends a blocked reload, answered or not, before the 1.6 s after which hls.js leaves the relay.
	longestBlock = 1200 * time.Millisecond
	// lookAgain is how often a request that waits looks for a gap or a stand-in, which nothing announces.
	lookAgain = 250 * time.Millisecond
	// trimmedBy is taken off each duration in the playlist that a player starts a relay with. hls.js freezes for 2 s if its buffer
	// ends even 1 µs before the segment that it has played. Shaka loses pictures once durations are 1 ms from the dates in all.
	trimmedBy = 20 * time.Microsecond
)

// awaited is what a blocking reload waits for.
type awaited struct {
	blocks bool
	number media.Seq
	part   int // counted from 1, or 0 for all
}

func parseAwaited(query url.Values) (a awaited, err error) {
	if !query.Has("_HLS_msn") && !query.Has("_HLS_part") {
		return a, nil
	}
	number, err := strconv.ParseUint(query.Get("_HLS_msn"), 10, 63)
	if a = (awaited{blocks: true, number: media.Seq(number)}); err == nil && query.Has("_HLS_part") {
		number, err = strconv.ParseUint(query.Get("_HLS_part"), 10, 16)
		a.part = int(number) + 1
	}
	if err != nil {
		return a, refusal{http.StatusBadRequest, "_HLS_msn and _HLS_part must be numbers, and the second needs the first"}
	}
	return a, nil
}

// pacedFrom returns when a segment's first part is due.
func (s *segment) pacedFrom() time.Time {
	if due := s.finished().Add(s.lag); due.Before(s.came) {
		return due.Add(s.standbyLag)
	}
	return s.came.Add(s.standbyLag)
}

// due returns how many parts of the newest segment are listed by now, and when the next will be, unless that was the last.
func (w *window) due(now time.Time) (listed int, next time.Time) {
	s := w.newest()
	parts, begins := s.parts(), s.pacedFrom()
	if s.gap() || len(w.listed()) == 1 { // a playlist needs one whole segment
		return len(parts), next
	}
	for ; listed < len(parts); listed++ {
		if at := begins.Add(parts[listed].from.Round(partStep)); at.After(now) {
			return listed, at
		}
	}
	return listed, next
}

// lists reports whether a window has what a reload waits for. If not, it returns when to look again.
func (w *window) lists(a awaited, now time.Time) (ok bool, again time.Time) {
	if !a.blocks && !w.empty() { // hls.js keeps the trim only if the playlist slides with its next part
		a.number, a.part = w.newest().number, 1
		// After a reload that waited in vain hls.js asks without blocking, and would then ask again only after a second.
		if s := w.newest(); !s.gap() && now.Sub(s.pacedFrom()) > s.duration+partStep {
			a.number++
		}
	}
	if w.empty() || a.number < w.newest().number {
		return true, now
	}
	if listed, next := w.due(now); a.number == w.newest().number && (a.part > 0 && a.part <= listed || a.part == 0 && next.IsZero()) {
		return true, now
	} else if !next.IsZero() {
		return false, next
	}
	return false, now.Add(max(lookAgain, w.newest().finished().Add(w.period).Sub(now)+lookAgain))
}

// listsWhole is lists for a playlist with low delay and no parts. Its player has no more in hand than one of parts,
// so a reload that does not block still waits for a group that is nearly due.
func (w *window) listsWhole(a awaited, now time.Time) (ok bool, again time.Time) {
	s := w.newest()
	if !a.blocks {
		a.number = s.number
		if !s.gap() && s.came.Add(w.period).Sub(now) < min(longestBlock-lookAgain, w.period/2) {
			a.number++
		}
	}
	return a.number <= s.number, now.Add(lookAgain)
}

// endsAt returns when a playlist of parts may say that the programme is over. hls.js asks for no more parts of a segment after that.
func (w *window) endsAt() time.Time {
	const timeToFetch = partStep // beyond the last part's own length, and within a blocked reload of it
	s := w.newest()
	return s.pacedFrom().Add(s.duration + timeToFetch)
}

// block holds a reload until its playlist has what it waits for, and reports whether that came.
func (t *track) block(b bound, l links, a awaited) bool {
	if time.Until(b.by) < longestBlock { // a cache is trying
		b.by = b.by.Add(-promptly / 10)
	}
	b = b.within(longestBlock)
	c := t.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		now := time.Now()
		t.keepPace(now)
		w, _ := t.windowFor(l.variant)
		came, again := w.lists(a, now)
		whole := !w.empty() && !l.inParts(l.headerOf(w.newest()))
		if whole {
			came, again = w.listsWhole(a, now)
		}
		if came = came || c.over() && (w.empty() || whole || !now.Before(w.endsAt())); came || b.passed() {
			return came
		}
		if c.over() && w.endsAt().Before(again) {
			again = w.endsAt()
		}
		c.await(b.until(again))
	}
}

func (l links) appendControl(b []byte) []byte {
	holdBack := partHoldBack
	if l.cached {
		holdBack = cachedHoldBack
	}
	return fmt.Appendf(b, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%.3f\n#EXT-X-PART-INF:PART-TARGET=%.3f\n", holdBack.Seconds(), partTarget.Seconds())
}

// appendParts lists the first few parts of a segment.
func appendParts(b []byte, s *segment, few int, link func(s *segment, ordinal int) string) []byte {
	parts := s.parts()
	for i, p := range parts[:few] {
		b = fmt.Appendf(b, "#EXT-X-PART:DURATION=%.5f,URI=\"%s\"", (s.endOf(parts, i) - p.from).Seconds(), link(s, i+1))
		switch {
		case s.gap():
			b = append(b, ",GAP=YES"...)
		case p.independent:
			b = append(b, ",INDEPENDENT=YES"...)
		}
		b = append(b, '\n')
	}
	return b
}

// appendReports says how far the channel's other playlists have come, for a player that changes to one.
func (t *track) appendReports(b []byte, l links) []byte {
	l.subtitles = ""
	for _, other := range t.channel.tracks {
		if other != t && !other.empty() {
			number := other.newest().number
			if !l.inParts(other.newest().header) {
				b = fmt.Appendf(b, "#EXT-X-RENDITION-REPORT:URI=\"%s\",LAST-MSN=%d\n", l.playlist(other.name), number)
				continue
			}
			listed, _ := other.due(time.Now())
			if listed == 0 {
				number, listed = number-1, len(other.segments[len(other.segments)-2].parts())
			}
			b = fmt.Appendf(b, "#EXT-X-RENDITION-REPORT:URI=\"%s\",LAST-MSN=%d,LAST-PART=%d\n", l.playlist(other.name), number, listed-1)
		}
	}
	return b
}
