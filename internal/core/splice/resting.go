package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/media"
)

// allowRest keeps a track that has nothing to say from being unavailable, and takes
// that back if it turns out that its news was only slow to come.
func (s *Splicer) allowRest(now time.Time) {
	k := &s.condition
	k.declared = k.declared || slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Report.Basis == media.Declared })
	if k.declared || s.edge.Declared {
		// Word of that may follow a sibling's first group. The wait then counts from when it began, if P4 can still be kept.
		began := slices.MaxFunc([]time.Time{s.created, s.output.At}, time.Time.Compare)
		if from := began.Add(workingSlack); k.since.Equal(k.rested) && from.Before(k.since) && now.Sub(began) < signalBy {
			k.since = from
		}
		return // a period says that the track never rests
	}
	if s.events.Rest(now) || !s.edge.Events() && slices.ContainsFunc(s.candidates, s.statedToRest) {
		k.since = now
		return
	}
	if s.channel.state.Flowing.After(k.since) && s.restingBesideSibling(now) && !s.lostInFlow() && !s.videoStalled() {
		k.since, k.rested = s.channel.state.Flowing, s.channel.state.Flowing
	}
	for _, c := range s.candidates {
		if born := c.Report.Born; k.since.Equal(k.rested) && c.Live() && c.Aligned() && c.Report.Head > s.output.Next &&
			born.Before(k.since) && born.After(s.output.At) {
			k.since = born
			if born.Before(s.created) {
				k.since = s.created
			}
		}
	}
}

// statedToRest reports whether c's source is running, may rest on this track, and has sent nothing that viewers have missed.
func (s *Splicer) statedToRest(c *candidate) bool {
	r := &c.Report
	return r.Rests && c.Usable() && !r.Doubt && (r.Head < s.output.Next || r.Born.Before(s.created))
}

// restingBesideSibling reports whether the sources just have nothing to say on
// this track: they offer nothing new, and another of their tracks flows.
func (s *Splicer) restingBesideSibling(now time.Time) bool {
	resting := false
	for _, c := range s.candidates {
		if c.Live() && (c.Report.Head > s.output.Next || !c.Aligned() || c.Progressing(now)) {
			return false
		}
		resting = resting || c.Usable() && !c.Report.Doubt && c.Source == s.channel.state.Lead
	}
	return resting
}

// videoStalled reports whether the silent track is video that has kept time. Captions and sound may rest, but that doesn't.
func (s *Splicer) videoStalled() bool { return s.edge.Steady && s.edge.Kind() == dating.Video }

// lostInFlow reports whether a regular track went quiet because the source that was supplying it
// is gone. The silence of the others is then a stall, unless that source was seen to rest too.
func (s *Splicer) lostInFlow() bool {
	o := &s.output
	if o.Count == nil || !s.edge.Steady {
		return false
	}
	o.rests = o.rests || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.Source.Name == o.Count.Source.Name && c.Live() && !c.Report.Doubt
	})
	return !o.rests && o.Count.Source.Name != s.channel.state.Lead.Name
}
