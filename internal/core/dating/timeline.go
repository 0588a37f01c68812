package dating

import (
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Two receivers of one feed can give a picture different numbers until word has passed between them.
// Their groups state the feed's own times, so the edge goes by those.

// stretch returns the part of its feed that a copy holds, which is zero if it doesn't say.
func (c *Feed) stretch(g *feed.Copy) fmp4.Stretch {
	if len(g.Frames) == 0 || c.Report.Timescale == 0 {
		return fmp4.Stretch{}
	}
	stamp, payload, _ := g.Frames[0].Split()
	return fmp4.StretchOf(payload, media.TimeOf(stamp, c.Report.Timescale), c.PlayTime(g), g.Born)
}

// changesPublisher reports whether g comes from another connection than the last group, which stated its times.
func (e *Edge) changesPublisher(g *feed.Copy) bool {
	return e.position.shown.Run != 0 && g.Life != e.supplier
}

// Repeats reports whether a copy may have pictures that viewers have had under another number.
func (e *Edge) Repeats(c *Feed, g *feed.Copy) bool {
	return e.changesPublisher(g) && c.stretch(g).Repeats(e.position.shown)
}

// FollowsOn reports whether nothing could come between the last group and a copy, though numbers may be.
func (e *Edge) FollowsOn(c *Feed, g *feed.Copy) bool {
	return e.changesPublisher(g) && c.stretch(g).FollowsOn(e.position.shown)
}

// numberedAhead returns how much higher than another k numbers the same picture, as a time. It is 0 unless both state that.
// Feeds that share no pictures are each as live as the other, up to a group: an encoder that restarts has other boundaries.
func (k *Clock) numberedAhead(other *Clock) time.Duration {
	return k.numberedAheadAt(other, max(k.Seq, other.Seq))
}

// LackedSince returns how much less time than their numbers say lies between a group and k's latest, as far as k knows.
func (k *Clock) LackedSince(seq media.Seq) time.Duration {
	if seq < k.Seq {
		return max(-k.overran, 0)
	}
	return 0
}

// numberedAheadAt is numberedAhead for a group that either may have left behind.
func (k *Clock) numberedAheadAt(other *Clock, seq media.Seq) time.Duration {
	if other == nil || other == k || !k.feed.Stated || !other.feed.Stated || k.Period == 0 {
		return 0
	}
	ahead := k.Stride.Span(other.Seq, k.Seq, k.Period) - (k.feed.At - other.feed.At) - k.LackedSince(seq) + other.LackedSince(seq)
	if !k.sameFeed(other) {
		if ahead = other.Born.Sub(k.Born) + k.Stride.Span(other.Seq, k.Seq, k.Period); ahead.Abs() > k.mostApart(other) {
			return 0
		}
	}
	// Keyframes wander a little, and two encoders' differ by their frames' order.
	if ahead.Abs() > k.Period/4 {
		return ahead
	}
	if k.Seq+1 == other.Seq && seq >= other.Seq && !k.OtherShift(other) {
		return max(min(other.overran, ahead), 0) // k's own group runs on too
	}
	return 0
}

// leftUndeclared reports whether a group is beyond the last of a source that had the same feed, and whose groups had belied their period.
// Only the feed's times then say when it would have begun there.
func (k *Clock) leftUndeclared(other *Clock, seq media.Seq) bool {
	return other != nil && other != k && !k.Declared && seq > k.Seq && k.feed.Stated && other.feed.Stated && k.feed.Shift == other.feed.Shift && !k.OwnClock(other)
}

// OtherShift reports whether two sources state unlike shifts or clocks for their latest groups. Their numbers then agree only by the clock.
// It also holds for one feed, while only one source has reached a step. Either may be nil.
func (k *Clock) OtherShift(other *Clock) bool {
	return k != nil && other != nil && k.feed.Stated && other.feed.Stated && ((k.feed.Shift-other.feed.Shift).Abs() > LagStep || k.OwnClock(other))
}

func (k *Clock) feedTime() fmp4.FeedTime {
	return fmp4.FeedTime{At: k.feed.At, Shift: k.feed.Shift, Born: k.Born}
}
