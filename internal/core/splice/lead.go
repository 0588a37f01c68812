package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/wire"
)

// Events and state rest, so they can't judge a source. They follow the channel's lead, which is the source of its
// pictures or sound at this edge. If nobody here watches those, it is the best source whose ingress says that it runs.

// following is what a track of events or state has made of the channel.
type following struct {
	lead  string    // the source's name, as of this step
	beat  wire.Beat // of the latest lead that had one,
	heard time.Time // and when that last ran
}

// continuous reports whether the track never rests.
func (s *Splicer) continuous() bool {
	return !s.isState && !s.edge.Events() && (s.edge.Steady || s.edge.Kind().Media())
}

// flows reports whether a continuous track's groups keep coming, with time for a failover.
func (s *Splicer) flows(now time.Time) bool {
	return s.output.Count != nil && now.Sub(s.output.At) < s.edge.LikelyPeriod()+workingSlack
}

// leadTrack returns the watched track whose verdicts the others follow, or nil. That is one that flows, and video if possible.
func (ch *Channel) leadTrack(now time.Time) (lead *Splicer) {
	best := 0
	for _, s := range ch.tracks {
		if !s.continuous() || !s.Exists() {
			continue
		}
		rank := 1
		if s.edge.Kind() == dating.Video {
			rank++
		}
		if s.flows(now) {
			rank += 2
		}
		if rank > best {
			lead, best = s, rank
		}
	}
	return lead
}

// follow finds the lead, and the sources that are not in step with it.
func (s *Splicer) follow(now time.Time) {
	f, track := &s.following, s.channel.leadTrack(now)
	if now.Sub(f.heard) > unavailableAfter {
		f.beat = wire.Beat{} // viewers of its pictures would have been renumbered by now
	}
	s.judge(track)
	if track != nil && (track.flows(now) || track.playing() && track.output.Count != nil && s.firstRunning(track.output.Count.Source.Name) != nil) {
		f.lead = track.output.Count.Source.Name
	} else if c := s.firstRunning(""); c != nil {
		f.lead = c.Source.Name
	}
	if c := s.firstRunning(f.lead); c != nil {
		f.beat, f.heard = cmp.Or(c.Report.Beat, f.beat), now
		s.judge(track)
	}
}

// followPath keeps a route along the detour by which the pictures come. Only they can show that the planned one is too slow.
func (s *Splicer) followPath(now time.Time) {
	track := s.channel.leadTrack(now)
	if track == nil || track.active == nil || track.active.role == planned || !track.active.Live() {
		return
	}
	if c := s.find(track.active.route); c != nil {
		c.needed = now
	} else if len(s.candidates) < maxCandidates {
		s.addDetour(now, track.active.route)
	}
}

// besidePictures returns the route to the lead that shares the pictures' path, if it runs.
func (s *Splicer) besidePictures(now time.Time) *candidate {
	if track := s.channel.leadTrack(now); track != nil && track.active != nil && track.active.Source.Name == s.following.lead {
		if c := s.find(track.active.route); c != nil && s.runs(c) {
			return c
		}
	}
	return nil
}

// seekPath tries detours, unless the pictures are doing so: followPath takes the one that they find.
func (s *Splicer) seekPath(now time.Time) {
	if track := s.channel.leadTrack(now); s.track == catalog.Track || track == nil || !track.failover.search.on {
		s.tryDetours(now)
	}
}

// judge marks the routes whose sources are misaligned. The verdict of a track that is watched goes before their beats.
func (s *Splicer) judge(track *Splicer) {
	var judged []*candidate
	if track != nil {
		judged = track.candidates
	}
	for _, c := range s.candidates {
		if i := slices.IndexFunc(judged, func(its *candidate) bool { return its.Source == c.Source && its.Live() && its.Clock != nil }); i >= 0 {
			c.Astray = !judged[i].Aligned()
		} else if c.Live() || c.Waiting() {
			lead, _ := c.Report.Beat.Leads(s.following.beat)
			c.Astray = lead.Abs() > dating.FarFromHistory
		}
	}
}

// firstRunning returns the best route to the named source, or to any, that is running. It may be nil.
func (s *Splicer) firstRunning(source string) *candidate {
	for _, c := range s.candidates {
		if (source == "" || c.Source.Name == source) && s.runs(c) {
			return c
		}
	}
	return nil
}

// runs reports whether c would bring an event or a change of state now. A source with no media can show only that it is connected.
func (s *Splicer) runs(c *candidate) bool {
	if r := &c.Report; !c.Usable() || r.Doubt || s.isState {
		return c.Live() && c.Aligned() && !r.Doubt && !r.Silent
	}
	return c.Report.Rests || c.Live() && !slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other.Report.Rests && other.Usable() })
}
