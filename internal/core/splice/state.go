package splice

import (
	"bytes"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// highestState leaves room to number a state track upwards, within moq-lite's 62 bits.
const highestState = 1 << 61

// stateGroup is the group of a state track that the sink has, and the number
// that it was given. Sources count such groups independently, so a changed one
// is numbered upwards.
type stateGroup struct {
	copy      *feed.Copy
	inForce   basis // of the latest that the sink has whole: this one, or else an earlier
	merged    bool  // copy is the edge's own work
	seq       media.Seq
	delivered bool
}

// version is one source's group of a state track. Its birth is when it reached the ingress.
type version struct {
	*feed.Copy
	source sourceID
}

// basis is the version that a group was made from, and the newest of all that were merged into it.
type basis struct{ base, newest version }

func (c *candidate) version() version { return version{c.latest(), c.source} }

// supersedes reports whether v is a later group than other from the same connection, as when paths differ in delay.
func (v version) supersedes(other version) bool {
	return v.Copy != nil && v.Whole && v.source == other.source && v.Life == other.Life && v.Seq > other.Seq
}

// follows reports whether v came after other, from another source. Their numbers say nothing.
func (v version) follows(other version) bool {
	return v.Copy != nil && v.Whole && v.source != other.source && v.Born.After(other.Born)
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
	s.active, s.stateDoubted = from, from.report.Silent && (s.stateDoubted || s.latestOfState == nil && s.channel.Lost())
	s.describe(from)
	o, g, shown := &s.output, s.mergeCatalogs(now, from), s.latestOfState
	merged, made := g != from.latest(), basis{from.version(), from.version()}
	if merged {
		made.newest = s.merger.newest
	}
	otherAuthor := shown != nil && (shown.copy.Life != g.Life || (merged || shown.merged) && shown.copy != g)
	if shown == nil || otherAuthor || shown.copy.Seq != g.Seq {
		if otherAuthor && shown.delivered && samePayloads(shown.copy, g) {
			if g.Whole {
				shown.inForce = made
			}
			return // another source says the same, as far as it has got
		}
		shown = &stateGroup{seq: max(min(g.Seq, highestState), o.next), inForce: s.inForce(), merged: merged}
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
		if s.stateDoubted {
			s.setCondition(now, port.CutOff, whyStranded) // so a mover, who may have had the lost source's, is given none
		} else {
			s.setCondition(now, port.Flowing, "")
		}
		s.sink.Open(shown.seq, now)
	}
	shown.copy, o.open, o.from = g, g, from
	o.pump(s.sink)
	if g.Whole {
		s.sink.Deliver(&media.Group{Seq: shown.seq, Born: now, Source: from.route.Source, Frames: slices.Clip(g.Frames), Size: g.Size})
		shown.delivered, shown.inForce = true, made
		o.forgetOpen()
	}
}

func (s *Splicer) inForce() basis {
	if s.latestOfState == nil {
		return basis{}
	}
	return s.latestOfState.inForce
}

// absent reports whether a source is paused or out of reach, as far as its state track's reports tell.
func (c *candidate) absent() bool { return !c.live() || c.report.Silent || c.report.Doubt }

// absenceShown is the time in which that is reported.
const absenceShown = wire.SilentAfter + 500*time.Millisecond

// wouldGoBack reports whether a route may have missed the last change of state. Another source's older state waits until that
// source is seen to have been running since, or supplies media.
func (s *Splicer) wouldGoBack(now time.Time, from *candidate) bool {
	last, next := s.inForce().newest, from.version()
	switch {
	case s.inForce().base.supersedes(next):
		return true
	case !last.follows(next):
		return last.supersedes(next)
	case s.channel.lead == from.source && s.channel.flowing.After(last.Born):
		return false
	default:
		return from.absent() || now.Sub(last.Born) < absenceShown
	}
}

// stateServed reports whether the sink has the state. A source may leave its group open for
// good, but a new one that is open may only be waiting for an end that a broken path has lost.
func (s *Splicer) stateServed(now time.Time) bool {
	shown, from := s.latestOfState, s.output.from
	return shown != nil && (shown.delivered || from != nil && !from.cutOff() && now.Sub(shown.copy.Grew) > slowAnswer)
}

func (s *Splicer) stateRank(c *candidate) int {
	supplies := s.channel.suppliers.has(c.source) || len(s.channel.suppliers.of) == 0 && c.source == s.channel.lead
	anyOther := func(than func(version, version) bool) bool {
		return slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other.live() && than(other.version(), c.version()) })
	}
	switch {
	case !c.live() || anyOther(version.supersedes) || !supplies && c.absent() && anyOther(version.follows):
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
