package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// A source that may yet be refused is on trial. It has no route, no record and no name, and replaces nobody.
// What it sends meanwhile is held (held.go), so one that passes loses nothing by that.

const (
	// checkWait is how long after a source's first whole group its catalog may come, and still be checked first.
	checkWait = 500 * time.Millisecond
	// strangerWait ends the trial of a source that shows no sign of a catalog, or of any listed track.
	strangerWait = 3 * time.Second
)

// trial is what is known of a source that has not been admitted.
type trial struct {
	catalog media.Frame             // the latest, until it is read
	offers  map[string]lineup.Offer // from the last that was
	due     time.Time               // when it is next looked at
	wholeAt time.Time               // when its first group of media ended
}

// needsTrial reports whether the line-up lists formats. A source is refused for its timing only after some
// seconds, in which none of its groups is passed on, so that needs a trial only where it would replace another.
func (s *Source) needsTrial(now time.Time) bool {
	entry := s.entry()
	return entry.ListsFormats() || s.rival(now) != nil && s.mustShowClock(entry)
}

func (s *Source) entry() lineup.Entry { return s.table.cfg.Entry(s.key.channel) }

func (s *Source) mustShowClock(entry lineup.Entry) bool {
	v, vouches := s.puller.(contract.Voucher)
	return entry.Timing == lineup.Declared && vouches && !v.Content(catalog.Track).Library
}

// rival returns the source that s would replace, if that is sending.
func (s *Source) rival(now time.Time) *Source {
	if old := s.table.sources[s.key]; old != nil && now.Sub(old.heard) < flowsFor && !old.stopped(now) {
		return old
	}
	return nil
}

// evidence names the tracks that a source on trial is asked for.
func (s *Source) evidence(now time.Time) []string {
	entry, names := s.entry(), []string{catalog.Track}
	for _, listed := range entry.Tracks {
		names = append(names, listed.Name)
	}
	for _, k := range s.table.tracksOf(s.key) {
		names = append(names, k.name)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		k := track{table: s.table, name: name, source: s}
		if known := s.table.tracks[s.key][name]; known != nil { // it is asked for as soon as it would be with no trial
			k.dater, k.listed = known.dater, known.listed
		}
		return name != catalog.Track && k.needsCatalog(now, entry)
	})
}

// try ends a source's trial if it can, and otherwise asks for what would.
func (s *Source) try(now time.Time) {
	if err := s.readCatalog(now); err != nil {
		s.refuse(err)
	}
	switch verdict := s.verdict(now); {
	case s.refused:
		s.dismiss()
	case verdict == contest.Refuse:
		s.refuse(contest.ErrShared)
		s.dismiss()
	case verdict == contest.Admit && s.hasPassed(now):
		s.pass(now)
	default:
		for _, name := range s.evidence(now) {
			s.askEarly(now, name)
		}
		if now.Sub(s.connected) > catalogWait { // it may wait hours for its encoder
			s.trial.due = now.Add(listenEvery)
		}
	}
}

// readCatalog returns an error if the source has brought a track that is unlike the listed one.
func (s *Source) readCatalog(now time.Time) error {
	t := s.trial
	if t.catalog == nil || !s.entry().ListsFormats() {
		t.catalog = nil
		return nil
	}
	c, read := s.table.cfg.Parse(now, t.catalog)
	if read {
		t.catalog = nil
	}
	if c == nil {
		return nil
	}
	t.offers = lineup.Offers(c)
	return s.entry().Fit(t.offers).Refusal(nil)
}

// hasPassed reports whether the source has shown that it won't be refused, or has had its time to.
// While a rival sends there is no hurry, so a catalog that lacks a listed track is given time to grow.
func (s *Source) hasPassed(now time.Time) bool {
	t, entry := s.trial, s.entry()
	waited := func(d time.Duration) bool { return !t.wholeAt.IsZero() && now.Sub(t.wholeAt) >= d }
	if t.catalog != nil {
		return false
	}
	if s.rival(now) == nil {
		_, promised := s.declared[catalog.Track]
		answered := slices.ContainsFunc(s.held, func(h *held) bool { return h.info.Timescale != 0 })
		stranger := !promised && !answered && now.Sub(s.connected) >= strangerWait
		return !entry.ListsFormats() || len(t.offers) > 0 || waited(checkWait) || stranger
	}
	if slices.ContainsFunc(s.held, func(h *held) bool { return h.unclocked }) {
		return false
	}
	unshown := func(k *track) bool {
		h := s.heldOf(k.name)
		return k.continuous() && (h == nil || !h.begun)
	}
	clocked := !s.mustShowClock(entry) || !slices.ContainsFunc(s.table.tracksOf(s.key), unshown)
	return clocked && entry.FormatsShown(t.offers) || waited(unclockedFor)
}

// checkClock takes the start of a group from a source on trial, as the track that it would supply would.
func (s *Source) checkClock(now time.Time, h *held, seq media.Seq) {
	k := s.table.tracks[s.key][h.name]
	if s.trial == nil || k == nil || s.rival(now) == nil || !s.mustShowClock(s.entry()) {
		return
	}
	h.probe = cmp.Or(h.probe, &track{table: s.table, name: h.name, feed: k.feed, source: s})
	h.probe.report.Info = h.info
	h.probe.choose()
	h.unclocked = !h.probe.admits(now, seq) && k.continuous()
}

// pass admits a source that was on trial.
func (s *Source) pass(now time.Time) {
	if err := s.checkRoom(now); err != nil {
		s.refuse(err)
		s.dismiss()
		return
	}
	s.trial, s.admitted = nil, now
	s.table.admit(now, s)
}

// dismiss ends the life of a source on trial, of which nothing is left.
func (s *Source) dismiss() {
	for _, h := range slices.Clone(s.held) {
		s.release(h)
	}
	s.gone, s.trial = true, nil
}

// tryAll goes on with each trial, and hands over what those that have passed sent during theirs.
func (t *Table) tryAll(now time.Time) {
	for _, s := range t.newcomers {
		if s.trial != nil && !now.Before(s.trial.due) {
			s.try(now)
		}
		s.handOver(now)
	}
	t.newcomers = slices.DeleteFunc(t.newcomers, func(s *Source) bool { return s.trial == nil && len(s.held) == 0 })
}

// onTrial returns those of a channel's sources that are.
func (t *Table) onTrial(channel string) (sources []*Source) {
	for _, s := range t.newcomers {
		if s.trial != nil && s.key.channel == channel {
			sources = append(sources, s)
		}
	}
	return sources
}
