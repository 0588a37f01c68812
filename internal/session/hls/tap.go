package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/viewer"
)

// Edge supplies channels.
type Edge interface {
	Mesh
	// Live reports whether the mesh has a source for a channel, or had one a moment ago.
	Live(channel string) bool
	// CutOff reports whether the relay has lost sight of another, which may have a source.
	CutOff() bool
	// PausedSince reports whether the relay's process has stood still at any time since t.
	PausedSince(t time.Time) bool
	// Watched reports whether a track has viewers here already. A tap may then reach back only as far as their budget.
	Watched(channel, track string) bool
	// Tap starts calls to deliver with a track's whole groups, from the oldest within
	// the budget, and to signal with its changes of condition. None comes after stop
	// has returned.
	Tap(channel, track string, budget time.Duration,
		deliver func(*media.Group), signal func(contract.Condition, string)) (stop func(), err error)
}

// Mesh is what the relay's core knows of a channel.
type Mesh interface {
	// Entry returns what the line-up says.
	Entry(channel string) lineup.Entry
	// OwnEntry returns what this relay's own line-up says, where Entry may be a source's.
	OwnEntry(channel string) lineup.Entry
	// Sourced reports whether any source is in reach just now.
	Sourced(channel string) bool
	// Finished reports whether all that it had have left cleanly.
	Finished(channel string) bool
	// Sources returns the names of those sources, the best first, without the slate.
	Sources(channel string) []string
	// LastLost returns the source that has gone most lately, if any has.
	LastLost(channel string) (source string, at time.Time)
	// Aired returns the sources that some relay may lately have played, each with when it went, or the zero time.
	Aired(channel string) map[string]time.Time
	// Interrupted returns where the times of a channel would stand, if it has lately lost its sources without an end.
	Interrupted(channel string) media.Timeline
	// InView reports whether the line-up says where the channel's sources may enter, and all those relays are in reach.
	InView(channel string) bool
}

// TapHub takes tracks from a hub, which shares them with its other viewers.
func TapHub(hub *viewer.Hub, mesh Mesh) Edge { return hubEdge{hub, mesh} }

type hubEdge struct {
	*viewer.Hub
	Mesh
}

func (e hubEdge) Watched(channel, track string) bool { return e.Tracks.Watched(channel, track) }

func (e hubEdge) Tap(channel, track string, budget time.Duration, deliver func(*media.Group), signal func(contract.Condition, string)) (func(), error) {
	tap, err := e.Tracks.Tap(channel, track, budget)
	if err != nil {
		return nil, err
	}
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		defer tap.Close()
		first := channel == media.ChannelOf(channel) && track != catalog.Track && track != catalog.CueTrack
		for before := (fanout.Snapshot{}); ; {
			now := tap.Snapshot()
			if first && len(now.Groups) > 0 {
				first, now.Groups = false, slices.Concat(e.before(now.Groups[0], channel, track, budget, quit), now.Groups)
			}
			replay(before, now, deliver, signal)
			select {
			case <-now.Changed:
				before = now
			case <-quit:
				return
			}
		}
	}()
	return func() { close(quit); <-done }, nil
}

// replay makes the calls that lead from one snapshot to a later one.
func replay(before, now fanout.Snapshot, deliver func(*media.Group), signal func(contract.Condition, string)) {
	if now.Epoch != before.Epoch {
		signal(contract.Renumbered, "")
		before.Groups, before.Condition = nil, contract.Renumbered
	}
	for _, g := range now.Groups {
		if n := len(before.Groups); n > 0 && g.Seq <= before.Groups[n-1].Seq {
			continue
		}
		if before.Condition != contract.Flowing {
			signal(contract.Flowing, "")
			before.Condition = contract.Flowing
		}
		deliver(g)
	}
	if now.Condition != before.Condition {
		signal(now.Condition, now.Detail)
	}
}
