package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// sequel is a track's playlist in a past edition. It goes on with the present segments' media, whose timestamps and
// numbers follow its own by the clock. So it needs no discontinuity, which ffmpeg ignores and relays would count differently.
type sequel struct {
	window
	joined   bool      // the rest is set
	from, to media.Seq // a present number, and the one that it has here
	firm     bool      // they are a group's: a stand-in may have times from after a leap, and a number from before
	pieces   media.Seq // that each segment is cut into, to fit the target duration
	shift    time.Duration
	cutter   cutter    // in place of pieces, where both periods are stated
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
	if q != nil && e.forURLs && !t.empty() {
		defer q.keepWithin(t)
	}
	for i, s := range t.segments {
		switch {
		case q == nil || e.ended:
			return
		case q.joined && s.number <= q.taken:
		case s.gap() && !e.fitted, !s.own() && slices.ContainsFunc(t.segments[i:], s.givesWayTo): // a leap takes no time here
		default:
			if s = q.playableAs(s, t); s == nil {
				e.ended = true
				return
			}
			e.fit(q, s, t)
			e.ended = q.take(s, e.dated) != nil
			for _, c := range t.channel.cues {
				if e.shift == 0 || c.At >= s.shown() && c.At < s.shown()+2*s.duration {
					e.cues.add(c.At+e.shift, c.Section)
				}
			}
		}
	}
}

// playableAs returns s, unless it is a standby's sound in another codec: hls.js can change only the picture's. That becomes silence, or a
// gap if the codec has none or it would be all of the programme. It returns nil if the change is the source's own, or from a slate's, which no failback will undo.
func (q *sequel) playableAs(s *segment, t *track) *segment {
	if t.video || q.empty() || s.header.family == q.newest().header.family {
		return s
	}
	h := q.newest().header
	if s.own() && (s.source == q.source || q.source == media.Slate) {
		return nil
	}
	if quiet := s.silenceIn(h); quiet != nil && !s.gap() && len(t.channel.catalog.Video.Renditions) > 0 {
		quiet.copied, quiet.source = true, q.source
		return quiet
	}
	gap := s.gapAt(s.number, s.start, s.duration)
	gap.header = h
	return gap
}

// givesWayTo reports whether a gap or a stand-in may only fill a leap to the next group.
func (s *segment) givesWayTo(next *segment) bool {
	inPlace := (next.start - s.start - time.Duration(next.number-s.number)*next.period).Abs() < next.period
	return next.own() && (s.gap() || next.number > s.number+2 && !inPlace)
}

// fit sets the shift and the numbers, at the first segment of an edition and at each leap.
func (e *edition) fit(q *sequel, s *segment, t *track) {
	present := t.channel.count
	if t.last != nil {
		present = countOf(t.last)
	}
	// A relay that missed the change shifts nothing, so this one doesn't where the times have gone on.
	recut := present.departs(e.period)
	goesOn := recut && (q.empty() || s.start+e.shift > q.newest().start)
	if shift := e.shiftTo(s); !e.fitted && !goesOn || (shift-e.shift).Abs() > maxSlip+e.grid/2 {
		e.shift = shift.Round(e.grid)
	}
	e.fitted = true
	pieces := media.Seq((t.target + q.target - 1) / q.target)
	if q.joined && q.shift == e.shift && q.pieces == pieces && (q.firm || !s.own()) {
		return
	}
	q.joined, q.firm, q.shift, q.pieces, q.cutter = true, s.own(), e.shift, pieces, cutter{}
	q.from, q.to = s.number, s.number
	if recut {
		q.cutter, q.firm = cutter{from: present.period, to: e.period}, true
		begins := q.cutter.nominal(s.number, q.shift)
		if q.from = media.Seq(begins / e.period); q.empty() && begins%e.period > 0 {
			q.from++ // another relay may have the start of that one
		}
		q.to = q.from
	}
	known := e.count
	switch {
	case !q.empty():
		known = countOf(q.newest())
	case recut:
		return
	}
	byClock := max(0, int64(known.number)+int64((s.start+e.shift-known.start).Round(q.period)/q.period))
	stated := recut || e.shift == 0 && e.period > 0 && present.period > 0
	if ahead := int64(q.to) - byClock; !stated || ahead < -nameSlack || ahead > maxListed/2 {
		q.to = media.Seq(byClock)
	}
}

// shiftTo returns how far the edition's timestamps are ahead of those of s. In Unix time it goes
// by the publisher's date, on which a relay that missed the change can agree, unless it has seen that to be wrong.
func (e *edition) shiftTo(s *segment) time.Duration {
	stated, measured := s.origin.Sub(e.dated), s.zero().Sub(e.origin)
	if e.origin.IsZero() || e.inUnixTime() && (stated-measured).Abs() < maxSlip/2 {
		return stated
	}
	return measured
}

func (q *sequel) take(s *segment, dated time.Time) (err error) {
	q.taken = s.number
	if s, err = s.later(q.shift); err != nil {
		return err
	}
	if s.origin = s.origin.Add(-q.shift); q.shift != 0 && !q.empty() {
		s.origin = q.newest().origin
	} else if q.shift != 0 {
		s.origin = dated
	}
	pieces, err := q.piecesOf(s)
	for _, piece := range pieces {
		if q.empty() && !piece.gap() || !q.empty() && piece.number > q.newest().number && piece.start > q.newest().start {
			q.fillBefore(piece, func(before *segment, lasts time.Duration) *segment { return before.gapAt(0, before.end(), lasts) })
			q.append(piece)
		}
	}
	return err
}

// piecesOf returns what a copy of a present segment adds here.
func (q *sequel) piecesOf(s *segment) (pieces []*segment, err error) {
	if q.cutter.to > 0 {
		s.copied = !s.gap()
		pieces, err = q.cutter.take(s, q.shift)
		pieces = slices.DeleteFunc(pieces, func(piece *segment) bool { return piece.number < q.from })
		for _, piece := range pieces {
			piece.number, piece.duration = q.to+piece.number-q.from, min(piece.duration, q.longest())
		}
		return pieces, err
	}
	s.number = q.to + (s.number-q.from)*q.pieces
	s.copied = !s.gap() && (s.copied || q.shift != 0 || s.number != q.taken || q.pieces > 1) // after a failback it is not
	if each := s.duration / time.Duration(q.pieces); s.gap() {
		s.number, s.start, s.duration = s.number+q.pieces-1, s.end()-each, each
	} else if q.pieces > 1 {
		return s.split(q.target)
	}
	return []*segment{s}, nil
}
