package splice

import (
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/splice/lead"
	"github.com/hitless/hitless/internal/format/catalog"
)

// continuous reports whether the track never rests.
func (s *Splicer) continuous() bool {
	return !s.isState && !s.edge.Events() && (s.edge.Steady || s.edge.Kind().Media())
}

// flows reports whether a continuous track's groups keep coming, with time for a failover.
func (s *Splicer) flows(now time.Time) bool {
	return s.output.Count != nil && now.Sub(s.output.At) < s.edge.LikelyPeriod()+workingSlack
}

// leadTrack returns the watched track whose verdicts the others follow, or nil. That is one that flows, and video if possible.
func (ch *Channel) leadTrack(now time.Time) (track *Splicer) {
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
			track, best = s, rank
		}
	}
	return track
}

// pictures describes that track to those that follow it.
func (ch *Channel) pictures(now time.Time) lead.Pictures {
	s := ch.leadTrack(now)
	if s == nil {
		return lead.Pictures{}
	}
	p := lead.Pictures{Watched: true, Feeds: s.edge.Feeds, Active: s.active.feed(), Flows: s.flows(now)}
	if s.output.Count != nil && (p.Flows || s.playing()) {
		p.Source = s.output.Count.Source.Name
	}
	return p
}

// followPath keeps a route along the detour by which the pictures come. Only they can show that the planned one is too slow.
func (s *Splicer) followPath(now time.Time) {
	track := s.channel.leadTrack(now)
	if track == nil || track.active == nil || track.active.Planned() || !track.active.Live() {
		return
	}
	if c := s.find(track.active.route); c != nil {
		c.needed = now
	} else if len(s.candidates) < maxCandidates {
		s.addDetour(now, track.active.route)
	}
}

// besidePictures returns the route to the lead that shares the pictures' path, if it runs.
func (s *Splicer) besidePictures(now time.Time) *dating.Feed {
	if track := s.channel.leadTrack(now); track != nil && track.active != nil && track.active.Source.Name == s.following.Source {
		if c := s.find(track.active.route); c != nil && s.following.Runs(c.Feed) {
			return c.Feed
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
