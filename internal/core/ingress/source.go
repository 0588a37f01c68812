package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Source is one life of one source. Calls after it has left are ignored, so its
// frames can never finish a successor's group.
type Source struct {
	table     *Table
	key       sourceKey
	cost      uint32
	process   uint64 // see contract.Identified
	stated    bool   // likewise
	outlasted uint64 // the last process that was refused its name
	unnamed   bool   // its name is this relay's choice
	puller    contract.Puller
	came      time.Time // zero once it has taken a lost source's place
	connected time.Time
	changed   time.Time // when one of its state tracks last did
	refused   bool      // by the line-up, or for its timing
	gone      bool
	declared  map[string]media.Declaration // by track
	reached   map[string]media.Seq         // likewise, for Config.Reached
	silence

	trial    *trial    // nil once it is over
	admitted time.Time // after a trial
	held     []*held
}

// track returns the named track if this source is being asked for it.
func (s *Source) track(name string) *track {
	if k := s.table.tracks[s.key][name]; k != nil && k.source == s && k.pulling {
		return k
	}
	return nil
}

// Declare takes what the source says of a track, whether or not anybody wants it. It holds from the track's next Info or group.
func (s *Source) Declare(track string, d media.Declaration) {
	if _, known := s.declared[track]; known || len(s.declared) < media.MaxTracks {
		s.declared[track] = d
	}
	if h := s.heldOf(track); h != nil && !h.retryAt.IsZero() && s.trial != nil {
		h.retryAt, s.trial.due = s.connected, s.connected
	}
}

// Info describes a track.
func (s *Source) Info(track string, info media.Info) {
	if h := s.heldOf(track); h != nil {
		h.info = info
		s.hold(h, 0, func() { s.Info(track, info) })
	} else if k := s.track(track); k != nil && info.Timescale > 0 {
		k.answered = true
		// Edges hear of a period before any group, so that they know a track that starts silent for one that never rests.
		if k.describe(info); k.report.Basis == media.Declared || k.holdsEvents() {
			k.unsent = true
			k.later()
		}
	}
}

// Begin opens a group.
func (s *Source) Begin(now time.Time, track string, seq media.Seq) {
	if h := s.heldOf(track); h != nil {
		h.begun = true
		s.checkClock(now, h, seq)
		s.hold(h, 0, func() { s.Begin(now, track, seq) })
	} else if k := s.track(track); k != nil {
		k.begin(now, seq)
		_, known := s.reached[track]
		if !k.feed.HoldsState() && !k.holdsEvents() && (known || len(s.reached) < media.MaxTracks) { // edges number those others in their own way
			s.reached[track] = max(s.reached[track], seq)
		}
	}
}

// Born gives the birth of a group that has no frames yet.
func (s *Source) Born(track string, seq media.Seq, born time.Time) {
	if h := s.heldOf(track); h != nil {
		s.hold(h, 0, func() { s.Born(track, seq, born) })
	} else if k, g := s.group(track, seq); g != nil && g.Frames == 0 {
		g.Stated, g.lay = born, k.clock.Period() == 0 && !k.feed.HoldsState()
	}
}

// Covers follows Born, with the most by which that birth followed the group's start, or 0.
func (s *Source) Covers(track string, seq media.Seq, cover time.Duration) {
	if h := s.heldOf(track); h != nil {
		s.hold(h, 0, func() { s.Covers(track, seq, cover) })
	} else if k, g := s.group(track, seq); g != nil && g.Frames == 0 {
		k.cover.stated = min(cover, k.clock.Period())
	}
}

// Frame adds a frame to an open group.
func (s *Source) Frame(now time.Time, track string, seq media.Seq, f media.Frame) {
	if h := s.heldOf(track); h != nil {
		if s.hold(h, len(f), func() { s.Frame(now, track, seq, f) }); s.trial != nil && track == catalog.Track {
			s.trial.catalog = f
			s.try(now)
		}
	} else if k, g := s.group(track, seq); g != nil {
		if k.feed.HoldsState() {
			s.stateChanged(now)
		} else {
			s.hear(now, k)
		}
		k.frame(now, g, f)
	}
}

// End finishes an open group.
func (s *Source) End(now time.Time, track string, seq media.Seq) {
	if h := s.heldOf(track); h != nil {
		if s.hold(h, 0, func() { s.End(now, track, seq) }); s.trial != nil && track != catalog.Track {
			s.trial.wholeAt = cmp.Or(s.trial.wholeAt, now)
		}
	} else if k, g := s.group(track, seq); g != nil {
		k.end(now, g)
	}
}

// Abort gives up an open group.
func (s *Source) Abort(now time.Time, track string, seq media.Seq) {
	if h := s.heldOf(track); h != nil {
		s.hold(h, 0, func() { s.Abort(now, track, seq) })
	} else if k, g := s.group(track, seq); g != nil {
		k.abort(now, g)
	}
}

func (s *Source) group(name string, seq media.Seq) (*track, *group) {
	k := s.track(name)
	if k == nil {
		return nil, nil
	}
	for _, g := range k.open {
		if g.Seq == seq && !g.ended() {
			return k, g
		}
	}
	return nil, nil
}

// TrackOver ends a subscription. One that was refused or reset is tried again. So is one that
// was finished though the track has had no group, since its source may have yet to start it.
func (s *Source) TrackOver(now time.Time, track string, clean bool) {
	if h := s.heldOf(track); h != nil && !h.begun {
		h.retryAt = now.Add(repullAfter)
	} else if h != nil {
		s.hold(h, 0, func() { s.TrackOver(now, track, clean) })
	} else if k := s.track(track); k != nil {
		k.over(now, clean && k.hadGroup() && !s.table.cfg.Lost(s.key.channel))
	}
}

// Leave ends this life and withdraws the source. Its session alone judges whether that is clean.
func (s *Source) Leave(now time.Time, clean bool) {
	if s.trial != nil && clean && s.rival(now) == nil && s.verdict(now) == contest.Admit {
		s.pass(now) // its finish is news
	}
	if s.trial != nil {
		s.dismiss()
	}
	if s.handOver(now); s.gone {
		return
	}
	cfg := &s.table.cfg
	withdraw := cfg.Withdraw
	if clean || s.table.succeed(s) {
		withdraw = cfg.Finish
	} else if s.unnamed {
		s.table.vacate(now, s)
	}
	if clean && cfg.Reached != nil {
		cfg.Reached(s.key.channel, s.key.name, s.reached)
	}
	if s.refused && s.heard.IsZero() && cfg.Void != nil {
		cfg.Void(s.key.channel, s.key.name)
	}
	s.detach(now, clean && !cfg.Lost(s.key.channel))
	withdraw(now, s.key.channel, s.key.name)
}

func (s *Source) detach(now time.Time, clean bool) {
	t := s.table
	s.gone = true
	delete(t.sources, s.key)
	t.channels[s.key.channel] = slices.DeleteFunc(t.channels[s.key.channel], func(other *Source) bool { return other == s })
	if len(t.channels[s.key.channel]) == 0 {
		delete(t.channels, s.key.channel)
	}
	p, ok := s.puller.(contract.Recounter)
	countOver := ok && p.CountOver()
	for _, k := range t.tracksOf(s.key) {
		for s.refused && len(k.open) > 0 {
			k.abort(now, k.open[0])
		}
		k.report.AsOf = k.asOf(now)
		k.source, k.endedAlone = nil, k.endedAlone && !clean
		if k.over(now, clean || k.report.State == wire.Ended); countOver {
			k.guess.CountOver()
			k.clock.CountOver()
			k.whole = wire.Report{}
		}
	}
}
