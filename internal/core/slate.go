package core

import (
	"slices"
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
	return ch.slate != nil && ch.slate.listing.Routed && ch.FinishedAt().IsZero()
}

// slateOnOffer is the channel's, for a track that a slate may have.
func (w *Watch) slateOnOffer() bool {
	return w.channel.slateOnOffer() && !w.splicer.HasEvents() && (w.track == catalog.Track || !w.shard.IsState(w.track) && w.track != catalog.CueTrack)
}

// linkSlate ties the channel of some slates to the one that they stand in for.
func (s *Shard) linkSlate(now time.Time, slates *channel, taken bool) {
	path, _ := media.CutSlate(slates.path)
	ch := s.channel(path)
	ch.slate, ch.slateTaken = slates, taken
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
	if w.filler == nil || ch.slate == nil && w.slates == nil && w.filler.Condition() == w.splicer.Condition() {
		return
	}
	facts := slate.Facts{
		Offered: w.slateOnOffer(), Live: w.splicer.HasLiveRoute(), InFullView: ch.InFullView(),
		Sourceless: !ch.listing.Routed && !ch.CatchingUp() && s.settled.Load(),
		Picture: slices.ContainsFunc(ch.watches, func(other *Watch) bool {
			_, inTime := other.splicer.Hears(now)
			return inTime && other != w && other.splicer.HasPictures() && !other.showsSlate()
		}) && !s.IsState(w.track),
	}
	facts.Frames, facts.InTime = w.splicer.Hears(now)
	wanted, due := w.filler.Step(facts)
	if i := w.splicer.Index; !due.IsZero() && due.Before(s.due[i]) {
		s.due[i] = due
	}
	if w.wantsSlate = wanted; wanted != (w.slates != nil) {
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
			sink, from, known := w.filler.Slate()
			var err error
			if w.slates, err = s.Watch(now, media.SlatePath(w.channel.path), w.track, 0, sink); err != nil {
				continue // the relay is at a limit, and the next step asks again
			}
			if w.slates.fills = w; known {
				w.slates.ResumeAt(from)
			}
		}
	}
	clear(s.refills)
	s.refills = s.refills[:0]
}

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

// slateTaken reports whether an operator has taken the slate that is routed under a path.
func (r *Router) slateTaken(path string) bool {
	channel, isSlate := media.CutSlate(path)
	take := r.Routes.TakeOf(channel)
	return isSlate && take.Source == media.Slate && take.Holder != ""
}

// noteTake has the slate of a channel listed anew, since that says whether it is taken.
func (r *Router) noteTake(take route.Take) {
	if path := media.SlatePath(take.Channel); r.Routes.Has(path) {
		r.owed = append(r.owed, path)
	}
	if r.cfg.OnTake != nil {
		r.cfg.OnTake(take)
	}
}
