package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/wire"
)

// A state track rests, so its own silence says nothing. Its reports tell of the silence of its source's media,
// by which an edge knows that the source may have missed a change. A source with no such media is asked instead.

const (
	// catchUp is how long a source that has woken gets to send the changes that it had waiting.
	catchUp = 500 * time.Millisecond
	// flowsFor is how long a frame shows that its source runs. With an edge's own wait, viewers still have a signal within 10 s.
	flowsFor = 3 * time.Second
	// listenEvery is how often sources are checked for silence.
	listenEvery = 250 * time.Millisecond
	// confirmEvery is how often edges hear that a state still stands.
	confirmEvery = 2 * listenEvery
)

// silence is what a source's media says of whether it is running.
type silence struct {
	heard  time.Time // its last frame
	told   time.Time // the last that Config.Heard was told of
	silent bool
	until  time.Time // when that ends, if frames have come again

	flowed  time.Time // its last frame of a track that never rests
	flowing bool

	beat   wire.Beat
	beatAt time.Time
}

// rests is wire.Report.Rests. A name that nothing lists must first show that it is a track.
func (k *track) rests() bool {
	return k.mayRest && (k.stated || k.report.Life != 0) && k.source != nil && k.source.flowing
}

// listen brings the reports of state tracks, and of those that may rest, up to date.
func (t *Table) listen(now time.Time) {
	var changed []*Source
	for _, s := range t.sources {
		if s.stopped(now) || s.unresponsive(now) {
			s.until = now.Add(catchUp)
		}
		s.sortUnheard(now)
		s.silent = now.Before(s.until)
		s.flowing = !s.silent && now.Sub(s.flowed) < flowsFor
		if s.keepBeat(now); s.owesReport(now) {
			changed = append(changed, s)
		}
	}
	slices.SortFunc(changed, func(a, b *Source) int {
		return cmp.Or(cmp.Compare(a.key.channel, b.key.channel), cmp.Compare(a.key.name, b.key.name))
	})
	for _, s := range changed {
		for _, k := range t.tracksOf(s.key) {
			if k.owesReport(now) {
				k.send(now)
			}
		}
	}
}

// confirms reports whether edges go by when the track's state stood. A catalog must fit the media, so it never waits for that.
func (k *track) confirms() bool { return k.feed.HoldsState() && k.name != catalog.Track }

// asOf is wire.Report.AsOf.
func (k *track) asOf(now time.Time) time.Time {
	switch s := k.source; {
	case !k.confirms():
		return time.Time{}
	case s == nil:
		return k.report.AsOf
	case s.silent || s.gone:
		return s.heard.Add(-s.lateness())
	}
	return k.readUpTo(now).Add(-k.source.lateness())
}

// lateness is that of the source's most punctual media. Its changes of state may be as late.
func (s *Source) lateness() (least time.Duration) {
	found := false
	for _, k := range s.table.tracks[s.key] {
		if d := &k.delay; k.dater != (events{k}) && !d.heard.IsZero() && s.heard.Sub(d.heard) <= k.report.Gap+eventSpan && (!found || d.worst < least) {
			least, found = d.worst, true
		}
	}
	return least
}

// owesReport reports whether what the track last said of its source is out of date.
func (k *track) owesReport(now time.Time) bool {
	r := &k.report
	return r.Silent != k.silent() || r.Rests != k.rests() || r.Beat != k.beat() || r.State == wire.Live && k.asOf(now).Sub(r.AsOf) >= confirmEvery
}

// silent is wire.Report.Silent.
func (k *track) silent() bool {
	return k.source != nil && k.source.silent && k.feed.HoldsState() || k.endedAlone
}

func (s *Source) owesReport(now time.Time) bool {
	for _, k := range s.table.tracks[s.key] {
		if k.owesReport(now) {
			return true
		}
	}
	return false
}

// sortUnheard looks again at the tracks that have had no group, since a catalog or a declaration may have shown them to be of events.
func (s *Source) sortUnheard(now time.Time) {
	var sorted []*track
	for _, k := range s.table.tracks[s.key] {
		if k.pulling && k.report.Life == 0 && k.answered && !k.feed.HoldsState() && (!k.mayRest || !k.stated) {
			if k.choose(); k.mayRest && k.stated {
				sorted = append(sorted, k)
			}
		}
	}
	slices.SortFunc(sorted, func(a, b *track) int { return cmp.Compare(a.name, b.name) })
	for _, k := range sorted {
		k.reportTiming()
		k.send(now)
	}
}

// stopped reports whether the source has sent no frame for longer than is usual, unless all its tracks may rest.
func (s *Source) stopped(now time.Time) bool {
	quiet := now.Sub(s.heard)
	if quiet < wire.SilentAfter {
		return false
	}
	for _, k := range s.table.tracks[s.key] {
		if k.continuous() && quiet > 2*cmp.Or(k.report.Gap, k.report.Period) {
			return true
		}
	}
	return false
}

// continuous reports whether the track is live media that does not rest.
func (k *track) continuous() bool {
	r := &k.report
	return (r.Steady || r.Gap > 0 && r.Gap < wire.SilentAfter) && r.State == wire.Live && !k.feed.HoldsState()
}

// unresponsive asks a source that has state, and no media to show that it is running. It reports whether no answer comes.
func (s *Source) unresponsive(now time.Time) bool {
	pinger, ok := s.puller.(contract.Pinger)
	if !ok || now.Sub(s.heard) < listenEvery {
		return false
	}
	hasState := false
	for _, k := range s.table.tracks[s.key] {
		if k.continuous() {
			return false
		}
		hasState = hasState || k.feed.HoldsState() && k.report.State == wire.Live
	}
	// A question may wait for one round before it is asked.
	return hasState && pinger.Ping() >= wire.SilentAfter-listenEvery
}

// hear takes a frame of a media track.
func (s *Source) hear(now time.Time, k *track) {
	if s.heard = now; !k.mayRest {
		s.flowed = now
	}
	if cfg := &s.table.cfg; cfg.Heard != nil && now.Sub(s.told) >= cfg.HeardEvery {
		s.told = now
		cfg.Heard(s.key.channel, s.key.name)
	}
}
