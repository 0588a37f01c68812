// Package lead finds the source that a track of events or state follows. Those rest, so they can't judge a source.
// The lead is the source of the channel's pictures or sound at this edge. If nobody here watches those,
// it is the best source whose ingress says that it runs.
package lead

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/wire"
)

// Pictures is the channel's video at this edge, or else its sound. It is zero if nobody watches either.
type Pictures struct {
	Watched bool
	Feeds   []*dating.Feed
	Active  *dating.Feed // may be nil
	Source  string       // of the last group, unless viewers have given up on the next
	Flows   bool         // its groups keep coming, with time for a failover
}

// Follower is what a track of events or state has made of the channel.
type Follower struct {
	Edge    *dating.Edge
	IsState bool
	Source  string // the lead's name, as of the last Follow

	beat  wire.Beat // of the latest lead that had one,
	heard time.Time // and when that last ran
}

// Follow finds the lead, and the sources that are not in step with it.
func (f *Follower) Follow(now time.Time, p Pictures) {
	if now.Sub(f.heard) > dating.OutageAfter {
		f.beat = wire.Beat{} // viewers of its pictures would have been renumbered by now
	}
	f.judge(p.Feeds)
	if p.Flows || p.Source != "" && f.FirstRunning(p.Source) != nil {
		f.Source = p.Source
	} else if c := f.FirstRunning(""); c != nil {
		f.Source = c.Source.Name
	}
	if c := f.FirstRunning(f.Source); c != nil {
		f.beat, f.heard = cmp.Or(c.Report.Beat, f.beat), now
		f.judge(p.Feeds)
	}
}

// judge marks the feeds whose sources are misaligned. The verdict of a track that is watched goes before their beats.
func (f *Follower) judge(judged []*dating.Feed) {
	for _, c := range f.Edge.Feeds {
		if i := slices.IndexFunc(judged, func(its *dating.Feed) bool { return its.Source == c.Source && its.Live() && its.Clock != nil }); i >= 0 {
			c.Astray = !judged[i].Aligned()
		} else if c.Live() || c.Waiting() {
			lead, _ := c.Report.Beat.Leads(f.beat)
			c.Astray = lead.Abs() > dating.FarFromHistory
		}
	}
}

// FirstRunning returns the best feed of the named source, or of any, that is running. It may be nil.
func (f *Follower) FirstRunning(source string) *dating.Feed {
	for _, c := range f.Edge.Feeds {
		if (source == "" || c.Source.Name == source) && f.Runs(c) {
			return c
		}
	}
	return nil
}

// Runs reports whether c would bring an event or a change of state now. A source with no media can show only that it is connected.
func (f *Follower) Runs(c *dating.Feed) bool {
	if r := &c.Report; !c.Usable() || r.Doubt || f.IsState {
		return c.Live() && c.Aligned() && !r.Doubt && !r.Silent
	}
	return c.Report.Rests || c.Live() && !slices.ContainsFunc(f.Edge.Feeds, func(other *dating.Feed) bool { return other.Report.Rests && other.Usable() })
}
