package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// A track that starts here gets the past of one source. If that has just come back, players from another relay still need the
// groups that its partner had meanwhile. See journal/bugs/starting-relay-lacks-the-other-sources-past.md.

// pastWait bounds how long those may keep a tap from the groups that are here. Tuned players wait for 1.5 s.
const pastWait = 600 * time.Millisecond

// before returns another source's groups that lead up to a tap's first, if that leaves some of its budget unfilled.
func (e hubEdge) before(first *media.Group, channel, track string, budget time.Duration, quit <-chan struct{}) []*media.Group {
	s := readAlone(first)
	if s == nil || first.Source == media.Slate || first.FollowsTake || time.Since(first.Born)+2*s.run.Period > budget {
		return nil
	}
	sources := e.Sources(channel)
	other := slices.IndexFunc(sources, func(source string) bool { return source != first.Source })
	if other < 0 {
		return nil
	}
	tap, err := e.Tracks.Tap(media.Preview(channel, sources[other]), track, budget)
	if err != nil {
		return nil
	}
	defer tap.Close()
	giveUp := time.NewTimer(pastWait)
	defer giveUp.Stop()
	for {
		now := tap.Snapshot()
		if n := len(now.Groups); n > 0 && now.Groups[n-1].Seq+1 >= first.Seq {
			return leadingTo(s, now.Groups)
		}
		select {
		case <-now.Changed:
		case <-giveUp.C:
			return nil
		case <-quit:
			return nil
		}
	}
}

// readAlone returns nil for a group that does not state its own format and period, as those of hitless publish do.
func readAlone(g *media.Group) *segment {
	if len(g.Frames) == 0 {
		return nil
	}
	_, payload, _ := g.Frames[0].Split()
	h, err := describe(fmp4.InitOf(payload))
	if err != nil {
		return nil
	}
	s, err := newSegment(g, h)
	if err != nil || s.strided || s.run.Period == 0 {
		return nil
	}
	return s
}

// leadingTo returns those of some groups that a playlist can have just before next: each in its format, language, count and time,
// and with no picture twice.
func leadingTo(next *segment, groups []*media.Group) (earlier []*media.Group) {
	for _, g := range slices.Backward(groups) {
		if g.Seq >= next.number {
			continue
		}
		s := readAlone(g)
		if s == nil || s.number+1 != next.number || s.header.id != next.header.id || s.header.Label() != next.header.Label() ||
			s.run.Period != next.run.Period || (next.start-s.end()).Abs() > s.run.Period/4 || s.zero().Sub(next.zero()).Abs() > s.run.Period/2+time.Second ||
			next.stretch().Repeats(s.stretch()) {
			break
		}
		earlier, next = slices.Insert(earlier, 0, g), s
	}
	return earlier
}

// stretch returns the part of its feed that a group holds.
func (s *segment) stretch() fmp4.Stretch {
	reach := s.duration
	if samples, _ := s.samples(); len(samples) > 0 {
		reach -= samples[len(samples)-1].Length()
	}
	return fmp4.StretchOf(s.content.frames[0], s.shown(), reach, s.born)
}
