package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/catalog"
)

// stepEvents serves a track whose groups come when there is something to say.
func (s *Splicer) stepEvents(now time.Time) {
	if s.active == nil {
		return
	}
	s.edge.NoteBeats(now)
	s.following.Follow(now, s.channel.pictures(now))
	s.followPath(now)
	s.goToLead(now)
	if s.edge.LearnCadence(s.active.Feed); !s.settled(now) {
		return
	}
	if s.awaitsPastCues(now) {
		return
	}
	s.edge.Compare(now)
	c, open := s.active, s.events.Step(now, latest(s.channel.renumbers, s.end.At()).Add(-s.budget))
	if c.Live() {
		s.describe(c)
	}
	if open != nil && s.condition.now <= contract.CutOff {
		s.output.show(s.sink, c, open, max(open.Seq, s.output.Floor()), s.bornOf(c, open))
	} else {
		s.output.cut(s.sink)
	}
	if s.keepWitness(now); s.events.LacksPath(now) {
		s.failover.helpless = cmp.Or(s.failover.helpless, now)
		s.seekPath(now)
	} else {
		s.failover.helpless, s.failover.search = time.Time{}, search{}
	}
}

// awaitsPastCues holds back the first cues until those before them can have come, since none is given after a later one.
// A viewer states its budget just after it has asked for the track, and the past may be further upstream.
func (s *Splicer) awaitsPastCues(now time.Time) bool {
	return s.track == catalog.CueTrack && !s.output.Started && !s.passed(now, s.created.Add(dating.FirstTransit))
}

// goToLead makes the lead's route the active one, or else the best that runs.
func (s *Splicer) goToLead(now time.Time) {
	f, old := &s.following, s.active
	to := s.owner(cmp.Or(s.besidePictures(now), f.FirstRunning(f.Source), f.FirstRunning(""), old.Feed))
	if to == old {
		return
	}
	cause := causeFailback
	switch {
	case !old.Usable():
		cause = causeOfLoss(old)
	case !f.Runs(old.Feed):
		cause = causeSilent
	case to.Source.Name == old.Source.Name:
		cause = causeReroute
	case to.route.Taken != 0:
		cause = causeTake
	case slices.Index(s.candidates, to) > slices.Index(s.candidates, old):
		cause = causeLate
	}
	s.endSegment(old, cause)
	s.active, old.needed = to, now
	s.replanned(now)
}

// tellOfRest keeps the sink up to date with whether a source would bring an event.
func (s *Splicer) tellOfRest(now time.Time) {
	if sink, ok := s.sink.(contract.Rester); ok && s.events.Rest(now) != s.toldOfRest {
		s.toldOfRest = !s.toldOfRest
		sink.Rests(s.toldOfRest)
	}
}
