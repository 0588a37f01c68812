package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/core/slate"
	"github.com/hitless/hitless/internal/core/splice"
	"github.com/hitless/hitless/internal/format/media"
)

// MaxWatches is the most tracks that one relay splices at once.
const MaxWatches = 50_000

// maxChannelWatches has room for all a channel's tracks, and for as many names
// that may turn out not to be tracks. The caller keeps those within their half.
const maxChannelWatches = 2 * media.MaxTracks

// ErrTooMany refuses a track past a limit.
var ErrTooMany = errors.New("too many tracks")

// lingerFor is how long an unavailable track is watched with no viewers. Stock
// clients leave when told, and come back only when the channel is announced.
const lingerFor = 5 * time.Minute

// Watch is a track being spliced.
type Watch struct {
	shard   *Shard
	channel *channel
	track   string
	splicer *splice.Splicer
	closed  time.Time // when its sink left; zero while it has one

	footprint footprint.List

	filler        *slate.Filler // nil for a preview or a slate, and while it has no sink
	wantsSlate    bool
	slates, fills *Watch // the same track of the channel's slates, and the reverse
}

// Watch starts splicing a track into sink.
func (s *Shard) Watch(now time.Time, path, track string, budget time.Duration, sink contract.Sink) (*Watch, error) {
	if len(path) > media.MaxPath || len(track) > media.MaxName {
		return nil, fmt.Errorf("a channel's path may have %d bytes, and a track's name %d", media.MaxPath, media.MaxName)
	}
	if avoid, own, ok := media.CutBridge(track); ok {
		path, track = bridgePath(media.ChannelOf(path), avoid), own
	}
	if channel, source := media.CutPreview(path); source == media.Slate {
		if slates := s.channels[media.SlatePath(channel)]; slates != nil && slates.listing.Routed {
			path = slates.path
		}
	}
	ch := s.channel(path)
	s.reviewLater(ch)
	var w *Watch
	switch i := slices.IndexFunc(ch.watches, func(w *Watch) bool { return w.track == track && w.unwatched() && !w.splicer.Outdated() }); {
	case i >= 0:
		w = ch.watches[i]
		w.closed = time.Time{}
	case len(ch.watches) >= maxChannelWatches && !dropLingering(ch.watches):
		return nil, fmt.Errorf("%w: a channel may have %d", ErrTooMany, media.MaxTracks)
	case s.spliced.Load() >= MaxWatches && !dropLingering(s.watches):
		return nil, fmt.Errorf("%w: a relay serves %d", ErrTooMany, MaxWatches)
	default:
		host := &s.host
		if ch.isPreview() {
			host = &s.previews
		}
		w = &Watch{shard: s, channel: ch, track: track, splicer: splice.New(now, host, &ch.shared, media.ChannelOf(path), track, s.IsState(track))}
		if len(ch.watches) == 0 {
			s.ask(func(r *Router, _ time.Time) { r.watch(path, true) })
		} else if ch.planned {
			w.splicer.SetPlan(now, ch.listing.Plan)
		}
		s.spliced.Add(1)
		w.splicer.Index = len(s.watches)
		ch.watches, s.watches, s.due = append(ch.watches, w), append(s.watches, w), append(s.due, now)
	}
	w.splicer.SetEarliest(0)
	if r, ok := sink.(contract.Recaller); ok {
		w.splicer.SetEarliest(r.Earliest())
	}
	if !ch.isPreview() || ch.shared.Bridge {
		w.filler = slate.New(now, &ch.air, sink, w.kind())
		sink = w.filler.Real()
	}
	w.splicer.SetSink(sink)
	w.splicer.SetDemand(1, budget)
	return w, nil
}

// dropLingering drops a watch that has no viewers, and reports whether there was one.
func dropLingering(watches []*Watch) bool {
	i := slices.IndexFunc(watches, (*Watch).unwatched)
	if i >= 0 {
		watches[i].drop()
	}
	return i >= 0
}

// Set gives the number of viewers and their smallest and largest budgets.
func (w *Watch) Set(viewers int, least, budget time.Duration) {
	w.splicer.SetDemand(viewers, budget)
	w.splicer.SetLeastBudget(least)
}

// SetShortBudgets is contract.ShortBudgets'.
func (w *Watch) SetShortBudgets(budgets []time.Duration) { w.splicer.SetShortBudgets(budgets) }

// ResumeAt is contract.Resumer's.
func (w *Watch) ResumeAt(seq media.Seq) { w.splicer.ResumeAt(seq) }

// Close takes the sink away.
func (w *Watch) Close(now time.Time) {
	w.closed, w.filler, w.footprint = now, nil, footprint.List{}
	w.splicer.SetSink(nil)
	w.splicer.SetYields(w.channel.shared.Preview)
	w.dropSlates()
	if !w.lingers(now) {
		w.drop()
	}
	w.shard.reviewLater(w.channel)
}

func (w *Watch) unwatched() bool { return !w.closed.IsZero() }

func (w *Watch) lingers(now time.Time) bool {
	c := w.splicer.Condition()
	return (c == contract.Unavailable || c == contract.Ended) && w.splicer.Exists() && w.channel.listing.Routed && now.Sub(w.closed) < lingerFor
}

func (w *Watch) drop() {
	s, i, last := w.shard, w.splicer.Index, len(w.shard.watches)-1
	w.splicer.Close()
	w.channel.watches = slices.DeleteFunc(w.channel.watches, func(other *Watch) bool { return other == w })
	if ch := w.channel; len(ch.watches) == 0 {
		ch.planned = false
		ch.useOwnEntry()
		s.ask(func(r *Router, _ time.Time) { r.watch(ch.path, false) })
	}
	s.spliced.Add(-1)
	s.watches[i], s.due[i], s.watches[last].splicer.Index = s.watches[last], s.due[last], i
	s.watches[last], s.watches, s.due = nil, s.watches[:last], s.due[:last]
	s.woken = slices.DeleteFunc(s.woken, func(sp *splice.Splicer) bool { return sp == w.splicer })
}
