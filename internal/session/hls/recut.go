package hls

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A publisher numbers a group by its timestamp over its period. A player's URL states the period that it joined with, so after a
// change any relay can cut and join the present groups into that player's segments, whether or not it saw the change.

const (
	// maxRecut bounds the editions that a channel keeps for URLs alone. One that gives up its place is made again, the same, when it is asked for.
	maxRecut = 8
	// mostPieces bounds the segments that a URL has one group cut into.
	mostPieces = 64
)

// count is how a group was numbered.
type count struct {
	period time.Duration // 0 unless its publisher states one, and goes by it
	number media.Seq
	start  time.Duration
}

func countOf(s *segment) count {
	c := count{number: s.number, start: s.start}
	if s.period > 0 && s.period == s.run.Period.Truncate(time.Microsecond) && c.near(s.period) {
		c.period = s.period
	}
	return c
}

// near reports whether some period would give about this number. Groups at 29.97 fps fall behind by one in a thousand.
func (c count) near(period time.Duration) bool {
	apart := int64(c.number) - int64(c.start/period)
	return max(apart, -apart) <= maxListed/2
}

// departs reports whether the numbers are known not to be those of some period. A pair may state 2 s and 2.002 s for one count.
func (c count) departs(period time.Duration) bool {
	return period > 0 && c.period > 0 && (otherPeriod(c.period, period) || !c.near(period))
}

// otherPeriod reports whether two periods are both known, and differ.
func otherPeriod(a, b time.Duration) bool { return min(a, b) > 0 && (a-b).Abs() > b/100 }

// inUnixTime reports whether the timestamps are so large that they count from 1970, as a slate's do before any source has come.
func (c count) inUnixTime() bool { return c.start > unixTimes }

const unixTimes = 20 * 365 * 24 * time.Hour

// count returns one of the groups that the player of a URL has passed, if that states a period.
func (v variant) count() count {
	if v.period == 0 || v.floor > media.Seq(math.MaxInt64/v.period) {
		return count{period: v.period}
	}
	return count{v.period, v.floor, time.Duration(v.floor) * v.period}
}

// hasLeftUnixTime reports whether a URL is in Unix time, and the channel's publisher is not. Its dates then say where its groups belong.
func (c *channel) hasLeftUnixTime(v variant) bool {
	return v.count().inUnixTime() && c.period > 0 && !c.inUnixTime()
}

// recutFor returns the edition for players of another period or clock than the present one. It lists only
// media that the tracks hold anyway, and is refused if that is too little for a playlist.
func (c *channel) recutFor(v variant) *edition {
	serves := func(e *edition) bool {
		return e.period == v.period && (c.inUnixTime() || e.inUnixTime() == v.count().inUnixTime())
	}
	for _, e := range slices.Concat(c.past, c.recut) {
		if serves(e) && !e.ended {
			return e
		}
	}
	if i := slices.IndexFunc(c.recut, serves); i >= 0 {
		return c.recut[i]
	}
	if (runUp+1)*v.period > heldOf(c.period) || v.period*mostPieces < c.period {
		return &edition{ended: true}
	}
	if len(c.recut) == maxRecut {
		idlest := slices.MinFunc(c.recut, func(a, b *edition) int { return a.asked.Compare(b.asked) })
		c.recut = slices.DeleteFunc(c.recut, func(e *edition) bool { return e == idlest })
	}
	e := &edition{identity: identity{count: count{period: v.period}}, sequels: map[string]*sequel{}, asked: time.Now(), forURLs: true}
	if c.hasLeftUnixTime(v) {
		v.floor = media.Seq(unixTimes/v.period) + 1 // any in Unix time would do, and no player's may count for the others
		e.count, e.dated, e.grid = v.count(), time.Unix(0, 0), targetFor(v.period)
	}
	c.recut = append(c.recut, e)
	return e
}

// heldOf returns how much a track holds of groups of some period.
func heldOf(period time.Duration) time.Duration {
	w := window{target: targetFor(period), period: period}
	return time.Duration(2*w.length()+1) * period
}

// keepWithin drops what the track itself no longer holds, or would not if it had been running for long enough.
func (q *sequel) keepWithin(t *track) {
	from := t.segments[0].born
	if len(t.segments) >= t.entries {
		from = t.newest().finished().Add(-heldOf(t.period))
	}
	for len(q.segments) > 1 && from.Sub(q.segments[0].born) > t.period/2 {
		q.evict()
	}
}

// begin starts the sequel of a track that the edition has no segment of.
func (e *edition) begin(t *track) {
	q := &sequel{window: window{target: targetFor(e.period), period: e.period}}
	if e.sequels[t.name] = q; e.grid == 0 {
		e.origin, e.dated, e.grid, e.fitted = t.newest().zero(), t.newest().origin, q.target, true
	}
}

// cutter turns segments of one period into those of another. It goes by the times that their numbers
// stand for, so where one period is a multiple of the other, no segment that could begin with a keyframe lacks one.
type cutter struct {
	from, to time.Duration
	open     *segment // whose end is yet to come
}

func (c *cutter) nominal(number media.Seq, shift time.Duration) time.Duration {
	return max(0, time.Duration(number)*c.from+shift)
}

// take returns the segments that s completes.
func (c *cutter) take(s *segment, shift time.Duration) (done []*segment, err error) {
	begins := c.nominal(s.number, shift)
	into, next := begins%c.to, media.Seq((begins+c.from)/c.to)
	s.number = media.Seq(begins / c.to)
	pieces := []*segment{s}
	switch {
	case s.gap() && next == s.number:
		pieces = nil
	case s.gap():
		pieces[0] = s.gapAt(next-1, s.start+time.Duration(next-1)*c.to-begins, c.to)
	case into+c.from > c.to:
		pieces, err = s.splitFrom(s.start-into, c.to, int64((into+c.from-1)/c.to))
	}
	for _, piece := range pieces {
		switch open := c.open; {
		case open == nil:
		case open.number != piece.number:
			done = append(done, open)
		case piece.gap():
			continue
		case open.header.id == piece.header.id:
			err = cmp.Or(err, piece.borrowBefore(open))
		}
		c.open = piece
	}
	if c.open != nil && c.open.number < next {
		done, c.open = append(done, c.open), nil
	}
	return done, err
}
