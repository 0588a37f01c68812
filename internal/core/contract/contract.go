// Package contract is the boundary between a relay's core and the sessions around
// it. Sources push groups in through an Ingest; viewers' tracks get the spliced
// result through a Sink.
//
// The core calls Sink, Puller and Directory with a shard's lock held, and for
// different channels at once. Those methods
// must return at once, in time that does not grow with the number of viewers,
// and must not call back into the core. Everything that the core implements
// (Origin, Ingest, Edge, Demand) is safe for use by many goroutines.
package contract

import (
	"errors"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Origin admits sources.
type Origin interface {
	// Attach starts one life of a source. An earlier one with the same channel
	// and name is told Replaced, unless package contest says otherwise. An empty name gets one that is not in use.
	Attach(channel, name string, cost uint32, p Puller) (Ingest, error)
	// IsState is Edge's.
	IsState(track string) bool
	Quotas
}

// Quotas keep one publisher from taking what others need. An owner is a token, or a session that has none.
type Quotas interface {
	// Enrol counts a source that is about to be attached, until release is called.
	Enrol(owner string) (release func(), err error)
	// Reserve counts a frame that is about to be read, until release is called. If its memory
	// is needed before then, stop is called, and must end the reading.
	Reserve(owner string, size int, stop func()) (release func())
}

// Puller is how the core asks a source for tracks.
type Puller interface {
	// Pull subscribes to a track, from the source's latest group.
	Pull(track string)
	// Release ends that subscription.
	Release(track string)
	// Replaced says that a newer connection took this source's name.
	Replaced()
}

// Yielder is a Puller that may leave its name to a source that has it and is sending. Attach then gives ErrNameInUse.
type Yielder interface {
	Yields() bool
}

// Pinger is a Puller that can ask whether its source's process runs.
type Pinger interface {
	// Ping asks, unless a question is open, and returns how long that has gone unanswered.
	Ping() (unanswered time.Duration)
}

// Awaiter is a Puller that can tell a group that has just been made from one that its source had lying there.
type Awaiter interface {
	// Awaited reports whether the source, asked for a track, was seen to run and to have no group until just before its first.
	Awaited(track string) bool
}

// ErrTooManySources refuses a source past a limit.
var ErrTooManySources = errors.New("too many sources")

// ErrNameInUse refuses a source that yields.
var ErrNameInUse = errors.New("another source has this name at the relay")

// Ingest takes one source's data. A track's Info comes before its groups.
// Groups may overlap and arrive out of order. The core keeps each frame.
type Ingest interface {
	// Declare says what the source knows of a track, before its Info. It may come unasked.
	Declare(track string, d media.Declaration)
	Info(track string, info media.Info)
	Begin(track string, seq media.Seq)
	// Born follows Begin if the source gives the time at which the group's first frame was due.
	// Unless cover is 0, the time that the group covers began at most so long before that.
	Born(track string, seq media.Seq, born time.Time, cover time.Duration)
	Frame(track string, seq media.Seq, f media.Frame)
	// End says that the source finished the group; Abort that it never will.
	End(track string, seq media.Seq)
	Abort(track string, seq media.Seq)
	// TrackOver says that the subscription is over, after its last End or Abort:
	// finished cleanly, or else refused or reset. The core may Pull again.
	TrackOver(track string, clean bool)
	// Leave ends this life, and aborts its unfinished groups. It is clean only
	// if the source said that it has finished.
	Leave(clean bool)
}

// Sorter is an Ingest that needs the groups of some tracks begun in the order in which they were sent.
type Sorter interface {
	// HoldsEvents reports whether a track is one of events, whose numbers don't show that an earlier one is missing.
	HoldsEvents(track string) bool
}

// Waiter is an Ingest that takes word of frames which a source holds back.
type Waiter interface {
	// Holding says that the source has made frames up to reach after the first of an open group, and will send them later.
	Holding(track string, seq media.Seq, reach time.Duration)
}

// Edge supplies spliced tracks.
type Edge interface {
	// Watch starts feeding sink, beginning with the groups that can still meet
	// the budget. A track has one sink at a time; its viewers share it.
	Watch(channel, track string, budget time.Duration, sink Sink) (Demand, error)
	// IsState reports whether a track is a state track, such as a catalog. Its
	// latest group is always served, frame by frame, and is never stale.
	IsState(track string) bool
}

// Demand is a sink's hold on a track.
type Demand interface {
	// Set reports the number of viewers and the smallest and largest budgets among them.
	// The track changes source to meet least, so that is below the default only if every viewer's is.
	Set(viewers int, least, budget time.Duration)
	// Close stops the sink's calls before it returns.
	Close()
}

// ShortBudgets is a Demand that can be told of viewers with less than the least that Set gives.
type ShortBudgets interface {
	// SetShortBudgets gives those budgets, in rising order. The track prefers a source that meets them, as far as that harms nobody else.
	SetShortBudgets(budgets []time.Duration)
}

// Resumer is a Demand that can be told of viewers who come from another relay.
type Resumer interface {
	// ResumeAt says that a viewer needs every fresh group from seq on. A track that has yet to
	// deliver one then starts on a source that has them, even if it ranks lower.
	ResumeAt(seq media.Seq)
}

// Sink receives one spliced track. Every group arrives as Open, an Append for
// each frame, and then Deliver or Cut. After a Cut the same number may be opened
// again from another source. Delivered numbers rise, except across Renumbered.
type Sink interface {
	// Info comes before the first group, and again when it changes. Its Timing is the
	// spliced track's: a declared period is there at once, and a guessed one after a group.
	Info(media.Info)
	Open(seq media.Seq, born time.Time)
	Append(media.Frame)
	Cut()
	// Failover reports that the route in use has failed, before any frame of the one that replaces it.
	Failover()
	// Deliver finishes the open group. g.Born is final, and may be earlier than Open's.
	Deliver(g *media.Group)
	// Signal reports a change of condition; detail is for people.
	Signal(c Condition, detail string)
	// Lapsed reports whether Ended has stopped being the answer for newcomers, to whom the track is
	// then Unavailable. Those who asked before are still owed their end. Each Signal sets it to false.
	Lapsed(bool)
}

// Concluder is a Sink that can tell a viewer who has been watching from one who waits for the next programme.
type Concluder interface {
	// Over says when the channel's last programme finished, however long ago, or gives the zero time. For a viewer who comes back to it, the track is then Ended.
	Over(at time.Time)
}

// Recaller is a Sink that has no use for groups before some number, however fresh. They would only hold others up on a link.
type Recaller interface{ Earliest() media.Seq }

// Attributor is a Sink that is told, just before each Open, whose copy that is.
type Attributor interface{ From(source string) }

// Rester is a Sink that is told whether a track of events has a source that would bring the next.
type Rester interface{ Rests(bool) }

// Reviser is a Sink that is told when the state that it has is in force as another revision, which says the same.
type Reviser interface{ Revise(media.Revision) }

// Outdater is a Sink that several viewers share.
type Outdater interface {
	// Outdated says that the track's name now stands for another language. Its viewers keep theirs, and new ones need a new Watch.
	Outdated()
}

// Condition is what a track's viewers should expect. A track starts as Flowing.
type Condition uint8

// The conditions of a track.
const (
	// Flowing: groups are coming, or are expected. It precedes the first group
	// after any other condition.
	Flowing Condition = iota
	// CutOff: this relay has lost its paths to the sources, and another relay may
	// do better. It comes within a few hundred ms and may clear again.
	CutOff
	// Unavailable: no usable source for about 6 s.
	Unavailable
	// Ended: every source finished cleanly, and the last group is delivered.
	Ended
	// Renumbered: the only sources left count differently. Subscriptions end,
	// the sink forgets its groups, and Flowing follows with the new numbers.
	Renumbered
	// TooLong: groups last longer than the largest budget; detail names both.
	TooLong
)

// WhyEnded is the detail of Ended.
const WhyEnded = "every source has finished"

// Directory learns which channels can be watched. A failover changes nothing
// here; a channel turns inactive when it has ended or become unavailable.
type Directory interface {
	Announce(channel string, active bool)
	// Resumed says that a track which was unavailable brings groups again.
	Resumed(channel, track string)
}
