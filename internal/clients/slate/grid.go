package slate

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/client"
)

// mostStep is how far a channel's times may move with the slate following on. The sources of a pair differ by less.
const mostStep = 750 * time.Millisecond

// grid is a channel's numbers and times.
type grid struct {
	seq     uint64        // a group,
	at      time.Duration // and its first timestamp
	reorder time.Duration // how much later that picture is shown, and its sound begins
	period  time.Duration

	reached time.Duration // the timestamp
	when    time.Time     // at some moment
	origin  time.Time     // the date of timestamp 0
}

// unixGrid is for a channel that has had no source. A feed that counts from 0 is numbered much the same.
func unixGrid(now time.Time, period time.Duration) grid {
	return grid{period: period, reached: time.Duration(now.UnixNano()), when: now, origin: time.Unix(0, 0)}
}

// following returns the grid that a relay has told of, or g if it knows of none.
func (g grid) following(t client.Timeline, now time.Time) grid {
	if t.Reached <= 0 || t.At < 0 {
		return g
	}
	next := grid{seq: t.Seq, at: t.At, reorder: t.Reorder, period: cmp.Or(t.Period, g.period), reached: t.Reached, when: now, origin: t.Origin}
	if t.Origin.UnixMilli() == 0 { // the source states none, or has Unix time
		if next.origin = now.Add(-t.Reached); next.origin.Sub(g.origin).Abs() < time.Minute {
			next.origin = g.origin
		}
	}
	return next
}

// leadsTo reports whether groups can go on from g to another. An encoder that restarts is put on the next boundary, up to a group ahead,
// and a scene cut moves the boundaries by less than a group.
func (g grid) leadsTo(next grid, now time.Time) bool {
	seq, step := g.seqAt(g.timestamp(now)), next.timestamp(now)-g.timestamp(now)
	return next.period == g.period && step >= -mostStep && step <= g.period+mostStep && (next.start(seq)-g.start(seq)).Abs() <= max(g.period, mostStep)
}

func (g grid) timestamp(now time.Time) time.Duration { return g.reached + now.Sub(g.when) }

func (g grid) start(seq uint64) time.Duration { return g.at + time.Duration(seq-g.seq)*g.period }

// A span is the timestamps that one group covers, as its pictures are decoded.
type span struct {
	seq      uint64
	from, to time.Duration
	reorder  time.Duration // as in grid
}

func (g grid) span(seq uint64) span { return span{seq, g.start(seq), g.start(seq + 1), g.reorder} }

// after returns the span of a group that may follow last. If the boundaries have moved since, it is that much longer or shorter, and leaves no hole.
func (g grid) after(last span, seq uint64) span {
	next := g.span(seq)
	if length := next.to - last.to; last.to > 0 && seq == last.seq+1 && length >= g.period/8 && length <= 2*g.period {
		next.from = last.to
	}
	return next
}

// seqAt returns the group that has a timestamp, but none earlier than the one before the grid's own.
func (g grid) seqAt(timestamp time.Duration) uint64 {
	if timestamp < g.at && g.seq > 0 && g.at >= g.period {
		return g.seq - 1 // its sound may have been unfinished when the last picture began
	}
	return g.seq + uint64(max(timestamp-g.at, 0)/g.period)
}
