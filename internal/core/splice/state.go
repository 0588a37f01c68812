package splice

import (
	"bytes"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

// highestState leaves room to number a state track upwards, within moq-lite's 62 bits.
const highestState = 1 << 61

// stateGroup is the group of a state track that the sink has, and the number
// that it was given. Sources count such groups independently, so a changed one
// is numbered upwards.
type stateGroup struct {
	copy      *feed.Copy
	source    sourceID
	merged    bool // copy is the edge's own work
	seq       media.Seq
	delivered bool
}

// stepState serves the latest group of the best source that supplies any of the
// channel's media. State is small, so every route carries it.
func (s *Splicer) stepState(now time.Time) {
	var from *candidate
	for _, c := range s.candidates {
		if c.latest() != nil && (from == nil || s.stateRank(c) > s.stateRank(from)) {
			from = c
		}
	}
	if from != nil && from.latest().Whole {
		s.failover.search = search{}
	} else if now.Sub(s.created) > answerWithin {
		s.tryDetours(now)
	}
	if from == nil || !s.settled(now) || s.wouldGoBack(now, from) {
		return
	}
	s.active = from
	s.describe(from)
	o, g, shown := &s.output, s.mergeCatalogs(now, from), s.latestOfState
	merged := g != from.latest()
	otherAuthor := shown != nil && (shown.copy.Life != g.Life || (merged || shown.merged) && shown.copy != g)
	if shown == nil || otherAuthor || shown.copy.Seq != g.Seq {
		if otherAuthor && shown.delivered && samePayloads(shown.copy, g) {
			shown.source = from.source
			return // another source says the same, as far as it has got
		}
		shown = &stateGroup{seq: max(min(g.Seq, highestState), o.next), source: from.source, merged: merged}
		s.latestOfState, o.next = shown, shown.seq+1
		o.cut(s.sink)
	}
	if shown.delivered {
		return
	}
	if o.open == nil {
		if s.condition.now == port.Unavailable {
			s.condition.since = now // or it would be so again before the group's end came
		}
		s.setCondition(now, port.Flowing, "")
		s.sink.Open(shown.seq, now)
	}
	shown.copy, o.open, o.from = g, g, from
	o.pump(s.sink)
	if g.Whole {
		s.sink.Deliver(&media.Group{Seq: shown.seq, Born: now, Source: from.route.Source, Frames: slices.Clip(g.Frames), Size: g.Size})
		shown.delivered = true
		o.forgetOpen()
	}
}

// wouldGoBack reports whether a source may have missed the last change of state, as one that is paused or out of reach does.
// Its state then waits until it supplies media, or until the media is unavailable and it is simply the best that is left.
func (s *Splicer) wouldGoBack(now time.Time, from *candidate) bool {
	shown := s.latestOfState
	return shown != nil && shown.delivered && shown.source != from.source && from.latest().Grew.Before(shown.copy.Grew.Add(-time.Second)) &&
		s.channel.lead != from.source && now.Sub(s.channel.flowing) < unavailableAfter+lastChance
}

// stateServed reports whether the sink has the state. A source may leave its group open for
// good, but a new one that is open may only be waiting for an end that a broken path has lost.
func (s *Splicer) stateServed(now time.Time) bool {
	shown, from := s.latestOfState, s.output.from
	return shown != nil && (shown.delivered || from != nil && !from.cutOff() && now.Sub(shown.copy.Grew) > slowAnswer)
}

func (s *Splicer) stateRank(c *candidate) int {
	supplies := s.channel.suppliers.has(c.source) || len(s.channel.suppliers.of) == 0 && c.source == s.channel.lead
	switch {
	case !c.live():
		return 0
	case supplies && c.latest().Whole:
		return 4
	case supplies:
		return 3
	case c == s.active:
		return 2
	default:
		return 1
	}
}

// latest returns a state track's group, unless an earlier life left it.
func (c *candidate) latest() *feed.Copy { return c.hold.Latest() }

// samePayloads reports whether g, so far, says what the whole group did.
func samePayloads(whole, g *feed.Copy) bool {
	if len(g.Frames) > len(whole.Frames) || g.Whole && len(g.Frames) < len(whole.Frames) {
		return false
	}
	return slices.EqualFunc(whole.Frames[:len(g.Frames)], g.Frames, func(a, b media.Frame) bool {
		_, x, _ := a.Split()
		_, y, _ := b.Split()
		return bytes.Equal(x, y)
	})
}
