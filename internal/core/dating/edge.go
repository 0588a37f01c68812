// Package dating tells an edge how old each group of a track is, whose numbers count, and which copies are whole.
//
// It reads the reports of all the track's feeds, and chooses no route. It is a pure state machine.
package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Track is what an Edge asks of the splicer.
type Track interface {
	// Absent names the sources that are lost, or that finished after since.
	Absent(since time.Time) []string
	Kind() Kind
	// Entry is what the line-up says of the channel.
	Entry() *lineup.Entry
	// Lateness is shared by the channel's tracks.
	Lateness() *Lateness
	// Playing reports whether viewers have had a group, and have not been told since that there are none.
	Playing() bool
	// Resumes reports whether a viewer has come from another relay, and needs a certain group.
	Resumes() bool
	// FirstCount returns the feed whose numbers count until a group has been delivered, or nil.
	FirstCount(now time.Time) *Feed
	// LookAgain asks for another step at the next tick.
	LookAgain(now time.Time)
}

// Kind is what a track carries.
type Kind uint8

// Other is a track that a catalog lists neither as video nor as sound.
const (
	Unknown Kind = iota
	Video
	Sound
	Other
)

// Media reports whether the track is video or sound.
func (k Kind) Media() bool { return k == Video || k == Sound }

// Position is how far a track's viewers have got. Edge.Delivered moves it on.
type Position struct {
	Started bool
	Next    media.Seq // the number that is expected; see Floor
	Last    Mark
	At      time.Time     // when Last was delivered
	Count   *Clock        // of the source that supplied it
	Frames  int           // in the latest group that was not short
	Played  time.Duration // from the first of those to the last, by their timestamps

	slip  time.Duration // see slipAt
	shown fmp4.Stretch  // Last's
}

// New returns the live edge of a track.
func New(track Track, position *Position) *Edge {
	return &Edge{track: track, position: position}
}

// Kind returns what the track carries. Its ingress's word that it is one of events goes before its name and the catalog.
func (e *Edge) Kind() Kind {
	if e.Events() {
		return Other
	}
	return e.track.Kind()
}

// LearnCadence takes the track's stride and period from its sources. The active one goes first.
func (e *Edge) LearnCadence(active *Feed) {
	e.active = active
	e.changes++
	e.learnStride()
	e.learnPeriod(active.Clock)
}

// Compare weighs the sources against each other. It follows LearnCadence in each step.
func (e *Edge) Compare(now time.Time) {
	e.comparing = true
	e.playing = e.track.Playing() && now.Sub(e.position.At) < OutageAfter
	e.align(now)
	e.notePartners()
	e.told = e.toldOfLead()
	e.watched = e.watched || slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return c.Report.Measured && !c.Want.Measured })
	e.inDoubt = e.leadUnknown(now) && !e.told
	e.learnCover()
	e.comparing, e.changes = false, e.changes+1
	e.shareLateness(now)
}

// Date returns when a copy's group began at the earliest source that is known, and
// how much earlier it may have begun at another.
func (e *Edge) Date(c *Feed, g *feed.Copy) (born time.Time, doubt time.Duration) {
	if e.Events() {
		return e.eventBorn(c, g), 0
	}
	own := e.ownBirth(c, g)
	// The lag of a source that has no cover may include its long frame.
	born = e.Born(c.Clock, g.Seq, own.Add(min(c.Birth(g).Sub(own)-c.Report.Lag, 0)-e.eventLag(c)))
	if e.Unwitnessed(born) {
		return born, maxSkew
	}
	return born, e.doubt(g.Seq, born, own.Sub(born))
}

// Group dates a whole copy for viewers.
func (e *Edge) Group(c *Feed, g *feed.Copy) *media.Group {
	born, doubt := e.Date(c, g)
	return &media.Group{
		Seq: g.Seq, Born: born.Add(-e.Cover), Doubt: doubt, Slip: e.slipped(g.Seq, born), Lead: e.Lead(c, g.Seq, born),
		Source: c.Source.Name, Lag: e.ownBirth(c, g).Sub(born), Frames: slices.Clip(g.Frames), Size: g.Size,
		Overtaken: c.Finished(g.Seq + 1), Stride: e.Stride,
	}
}

// Weigh learns from a copy that is being delivered what the track's groups are like.
func (e *Edge) Weigh(c *Feed, g *feed.Copy) {
	if !e.suspect(c, g) {
		e.position.Frames, e.position.Played = len(g.Frames), c.PlayTime(g)
	}
	e.changes++
	e.single = len(g.Frames) == 1 && e.Kind().Media()
	e.weigh(c.Clock, len(g.Frames), c.PlayTime(g))
}

// Delivered moves the position past a copy, which Date put at born.
func (e *Edge) Delivered(now time.Time, c *Feed, g *feed.Copy, born time.Time) {
	p := e.position
	e.changes++
	p.slip = e.slipAt(g.Seq, born)
	p.Started, p.Next, p.Last, p.At = true, g.Seq+1, Mark{g.Seq, born}, now
	e.expectNext()
	p.Count, p.shown, e.supplier = c.Clock, c.stretch(g), g.Life
}

// Forget drops every count, when the track has ended.
func (e *Edge) Forget() { e.clocks, e.changes = nil, e.changes+1 }
