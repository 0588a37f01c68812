package ingress

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	strideSteps = 7
	// leastTurn is more than lies between the groups of a burst, which may come in any order.
	leastTurn = 5 * time.Millisecond
	// leastFine is the least step that is taken at once for one of a fine count, such as milliseconds.
	leastFine = 10
)

// stride learns how far a source's numbers rise from one group to the next, as when they are Unix seconds.
// A source that skips groups must not pass for such a one, or a standby that is late by those groups would seem less so.
type stride struct {
	last  *group
	steps []media.Seq // the latest last
	ones  int         // steps of 1 in a row. After two, any longer step in this subscription is a hole.
	usual media.Stride

	step        media.Seq // the latest, whether or not it counted
	alike       int       // steps in a row that were like it
	seq, placed media.Seq // the latest number given to place, and its answer
}

// renew starts a subscription, which most likely numbers as the last did.
func (s *stride) renew() { s.last, s.ones = nil, 0 }

// begin takes a group that has had its first frame.
func (s *stride) begin(g *group, unstamped bool) {
	last := s.last
	if s.ones >= 2 {
		return
	}
	if last != nil && g.Seq <= last.Seq {
		if last.Seq-g.Seq == 1 { // it was only overtaken
			s.steps, s.usual = nil, 0
		}
		return
	}
	if s.last = g; last == nil {
		return
	}
	step := g.Seq - last.Seq
	if max(step, s.step)-min(step, s.step) > step/10 {
		s.alike = 0
	}
	s.step, s.alike = step, s.alike+1
	if step == 1 {
		s.ones++
	} else if s.ones = 0; !s.counts(last, g, unstamped) {
		return
	}
	if s.steps = append(s.steps[max(len(s.steps)-strideSteps+1, 0):], step); s.ones == 2 {
		s.last, s.steps = nil, []media.Seq{1}
	}
	if s.usual = media.Stride(slices.Sorted(slices.Values(s.steps))[(len(s.steps)-1)/2]); s.usual == 1 {
		s.usual = 0
	}
}

// counts reports whether the latest step, from last to g, is more than a hole. The timestamps must leave no room for a group in between,
// but those of sending or arrival leave none when a late source skips ahead. So a small step must also recur. Single frames
// show no room either way, and a source may well send only every n-th.
func (s *stride) counts(last, g *group, unstamped bool) bool {
	turn := g.Begun.Sub(last.Begun)
	fine := s.step >= leastFine && s.step > media.Seq(turn/media.LeastFrame)
	switch {
	case s.step > media.MaxStride.Step():
		return false
	case last.Frames == 1:
		return last.ended() && turn >= leastTurn && fine && s.alike >= 2
	case !last.RunsInto(&g.Group):
		return false
	}
	return fine || s.alike >= strideSteps || !unstamped && s.alike >= 2
}

// place numbers a new group on a count that rises by one, as package guess needs.
func (s *stride) place(seq media.Seq) media.Seq {
	s.seq, s.placed = seq, s.placeOf(seq)
	return s.placed
}

// placeOf returns a recent group's number on that count.
func (s *stride) placeOf(seq media.Seq) media.Seq {
	switch {
	case s.usual == 0:
		return seq
	case seq > s.seq:
		return s.placed + media.Seq(max(s.usual.Groups(s.seq, seq), 1))
	case seq < s.seq:
		return s.placed - min(media.Seq(max(s.usual.Groups(seq, s.seq), 1)), s.placed)
	}
	return s.placed
}
