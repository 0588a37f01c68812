package core

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/slate"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// A channel's slates are the sources of another, at media.SlatePath. Each watched track has a slate.Filler before its
// sink, and while that wants it, a second watch of the same track there.

// slateOnOffer reports whether viewers may be given the channel's slate.
func (ch *channel) slateOnOffer() bool {
	return ch.slateInReach() && ch.FinishedAt().IsZero()
}

// slateInReach reports whether a slate has a route. A bridge's is its channel's.
func (ch *channel) slateInReach() bool {
	slates := ch.slate
	if ch.shared.Bridge {
		slates = ch.shard.channels[ch.slatePath()]
	}
	return slates != nil && slates.listing.Routed
}

func (ch *channel) slatePath() string { return media.SlatePath(media.ChannelOf(ch.path)) }

// slateOnOffer is the channel's, for a track that a slate may have. A bridge has it only in place of the programme.
func (w *Watch) slateOnOffer() bool {
	return w.channel.slateOnOffer() && (!w.channel.shared.Bridge || w.channel.air.Taken()) && !w.splicer.HasEvents() &&
		(w.track == catalog.Track || w.kind() == slate.Programme)
}

func (w *Watch) kind() slate.Kind {
	switch {
	case w.shard.IsState(w.track):
		return slate.State
	case w.track == catalog.CueTrack:
		return slate.Cues
	}
	return slate.Programme
}

// linkSlate ties the channel of some slates to the one that they stand in for.
func (s *Shard) linkSlate(now time.Time, slates *channel) {
	path, _ := media.CutSlate(slates.path)
	ch := s.channel(path)
	ch.slate = slates
	for _, w := range ch.watches {
		s.wake(w.splicer)
	}
	s.announce(now, ch)
	s.reviewLater(ch)
}

// unlinkSlate undoes linkSlate, for a channel that is being forgotten. The other is under review, or has sources.
func (s *Shard) unlinkSlate(slates *channel) {
	if path, isSlate := media.CutSlate(slates.path); isSlate && s.channels[path] != nil {
		s.channels[path].slate = nil
	}
}

// filled returns the watch whose filler takes w's groups, which has no filler if it is a preview's or has no viewers.
func (w *Watch) filled() *Watch {
	if w.fills != nil {
		return w.fills
	}
	return w
}

// condition returns what the track's viewers have been told.
func (w *Watch) condition() contract.Condition {
	if w.filler != nil {
		return w.filler.Condition()
	}
	return w.splicer.Condition()
}

// renumbered returns when the track, or another of its channel's, last started a new count.
func (w *Watch) renumbered() time.Time {
	at := w.channel.shared.Renumbered()
	if w.filler != nil && w.filler.Renumbered().After(at) {
		return w.filler.Renumbered()
	}
	return at
}

func (w *Watch) showsSlate() bool { return w.filler != nil && w.filler.OnAir() }

// fill follows a step of either of a track's splicers.
func (s *Shard) fill(now time.Time, w *Watch) {
	ch := w.channel
	if w.filler == nil || ch.slate == nil && w.filler.Idle() {
		return
	}
	facts := slate.Facts{
		Offered: w.slateOnOffer(), Finished: !ch.FinishedAt().IsZero(), Budget: w.splicer.Budget(),
		Lacks:      ch.slateInReach() && (w.splicer.HasEvents() || w.slates != nil && w.slates.splicer.IsRefused()),
		Sourceless: !ch.listing.Routed && !ch.CatchingUp() && s.settled.Load(),
		Live:       w.splicer.HasLiveRoute(), InFullView: ch.InFullView(), Stranded: w.splicer.IsStranded(now), Starting: w.splicer.HasNewSource(now),
	}
	facts.Frames, facts.InTime = w.splicer.Hears(now)
	for _, other := range ch.watches {
		if other != w && other.splicer.HasPictures() && !s.IsState(w.track) {
			_, inTime := other.splicer.Hears(now)
			facts.PictureComing, facts.Picture = facts.PictureComing || inTime, facts.Picture || inTime && !other.showsSlate()
		}
	}
	if w.slates != nil {
		facts.SlateHeard = w.slates.splicer.LastFrame()
	}
	wanted, due := w.filler.Step(facts)
	s.reportHandover(now, w)
	w.splicer.SetYields(w.filler.KeepsOff())
	if next, _ := w.filler.Next(); w.slates != nil {
		w.slates.splicer.SetYields(!ch.air.Taken()) // or a programme that fills a link would make a taken slate fail
		w.slates.Set(1, w.filler.Budget(), w.slatesBudget())
		w.slates.splicer.ResumeLater(next)
	}
	if i := w.splicer.Index; !due.IsZero() && due.Before(s.due[i]) {
		s.due[i] = due
	}
	if w.wantsSlate = wanted; wanted != (w.slates != nil) || wanted && w.slates.splicer.IsLeftBehind(now) {
		s.refills = append(s.refills, w)
	}
}

// refill starts and stops watches of slates, which can't be done in the middle of a round of steps.
func (s *Shard) refill(now time.Time) {
	for _, w := range s.refills {
		switch {
		case !w.wantsSlate || w.filler == nil:
			w.dropSlates()
		case w.slates == nil:
			if from, known := w.filler.Next(); s.watchSlates(now, w) && known {
				w.slates.ResumeAt(from)
			}
		case w.slates.splicer.IsLeftBehind(now): // it would take the new slates for late, or astray
			old := w.slates
			s.watchSlates(now, w)
			old.drop() // second, so that the feeds stay open
		}
	}
	clear(s.refills)
	s.refills = s.refills[:0]
}

// watchSlates gives a filler a new splicer of the slates. That fails while the relay is at a limit, and the next step asks again.
func (s *Shard) watchSlates(now time.Time, w *Watch) bool {
	var err error
	if w.slates, err = s.Watch(now, w.channel.slatePath(), w.track, w.slatesBudget(), w.filler.Slate()); err != nil {
		w.filler.DropSlate()
		return false
	}
	w.slates.fills = w
	w.slates.splicer.SetYields(!w.channel.air.Taken())
	return true
}

// slatesBudget has the slate's ingress keep as much of the past as viewers may ask another edge for.
func (w *Watch) slatesBudget() time.Duration { return max(w.filler.Budget(), w.splicer.Budget()) }

func (w *Watch) dropSlates() {
	if w.slates == nil {
		return
	}
	w.slates.drop()
	w.shard.reviewLater(w.slates.channel)
	if w.slates = nil; w.filler != nil {
		w.filler.DropSlate()
	}
}

// slateTaken reports whether an operator has taken a channel's slate.
func (r *Router) slateTaken(channel string) bool {
	take := r.Routes.TakeOf(channel)
	return take.Source == media.Slate && take.Holder != ""
}

// slateReleased returns the stamp of a release that may have ended a take of the channel's slate, or the zero time.
func (r *Router) slateReleased(channel string) time.Time {
	if take := r.Routes.TakeOf(channel); take.Source == "" && take.Holder != "" && r.Routes.Has(media.SlatePath(channel)) {
		return time.UnixMilli(int64(take.Version))
	}
	return time.Time{}
}

// noteTake has a channel listed anew, since that says whether its slate is taken.
func (r *Router) noteTake(take route.Take) {
	if r.Routes.Has(take.Channel) || r.watched[take.Channel] {
		r.owed = append(r.owed, take.Channel)
	}
	if r.cfg.OnTake != nil {
		r.cfg.OnTake(take)
	}
}
