package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/monitor"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/splice"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// pauseAfter is a gap between ticks that means this shard was not running.
const pauseAfter = 100 * time.Millisecond

// Shard is the state of some of a relay's channels. Its owner gives Feeds the links and their
// messages, calls Tick every TickEvery, and calls Settle after each batch of events.
type Shard struct {
	*common
	Feeds   *feed.Table
	Sources *ingress.Table

	lineup   *lineup.Lineup
	monitor  *monitor.Table
	host     splice.Host
	previews splice.Host // so that they take nothing from the viewers' rations, and count for nothing
	finder   route.Finder
	channels map[string]*channel
	watches  []*Watch          // every track being spliced
	due      []time.Time       // of each one's splicer; kept here, so that a tick fetches only those that are due
	woken    []*splice.Splicer // waiting for a step
	toReview []*channel        // whose announcement may change with time
	refills  []*Watch          // whose watches of slates are to start or stop
	requests []Request         // since the last Settle
	counted  int               // of Sources, in common.sources
	born     time.Time         // the first tick
	awake    time.Time
	woke     time.Time // from its last long pause
	reviewed time.Time

	underSlate bool // the viewers of the track that is being stepped have the slate
}

func newShard(c *common, out Output, index, count int) *Shard {
	s, cfg := &Shard{common: c, lineup: c.cfg.Lineup, channels: map[string]*channel{}}, &c.cfg
	s.Sources = ingress.NewTable(ingress.Config{
		Name: cfg.Name, Incarnation: cfg.Incarnation, Lost: s.lost, Alone: s.alone, Publish: s.publish, HadPartner: s.hadPartner, Void: s.void, Reached: s.reached,
		Heard: s.heard, HeardEvery: route.HeardEvery,
		Withdraw:  func(now time.Time, channel, source string) { s.withdraw(now, channel, source, false) },
		Finish:    func(now time.Time, channel, source string) { s.withdraw(now, channel, source, true) },
		Entry:     s.ownEntry,
		Parse:     func(now time.Time, frame media.Frame) (*catalog.Catalog, bool) { return s.monitor.Parse(now, frame) },
		Elsewhere: func() int { return int(c.sources.Load()) - s.counted },
	})
	s.Feeds = feed.NewTable(feed.Config{
		Name: cfg.Name, Send: out.Send, Outlet: out.Outlet, Open: s.Sources.Open, Close: s.Sources.Close,
		Shard: index, Shards: count, MaxAsked: MaxFeedsPerLink / count, Memory: cfg.Memory,
	})
	s.monitor = monitor.NewTable(monitor.Config{
		Name: cfg.Name, Feeds: s.Feeds, IsState: s.IsState, Declared: s.Sources.Declared, Timing: s.Sources.Timing, Silence: s.Sources.Silence, Tell: s.setHealth,
		Entry: s.ownEntry, Names: s.recordedNames, Refuse: s.Sources.Refuse, Likely: s.likely, Blanks: s.blanks, Supplies: s.Sources.Supplies,
	})
	s.host = splice.Host{
		Feeds: s.Feeds, Wake: s.wake, OnSwitch: s.noteSwitch, Rations: &c.rations,
	}
	s.previews = splice.Host{Feeds: s.Feeds, Wake: s.wake, OnSwitch: func(status.Switch) {}, Rations: new(splice.Rations)}
	return s
}

// Tick runs the timers. Settle must follow.
func (s *Shard) Tick(now time.Time) {
	s.noticePause(now)
	s.born, s.awake = cmp.Or(s.born, now), now
	s.monitor.Tick(now)
	s.Sources.Tick(now)
	s.Feeds.Tick(now)
	for i, due := range s.due {
		if !now.Before(due) {
			s.wake(s.watches[i].splicer)
		}
	}
	s.review(now)
}

func (s *Shard) noticePause(now time.Time) {
	if asleep := now.Sub(s.awake); !s.awake.IsZero() && asleep > pauseAfter {
		if s.awake = now; asleep > longPause {
			s.woke = now
		}
		s.Sources.Woke(now, asleep)
		for _, w := range s.watches {
			if w.splicer.Woke(now, asleep); w.filler != nil {
				w.filler.Woke(now, asleep)
			}
		}
	}
}

func (s *Shard) wake(sp *splice.Splicer) {
	if !sp.Queued {
		sp.Queued = true
		s.woken = append(s.woken, sp)
	}
}

// maxRounds bounds Settle. A splicer's request can bring it frames from another
// feed, which calls for a second step; whatever is left waits for the next call.
const maxRounds = 5

// Settle draws the consequences of the events since it was last called, and returns what the router must be asked.
func (s *Shard) Settle(now time.Time) []Request {
	s.noticePause(now)
	for round := 0; round == 0 || round < maxRounds && len(s.woken) > 0; round++ {
		s.step(now)
	}
	if sources := s.Sources.Len(); sources != s.counted {
		s.sources.Add(int64(sources - s.counted))
		s.counted = sources
	}
	requests := s.requests
	s.requests = nil
	return requests
}

func (s *Shard) step(now time.Time) {
	count := len(s.woken)
	for i := range count {
		sp := s.woken[i]
		s.watches[sp.Index].fetch()
		sp.Queued = false
		ch, w := s.watches[sp.Index].channel, s.watches[sp.Index].filled()
		if !ch.planned || now.Before(ch.listing.WaitUntil) {
			continue // a plan or a tick will wake it
		}
		before, renumbered, slated := w.condition(), w.renumbered(), w.showsSlate()
		if s.underSlate = w.filler != nil && w.filler.HadSlate(); w.filler != nil {
			w.filler.Begin(now)
		}
		sp.Step(now)
		s.due[sp.Index] = sp.Due()
		if s.fill(now, w); w.condition() != before || w.renumbered().After(renumbered) || w.showsSlate() != slated {
			s.reviewLater(w.channel)
		}
	}
	s.woken = slices.Delete(s.woken, 0, count)
	s.refill(now)
	s.Feeds.Flush(now)
}
