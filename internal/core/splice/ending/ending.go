// Package ending decides when a track has ended, which is when every source is known to have finished it.
// A false end is worse than none, so any doubt holds it back. The package reads the feeds' reports, and chooses no route.
package ending

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// maxRemembered bounds the lists of sources that have gone or moved.
	maxRemembered = 32
	// Settles lets a source that is only changing relays show up again.
	Settles = 400 * time.Millisecond
	// cutShowsWithin is how long a link may be silent before it is down. The news then has Settles to spread.
	cutShowsWithin = time.Second
	// movesWithin is more than a viewer takes to leave a dead relay for this one.
	movesWithin = 4 * time.Second
)

// Routing is what the mesh knows of a channel's sources.
type Routing interface {
	// Lost reports whether one of the sources has been seen to vanish unfinished.
	Lost() bool
	// FinishedAt returns when the last source left, if the last word of every one is that it finished. Otherwise it is zero.
	FinishedAt() time.Time
	// Reached returns how far their tracks had got then, as far as that is known.
	Reached() route.Reached
	// KnowsAllAt reports whether this relay has word of every source that may have been live at a recent time.
	KnowsAllAt(at time.Time) bool
}

// Track is what an End asks of the splicer.
type Track interface {
	Feeds() []*dating.Feed
	// Ended reports whether viewers have been told that the track has ended.
	Ended() bool
	// Paired reports whether the line-up gives the channel a second source.
	Paired() bool
	// HoldsLaterGroup reports whether a group is still waiting for an earlier one.
	HoldsLaterGroup(now time.Time) bool
	// Paused returns when this relay woke from the first of its latest run of pauses, and the longest of them.
	Paused() (woke time.Time, longest time.Duration)
}

// End is what is known of one track's end.
type End struct {
	routing Routing
	track   Track
	name    string
	isState bool
	created time.Time

	exists bool // some source has supplied the track
	// finished: the last source to stop said that it had finished the track. Once all have left, their last words count instead.
	finished bool
	// gone names the sources whose ingress has said that they left. Any other that is lost may only be out of reach.
	gone     []string
	moved    []moved
	departed wire.Life // the latest whose route has been withdrawn
	endedAt  time.Time // since when every source has been known to have finished
	mutedAt  time.Time
	heldAt   time.Time // since when only a split has kept the track from ending
	over     time.Time // see contract.Concluder
}

// New returns the end of a track that is asked for now.
func New(now time.Time, routing Routing, track Track, name string, isState bool) *End {
	return &End{routing: routing, track: track, name: name, isState: isState, created: now}
}

// Exists reports whether any source has ever had the track.
func (k *End) Exists() bool { return k.exists }

// Left reports whether a source's ingress has said that it left.
func (k *End) Left(source string) bool { return slices.Contains(k.gone, source) }

// Departed returns the latest connection whose route has been withdrawn.
func (k *End) Departed() wire.Life { return k.departed }

// At returns since when every source has been known to have finished, or the zero time.
func (k *End) At() time.Time { return k.endedAt }

// Retell has the next call of Ended tell its sink, which is new.
func (k *End) Retell() { k.over = time.Time{} }

func (k *End) any(is func(*dating.Feed) bool) bool { return slices.ContainsFunc(k.track.Feeds(), is) }

// moved is how far a connection had got when its source went on at another ingress, and finished there.
// Its own ingress takes it for live until it times out.
type moved struct {
	life wire.Life
	head media.Seq
}

// noteMoves looks for the earlier connections of a source that has just finished.
func (k *End) noteMoves(finished *dating.Feed) {
	for _, c := range k.track.Feeds() {
		m, same := moved{c.Report.Life, c.Report.Head}, c.Source.Name == finished.Source.Name && c.Source != finished.Source
		if same && c.Live() && m.head <= finished.Report.Head && c.Report.Born.Before(finished.Created) && !slices.Contains(k.moved, m) {
			k.moved = append(k.moved[max(len(k.moved)-maxRemembered, 0):], m)
		}
	}
}

// Note records a change in a feed's report.
func (k *End) Note(c *dating.Feed, old *wire.Report) {
	switch state, was := c.Report.State, old.State; {
	case state == was && (state != wire.Ended || c.Report.Silent == old.Silent):
	case state == wire.Live || state == wire.Ended:
		endedOn := func(other *dating.Feed) bool {
			return other.Source == c.Source && other.Report.Life == c.Report.Life && k.sourceEnded(other)
		}
		if !k.sourceEnded(c) && k.any(endedOn) {
			return // old news, from a path that is held up
		}
		if k.exists, k.finished = true, k.sourceEnded(c); k.finished {
			k.noteMoves(c)
		}
		k.gone = slices.DeleteFunc(k.gone, func(name string) bool { return name == c.Source.Name })
	case state == wire.Away && was == wire.Live:
		k.finished = false
		k.gone = append(k.gone[max(len(k.gone)-maxRemembered, 0):], c.Source.Name)
	}
}

// sourceEnded reports whether the source has finished the track, and does not go on with others.
func (k *End) sourceEnded(c *dating.Feed) bool {
	return c.Report.State == wire.Ended && (!c.Report.Silent || k.isState)
}

// Mutes reports whether the source has finished the track, and goes on with others.
func (k *End) Mutes(c *dating.Feed) bool {
	return c.Planned() && c.Report.State == wire.Ended && !k.sourceEnded(c)
}

// Lapsed reports whether the first viewers of a track that has ended would no longer be told so.
// The relay may have been cut off since, and would not know that a source is back.
func (k *End) Lapsed(now time.Time) bool {
	connected := k.any((*dating.Feed).Planned)
	news := k.routing.FinishedAt()
	if k.exists {
		news = k.endedAt // its viewers may be between two requests when a cut heals
	}
	stands := !k.endedAt.IsZero() && !k.routing.Lost() && (connected || now.Sub(news) < movesWithin && k.routing.KnowsAllAt(now))
	return !stands
}

// lastFinish returns when the last source finished the track, or the zero time unless all have.
func (k *End) lastFinish(now time.Time) time.Time {
	for _, c := range k.track.Feeds() {
		if c.Role == dating.Retired && c.Report.Life != 0 {
			k.departed = c.Report.Life
		}
	}
	unfinished := func(c *dating.Feed) bool {
		if slices.Contains(k.moved, moved{c.Report.Life, c.Report.Head}) && !c.Progressing(now) {
			return false
		}
		// Routing may know that a source is back before a slow feed has even said that it left.
		return c.Live() || c.Planned() && (!k.sourceEnded(c) || c.Report.Life == k.departed && k.departed != 0)
	}
	switch connected := k.any((*dating.Feed).Planned); {
	case k.any(unfinished):
	case !connected:
		return k.routing.FinishedAt()
	case k.finished && (k.track.Ended() || !k.routing.Lost()):
		return cmp.Or(k.endedAt, now)
	}
	return time.Time{}
}

// Ended reports whether the track's viewers are to be told that it has ended. One who asks for it later than a
// viewer from a relay that died would is waiting for the next programme, unless it says that it has been watching.
// So is one who asks once a relay has gone missing, since that programme may have begun there.
func (k *End) Ended(now time.Time, sink contract.Sink) bool {
	finished := k.lastFinish(now)
	over, certain := k.isOver(now, finished), k.routing.KnowsAllAt(now)
	if sink, ok := sink.(contract.Concluder); ok {
		var at time.Time
		if over && (certain || now.Sub(finished) < movesWithin) {
			at = finished
		}
		if !at.Equal(k.over) {
			k.over = at
			if sink, ok := sink.(contract.Delimiter); ok {
				last, known := k.routing.Reached()[k.name]
				sink.Reached(last, known)
			}
			sink.Over(at)
		}
	}
	return over && (k.exists || finished.After(k.created.Add(-movesWithin)) && (certain || k.track.Ended()))
}

// isOver reports whether no source can be live, given when those that are known finished.
func (k *End) isOver(now, finished time.Time) bool {
	over := !finished.IsZero()
	// A source may have started beyond a cut, so the end waits for the heal. A listed pair's also waits until a silent cut would show.
	tooSoon := k.track.Paired() && k.endedAt.IsZero() && (k.heldAt.IsZero() || now.Sub(k.heldAt) < cutShowsWithin)
	held := over && !k.track.Ended() && (tooSoon || !k.routing.KnowsAllAt(finished))
	if !held {
		k.heldAt = time.Time{}
	} else if k.heldAt.IsZero() {
		k.heldAt = now
	}
	if !over || held {
		k.endedAt = time.Time{}
		return false
	}
	if k.endedAt.IsZero() {
		k.endedAt = now
	}
	// A source may have come back while this relay was paused, and links that dropped must return first.
	woke, longest := k.track.Paused()
	caughtUp := k.track.Ended() || now.Sub(woke) >= Settles+min(longest, cutShowsWithin)
	return caughtUp && now.Sub(k.endedAt) >= Settles && !k.track.HoldsLaterGroup(now)
}

// HeldBack reports whether the track would have ended, but for a split. Its count is over all the same.
func (k *End) HeldBack(now time.Time) bool {
	return !k.heldAt.IsZero() && now.Sub(k.heldAt) >= Settles && !k.track.HoldsLaterGroup(now)
}

// Muted reports whether every source has finished the track, though one goes on with others.
// That doesn't end the channel, but it does end the track's count.
func (k *End) Muted(now time.Time) bool {
	unfinished := func(c *dating.Feed) bool { return c.Live() || c.Planned() && c.Report.State != wire.Ended }
	if !k.any(k.Mutes) || k.any(unfinished) || k.routing.Lost() {
		k.mutedAt = time.Time{}
		return false
	}
	if k.mutedAt.IsZero() {
		k.mutedAt = now
	}
	return now.Sub(k.mutedAt) >= Settles && !k.track.HoldsLaterGroup(now)
}
