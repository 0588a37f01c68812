package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// sequel is a track's playlist in a past edition. It goes on with copies of the present segments, whose timestamps and
// numbers follow its own by the clock. So it needs no discontinuity, which ffmpeg ignores and relays would count differently.
type sequel struct {
	window
	joined   bool      // the rest is set
	from, to media.Seq // a present number, and the one that it has here
	firm     bool      // they are a group's: a stand-in may have times from after a leap, and a number from before
	pieces   media.Seq // that each segment is cut into, to fit the target duration
	shift    time.Duration
	taken    media.Seq // the latest present number
}

func (e *edition) refit() {
	e.fitted = false
	for _, q := range e.sequels {
		q.joined = false
	}
}

// carryOn lists what the track has gained since the last call.
func (e *edition) carryOn(t *track) {
	q := e.sequels[t.name]
	for i, s := range t.segments {
		switch {
		case q == nil || e.ended:
			return
		case q.joined && s.number <= q.taken:
		case s.gap() && !e.fitted, !s.own() && slices.ContainsFunc(t.segments[i:], s.givesWayTo): // a leap takes no time here
		case !t.video && s.header.family != q.newest().header.family: // hls.js can change only the picture's codec
			e.ended = true
		default:
			e.fit(q, s, t.target)
			e.ended = q.take(s) != nil
			for _, c := range t.channel.cues {
				if c.At >= s.shown() && c.At < s.shown()+2*s.duration {
					e.cues.add(c.At+e.shift, c.Section)
				}
			}
		}
	}
}

// givesWayTo reports whether a gap or a stand-in may only fill a leap to the next group.
func (s *segment) givesWayTo(next *segment) bool {
	return next.own() && (s.gap() || next.number > s.number+2)
}

// fit sets the shift and the numbers, at the first segment of an edition and at each leap.
func (e *edition) fit(q *sequel, s *segment, target time.Duration) {
	if shift := s.zero().Sub(e.origin); !e.fitted || (shift-e.shift).Abs() > maxSlip+e.grid/2 {
		e.shift, e.fitted = shift.Round(e.grid), true
	}
	pieces := media.Seq((target + q.target - 1) / q.target)
	if q.joined && q.shift == e.shift && q.pieces == pieces && (q.firm || !s.own()) {
		return
	}
	newest := q.newest()
	ahead := (s.start + e.shift - newest.start).Round(q.period) / q.period
	q.joined, q.from, q.to = true, s.number, media.Seq(max(0, int64(newest.number)+int64(ahead)))
	q.firm, q.shift, q.pieces = s.own(), e.shift, pieces
}

func (q *sequel) take(s *segment) (err error) {
	q.taken = s.number
	if s, err = s.later(q.shift); err != nil {
		return err
	}
	s.number, s.origin = q.to+(s.number-q.from)*q.pieces, q.newest().origin
	s.copied = !s.gap() && (q.shift != 0 || s.number != q.taken || q.pieces > 1) // after a failback it is not
	pieces := []*segment{s}
	if each := s.duration / time.Duration(q.pieces); s.gap() {
		s.number, s.start, s.duration = s.number+q.pieces-1, s.end()-each, each
	} else if q.pieces > 1 {
		pieces, err = s.split(q.target)
	}
	for _, piece := range pieces {
		if newest := q.newest(); piece.number > newest.number && piece.start > newest.start {
			q.fillBefore(piece, func(before *segment, lasts time.Duration) *segment { return before.gapAt(0, before.end(), lasts) })
			q.append(piece)
		}
	}
	return err
}
