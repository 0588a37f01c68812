package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// countsAgree is how far apart two aligned counts can seem, besides their own slack: the
	// sources' skew, and the time that their records spent on links.
	countsAgree = time.Second
	// clockError is how fast two relays' clocks may part, while each ages a record.
	clockError = 200e-6
	// maxCompared is how many of a channel's sources, best first, are compared with each other. A real
	// channel has two or three, and one with thousands must not cost every relay millions of comparisons.
	maxCompared = 8
)

// source is a route with what its ingress says of it.
type source struct {
	name     string
	route    *status.Route
	recorded bool
	waiting  bool
	tracks   []health.Track
}

func newSource(r *status.Route) source {
	record, recorded := health.Decode(r.Record)
	own := source{r.Source, r, recorded, record.Waiting, record.Tracks}
	if len(r.OwnNames) == 0 {
		return own
	}
	// Its tracks are compared under the channel's names for them.
	s := own
	s.tracks = slices.DeleteFunc(slices.Clone(own.tracks), func(t health.Track) bool {
		_, renamed := r.OwnNames[t.Name]
		return renamed
	})
	for _, name := range slices.Sorted(maps.Keys(r.OwnNames)) {
		if t, has := own.track(r.OwnNames[name]); has {
			t.Name = name
			s.tracks = append(s.tracks, t)
		}
	}
	return s
}

func (s source) track(name string) (health.Track, bool) {
	i := slices.IndexFunc(s.tracks, func(t health.Track) bool { return t.Name == name })
	if i < 0 {
		return health.Track{}, false
	}
	return s.tracks[i], true
}

// hasBegun reports whether the source has sent a whole group of a track that has not stalled since.
func (s source) hasBegun() bool {
	return slices.ContainsFunc(s.tracks, func(t health.Track) bool { return !t.Stalled && !t.Starting })
}

// describe fills in the route's Health and Timing.
func (s source) describe() {
	r := s.route
	if len(s.tracks) == 0 {
		if r.Health = "unknown"; s.waiting {
			r.Health = "stalled"
		}
		return
	}
	if r.Health, r.Timing = "working", "declared"; r.Outshone {
		r.Health = "blank"
	}
	for _, t := range s.tracks {
		if t.Stalled {
			r.Health = "stalled"
		} else if t.Starting && r.Health == "working" {
			r.Health = "unknown"
		}
		if t.Contradiction != "" {
			r.Timing = "contradicted"
		} else if t.Guessed && r.Timing == "declared" {
			r.Timing = "guessed"
		}
	}
}

// diagnosis finds a channel's risks in its sources' health records. Every relay comes to the same.
type diagnosis struct {
	*report.Channel
	entry   lineup.Entry
	now     time.Time
	sources []source
	flows   map[string]bool // by track: whether any source supplies it
	video   map[string]bool // the same, for the video tracks alone

	anyUnknown bool // of the sources, but for those that have only just come
}

// diagnose adds to c what the records say, and completes the routes.
func diagnose(c *report.Channel, routes []status.Route, entry lineup.Entry, now time.Time) {
	d := diagnosis{Channel: c, entry: entry, now: now, flows: map[string]bool{}, video: map[string]bool{}}
	for _, t := range entry.Tracks {
		if t.Continuous() {
			d.flows[t.Name] = false
		}
	}
	for i := range routes {
		s := newSource(&routes[i])
		s.describe()
		for _, mismatch := range s.route.Mismatches {
			d.found(report.Mismatched, "%s", mismatch)
		}
		d.sources = append(d.sources, s)
		for _, t := range s.tracks {
			name := cmp.Or(t.Supplies, t.Name)
			if d.flows[name] = d.flows[name] || !t.Stalled; t.Video {
				d.video[name] = d.flows[name]
			}
			if t.Misfit != "" {
				d.found(report.Mismatched, "The track %s of %s %s, so that source will be refused when it reconnects", t.Name, s.name, t.Misfit)
			}
			if t.Contradiction != "" {
				d.found(report.Contradicted, "%s, track %s: %s", s.name, t.Name, t.Contradiction)
			}
		}
	}
	d.anyUnknown = slices.ContainsFunc(d.sources, func(s source) bool { return d.unknown(s) && !s.route.RecordDue })
	if !d.checkSilence() && !meantToBeAlone(entry) {
		d.checkStandby()
	}
	best := d.sources[:min(len(d.sources), maxCompared)]
	for i, a := range best {
		if what := a.blankness(best); what != "" {
			d.found(report.Blank, "Source %s is blank: %s", a.name, what)
		}
		for _, b := range best[i+1:] {
			d.compare(a, b)
		}
	}
}

func (d diagnosis) found(risk report.Risk, format string, args ...any) {
	d.Risks, d.Reasons = append(d.Risks, risk), append(d.Reasons, fmt.Sprintf(format, args...)+".")
}

// unknown reports whether a source must be given the benefit of the doubt. One that
// is flapping has no record while it is away. One with no tracks, beside another
// that has some, is waiting for its encoder.
func (d diagnosis) unknown(s source) bool {
	if s.recorded {
		return len(d.flows) == 0 && !s.waiting
	}
	return s.route.State != "unstable"
}

// checkSilence looks for tracks that no source supplies, and reports whether that is all of them.
func (d diagnosis) checkSilence() (dark bool) {
	if d.anyUnknown {
		return false
	}
	silent := slices.DeleteFunc(slices.Sorted(maps.Keys(d.flows)), func(name string) bool { return d.flows[name] })
	switch {
	case len(silent) == len(d.flows):
		d.found(report.OffAir, "No source is sending")
		return true
	case !slices.ContainsFunc(d.sources, source.hasBegun): // or a source that keeps restarting would keep clearing the alarm
		d.found(report.OffAir, "No source has sent a whole group yet")
	case len(d.video) > 0 && !slices.Contains(slices.Collect(maps.Values(d.video)), true):
		d.found(report.OffAir, "No source is sending a picture")
		d.Risks = append(d.Risks, report.SilentTrack)
	case slices.ContainsFunc(silent, func(name string) bool { _, listed := d.entry.Track(name); return listed }):
		d.found(report.OffAir, "No source is sending %s", strings.Join(silent, ", "))
		d.Risks = append(d.Risks, report.SilentTrack)
	case len(silent) > 0:
		d.found(report.SilentTrack, "No source is sending %s", strings.Join(silent, ", "))
	}
	return false
}

// checkStandby wants two sources that supply all their tracks, other than those that nobody does.
// One name at two ingresses is one source, which is moving or serves both sides of a cut.
func (d diagnosis) checkStandby() {
	var faults []string
	sound := map[string]bool{}
	for _, s := range d.sources {
		var stalled, starting []string
		for _, t := range s.tracks {
			if t.Stalled && (d.flows[cmp.Or(t.Supplies, t.Name)] || d.anyUnknown) {
				stalled = append(stalled, t.Name)
			} else if t.Starting {
				starting = append(starting, t.Name)
			}
		}
		switch {
		case len(stalled) > 0:
			faults = append(faults, fmt.Sprintf("%s has stalled on %s", s.name, strings.Join(stalled, ", ")))
		case s.route.Outshone:
			faults = append(faults, s.name+" is no standby while it is blank")
		case len(starting) > 0 && len(d.sources) > 1:
			faults = append(faults, fmt.Sprintf("%s has yet to send a whole group of %s", s.name, strings.Join(starting, ", ")))
		case len(s.tracks) > 0 || d.unknown(s):
			sound[s.name] = true
		case s.waiting:
			faults = append(faults, s.name+" is connected, but has had no input")
		case s.recorded:
			faults = append(faults, s.name+" is connected, but has no catalog and declares no track")
		default:
			faults = append(faults, s.name+" keeps disconnecting")
		}
	}
	switch {
	case len(sound) >= 2:
	case len(faults) == 0:
		d.found(report.NoStandby, "%s is the only source", d.sources[0].name)
	default:
		d.found(report.NoStandby, "%s", strings.Join(faults, "; "))
	}
}

// compare looks for what would keep either of two sources from taking over from the other.
func (d diagnosis) compare(a, b source) {
	if len(a.tracks) == 0 || len(b.tracks) == 0 {
		return
	}
	var names []string
	for _, t := range slices.Concat(a.tracks, b.tracks) {
		names = append(names, t.Name)
	}
	slices.Sort(names)
	apart, shifted := 0.0, false
	for _, name := range slices.Compact(names) {
		ta, inA := a.track(name)
		tb, inB := b.track(name)
		// A track with no format is known only from a declaration, which the other source need not make.
		switch {
		case !inB && ta.Format != "":
			d.found(report.Mismatched, "%s lacks the track %s, which %s has", b.name, name, a.name)
		case !inA && tb.Format != "":
			d.found(report.Mismatched, "%s lacks the track %s, which %s has", a.name, name, b.name)
		case ta.Format != tb.Format && ta.Format != "" && tb.Format != "":
			d.found(report.Mismatched, "The track %s is %s from %s, but %s from %s", name, ta.Format, a.name, tb.Format, b.name)
		case inA && inB && !ta.Label().Fits(tb.Label()):
			d.found(report.Mismatched, "The track %s is in %q from %s, but in %q from %s", name, ta.Label(), a.name, tb.Label(), b.name)
		}
		apart = max(apart, d.misalignment(ta.Count, tb.Count, a.route.Recorded, b.route.Recorded))
		shifted = shifted || min(ta.Count.Period, tb.Count.Period) > 0 && ta.Mark.Seq > 0 && tb.Mark.Seq > 0 && (ta.Mark.Shift-tb.Mark.Shift).Abs() > countsAgree
	}
	if apart > 0 {
		d.found(report.Misaligned, "The group numbers of %s and %s are %.0f s apart", a.name, b.name, apart)
	} else if shifted && d.entry.Encoders != media.SharedEncoders && min(d.now.Sub(a.route.Recorded), d.now.Sub(b.route.Recorded)) > shiftsMeet {
		d.found(report.Misaligned, "The feeds of %s and %s have different times, so their groups are in step only by the clock", a.name, b.name)
	}
}

// shiftsMeet is how long two receivers of one feed take to agree on what they add to its times.
const shiftsMeet = 10 * time.Second

// misalignment returns the seconds between two counts, or 0 unless they surely disagree.
func (d diagnosis) misalignment(a, b health.Count, madeA, madeB time.Time) float64 {
	if a.Period <= 0 || b.Period <= 0 {
		return 0
	}
	ageA, ageB := d.now.Sub(madeA), d.now.Sub(madeB)
	doubt := (countsAgree + a.Slack + b.Slack).Seconds() + clockError*max(ageA, ageB).Seconds()
	if apart := a.After(ageA).Apart(b.After(ageB)); apart > doubt {
		return apart
	}
	return 0
}
