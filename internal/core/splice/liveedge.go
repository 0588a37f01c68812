package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// countLasts is how long a source's count goes on telling the time after its
	// last progress. It matches the time for which a late source must keep pace
	// before its ingress calls it live.
	countLasts = 20 * time.Second
	// longGroup is more than a frame of sound lasts.
	longGroup = 250 * time.Millisecond
	// Until a track has shown its period, it is taken to have the usual one, and no less than the least.
	guessedPeriod = 2 * time.Second
	leastPeriod   = 10 * time.Millisecond
	maxClocks     = 32
	// forever is longer than any budget, and safe to add to a time.
	forever = 1000 * time.Hour
)

// mark ties a group number to a time.
type mark struct {
	seq  media.Seq
	born time.Time
}

// cadence is the usual length of groups, and whether they keep to it.
type cadence struct {
	period   time.Duration // 0 until a group has been finished
	steady   bool
	declared bool
}

// clock is where one life of a source has got to.
type clock struct {
	mark
	cadence
	own        cadence      // as its ingress reports it
	stride     media.Stride // the track's
	source     sourceID
	life       wire.Life
	first      mark
	onPace     mark // since which it has neither gained nor lost time
	past       []mark
	heir       heir
	fellBehind time.Time // when its own dates last showed it late
	appeared   time.Time
	opening    opening
	found      *clock // the live edge when it appeared; see Splicer.reinstate
	reinstated time.Time
	leeway     time.Duration // see wire.Report
	shift      time.Duration // see longFrame
	covered    bool          // its ingress has given its cover
	progress   time.Time     // when seq last rose, or was finished
	whole      bool
	withdrawn  bool // its ingress gave a period, and has found that its groups are events
	unstamped  bool
	recounted  bool // its ingress knows that it does not go on from the source's last life
	misaligned bool
	witnessed  bool // it has been in step with another source
	outvoted   bool // see Splicer.outvote
	hurried    bool // its ingress has taken a backlog's pace for its period
	wasLate    bool // it has been known to trail the live edge by more than skew
	sighted    bool // it has been seen to keep time, within the allowed skew of the live edge
}

// liveEdge knows when each group began at the earliest source. A source's own
// timestamps can't show that it has been behind from the start; another's
// numbers can, even for a while after that other has died.
type liveEdge struct {
	clocks []*clock
	cadence
	stride    media.Stride
	cover     time.Duration // how long before its birth a group's age begins
	step      time.Duration // between the frames of the last group delivered
	unstamped bool          // period is by arrival times, so its source may only be running slow
	supplier  wire.Life     // of the last group delivered
	single    bool          // that group was one frame of video or sound
	playing   bool          // viewers have not just joined, or come back
	// agreed is the leeway of each restarted count that has been in step with another source's.
	agreed map[sourceID]time.Duration

	since, latest time.Time // the run of progress that has been watched without a break
	paired        bool      // the track has had two sources
	sighted       bool      // some clock has been
	uneven        bool      // its groups have differed in length since all its sources last ran
	inDoubt       bool      // a source whose lead is unknown may be the earliest
}

func (e *liveEdge) update(now time.Time, source sourceID, r *wire.Report, shift time.Duration) *clock {
	i := slices.IndexFunc(e.clocks, func(k *clock) bool { return k.source == source && k.life == r.Life })
	if i < 0 {
		recounted := e.recounts(source, r)
		e.clocks = slices.DeleteFunc(e.clocks, func(k *clock) bool {
			// A count that had barely begun is abandoned, and one that starts afresh is not late by the last.
			afresh := recounted || timetable.Young(r.Head, k.period) && r.Head <= max(k.seq, 1)
			return k.source.name == source.name && (k.seq <= 1 || afresh && e.offset(k, mark{r.Head, r.Born}) <= farAtStart)
		})
		if len(e.clocks) == maxClocks {
			e.clocks = slices.Delete(e.clocks, 0, 1)
		}
		k := &clock{mark: mark{r.Head, r.Born}, source: source, life: r.Life, first: mark{r.Head, r.Born}, whole: r.Whole, unstamped: r.Unstamped, recounted: recounted, appeared: now, progress: now}
		if r.Period > 0 && r.Born.Add(r.Period).Before(now) {
			k.progress = r.Born.Add(r.Period)
		}
		i, e.clocks = len(e.clocks), append(e.clocks, k)
	}
	k := e.clocks[i]
	if r.Head > k.seq && r.Born.Before(k.progress.Add(-workingSlack)) {
		k.fellBehind = now // this group was due long before the last was finished
	}
	k.opening.update(now, r)
	if r.Head > k.seq || r.Head == k.seq && r.Whole && !k.whole {
		k.progress = now
	}
	if now.Sub(e.latest) > 2*e.likelyPeriod()+workingSlack {
		e.since = now
	}
	if k.progress.After(e.latest) {
		e.latest = k.progress
	}
	if r.Head > k.seq {
		e.inherit(k)
		k.heir = heir{}
	}
	if r.Head >= k.seq { // a slower path to the same source brings older news
		k.mark, k.whole, k.leeway = mark{r.Head, r.Born}, r.Whole, r.Leeway
		k.shift, k.covered = shift, r.Cover > 0
		k.withdrawn = r.Period == 0 && (k.withdrawn || k.own.period > 0)
		k.own = cadence{r.Period, r.Steady, r.Basis == media.Declared}
		k.cadence, k.wasLate = k.own, k.wasLate || max(r.Lag, r.Slip) > outvoteLead
		if !r.Steady || k.born.Sub(k.onPace.born.Add(e.stride.Span(k.onPace.seq, k.seq, r.Period))).Abs() > inStep {
			k.onPace = k.mark
		}
	}
	return k
}

// recounts reports whether the first report of a life is of a restart that its ingress knows of. Each has its own leeway.
// That ingress doesn't know if the source has been at another since it left.
func (e *liveEdge) recounts(source sourceID, r *wire.Report) bool {
	var left time.Time
	for _, k := range e.clocks {
		if k.source != source {
			continue
		}
		if k.leeway == r.Leeway || k.born.After(r.Born) {
			return false
		}
		if k.progress.After(left) {
			left = k.progress
		}
	}
	return r.Leeway > 0 && !left.IsZero() &&
		!slices.ContainsFunc(e.clocks, func(k *clock) bool { return k.source.name == source.name && k.appeared.After(left) })
}

// keptBy reports whether k keeps the track's cadence. A period far shorter than
// timestamps show was learnt from groups that were cut short.
func (e *liveEdge) keptBy(k *clock) bool {
	return k.steady && !e.offRate(k) && (k.period >= e.period-e.period/10 || !e.steady || e.unstamped)
}

// offRate reports whether k's timestamps run at another rate than the track's, and so do its dates: sources cut their groups alike.
func (e *liveEdge) offRate(k *clock) bool {
	slack := e.period / 25
	if e.declared {
		slack = e.period / 100
	}
	return e.steady && !e.unstamped && !k.unstamped && e.period >= longGroup && (k.period-e.period).Abs() > slack
}

// learnPeriod takes the track's cadence from a source that declares one, or else from one that
// is seen to keep to one, or else from any that has finished a group. The active source goes first.
func (e *liveEdge) learnPeriod(active *clock) {
	e.discountSlowness()
	merit := func(k *clock) int {
		switch {
		case k == nil || k.period == 0 || k.misaligned:
			return 0
		case k.declared:
			return 3
		case k.steady:
			return 2
		default:
			return 1
		}
	}
	best := active
	for _, k := range e.clocks {
		if merit(k) > merit(best) {
			best = k
		}
	}
	if merit(best) > 0 {
		e.cadence, e.unstamped = best.cadence, best.unstamped && !best.declared
	} else if active != nil && active.withdrawn && e.period > 0 {
		e.cadence, e.cover = cadence{}, 0
	}
}

// discountSlowness corrects a period by arrival times that shows only that its source has run
// slow. Sources cut their groups alike, so another's that is markedly shorter is the true one.
// A source that stopped some time ago is left alone: an error in the other's would grow with each group.
func (e *liveEdge) discountSlowness() {
	for _, k := range e.clocks {
		k.cadence = k.own
		if !k.unstamped || k.declared || e.latest.Sub(k.progress) > 2*e.likelyPeriod()+workingSlack {
			continue
		}
		for _, other := range e.clocks {
			if its := other.own; its.steady && !other.misaligned && its.period >= longGroup && its.period < k.period-k.period/10 {
				k.cadence = its
			}
		}
	}
}

// span is the usual time from the start of one group to the start of another.
func (e *liveEdge) span(from, to media.Seq) time.Duration { return e.stride.Span(from, to, e.period) }

// project returns when seq begins, if groups keep their usual length from m on.
func (e *liveEdge) project(m mark, seq media.Seq) time.Time { return m.born.Add(e.span(m.seq, seq)) }

// projectBy is project for a date, by a given period. One that was guessed from the last few frames of sound can
// be out by a quarter, which over 20 s would make a live source look stale. So it is taken to be no less than the mean.
func (e *liveEdge) projectBy(m mark, seq media.Seq, period time.Duration) time.Time {
	if seq > m.seq && period < longGroup && !e.declared {
		period = max(period, e.meanPeriod())
	}
	return m.born.Add(e.stride.Span(m.seq, seq, period))
}

// meanPeriod returns the mean length of groups in the longest run of them that has been watched.
func (e *liveEdge) meanPeriod() (mean time.Duration) {
	var most media.Seq
	for _, k := range e.clocks {
		if groups := media.Seq(e.stride.Groups(k.first.seq, k.seq)); groups > most && !k.misaligned {
			most, mean = groups, k.born.Sub(k.first.born)/time.Duration(groups)
		}
	}
	return mean
}

// bornBy returns the latest time at which seq can have begun, going by k.
func (e *liveEdge) bornBy(k *clock, seq media.Seq) (time.Time, bool) {
	born, ok := e.byCount(k, seq)
	if seen, known := k.bornAt(seq); known && seen.Sub(born) > lagStep {
		return seen, true // groups since have been shorter
	}
	if inherited, known := e.byHeir(k, seq); known && (!ok || inherited.Sub(born).Abs() > lagStep) {
		return inherited, true
	}
	return born, ok
}

// byCount is bornBy for groups that keep their length.
func (e *liveEdge) byCount(k *clock, seq media.Seq) (time.Time, bool) {
	switch {
	case e.keptBy(k):
		// By its own period: a small error in another's would grow with each group since k stopped.
		return e.projectBy(k.mark, seq, k.period), true
	case e.steady:
		// How late such a source is is an estimate, which must not make others look late too.
		m, period, took := k.mark, e.period, cmp.Or(min(k.own.period, e.period), e.period)+maxSkew
		if k.steady && e.offRate(k) { // only its arrivals tell
			if took = 0; k.whole {
				took = e.period
			}
			period = max(period, k.period) // groups may have got shorter since it stopped
		}
		if floor := k.progress.Add(-took); m.born.Before(floor) {
			m.born = floor
		}
		return e.projectBy(m, seq, period), true
	case max(k.period, e.period) < longGroup:
	case seq < k.seq && k.life != e.supplier:
		// Of several long groups, all but one can be assumed to be of the usual length.
		// A joiner loses little by waiting for k's own group, so it assumes that of all.
		if e.playing {
			seq = e.stride.Next(seq)
		}
		return e.project(k.mark, seq), true
	case seq > k.seq && e.stride.Groups(k.first.seq, k.seq) <= 2 && !e.playing && e.supplier != 0:
		// An outage came before the track could be steady. What follows it may be a backlog.
		return k.born.Add(e.stride.Span(k.seq, seq, max(k.period, guessedPeriod))), true
	}
	return k.born, seq <= k.seq
}

// born corrects one source's own idea of when a group began.
func (e *liveEdge) born(seq media.Seq, own time.Time) time.Time {
	for _, k := range e.clocks {
		if at, ok := e.bornBy(k, seq); ok && !k.misaligned && at.Before(own) {
			own = at
		}
	}
	return own
}

func (e *liveEdge) age(now time.Time, seq media.Seq, own time.Time) time.Duration {
	return now.Sub(e.born(seq, own))
}

// lagStep is the precision of a reported lag, and what it must change by.
const lagStep = 50 * time.Millisecond

// lag is what to tell k's ingress, for the sake of relays that join after the
// source that it trails has gone. told is the last answer.
func (e *liveEdge) lag(now time.Time, k *clock, told time.Duration) time.Duration {
	switch {
	case k == nil || k.misaligned:
		return 0
	case told > unknownSkew && e.caughtUp(k):
		return wire.NoLag // the last answer may have come after it did, and silence would leave that standing
	case !k.steady && !k.whole:
		return 0
	}
	lag := time.Duration(0)
	for _, other := range e.clocks {
		if other.source != k.source && !other.misaligned && !e.countsApart(k, other) && e.keptBy(other) && now.Sub(other.progress) < e.period+workingSlack {
			at := other.born.Add(e.stride.Span(other.seq, k.seq, other.period))
			if k.steady {
				at = other.born.Add(max(at.Sub(other.born), e.stride.Span(other.seq, k.seq, k.period)))
			} else if k.born.Sub(at) < 2*other.period {
				continue // its first dates are rough, and show only a lag of whole groups
			}
			if !k.covered && k.shift < other.shift {
				at = at.Add(other.shift - k.shift) // its frames may be as long
			}
			lag = max(lag, k.born.Sub(at), wire.NoLag)
		}
	}
	switch {
	case lag == 0 || lag > farFromHistory:
		return 0
	case lag < lagStep/2:
		return wire.NoLag
	case lag <= told+lagStep/2 && lag > told-3*lagStep:
		return told
	default:
		return lag.Truncate(lagStep) + lagStep
	}
}

// caughtUp reports whether k is known to be level with the others, be they running or not.
func (e *liveEdge) caughtUp(k *clock) (level bool) {
	for _, other := range e.clocks {
		if other != k && !other.misaligned && e.keptBy(other) {
			if level = k.leads(other) > -lagStep; !level {
				break
			}
		}
	}
	return level
}

// likelyPeriod is the period, or a guess until the first group ends.
func (e *liveEdge) likelyPeriod() time.Duration { return cmp.Or(e.period, guessedPeriod) }

// expired reports whether k is too old to tell the time. Its source may have stopped up to a
// group after its last progress, so a lead that is only skew counts for that much longer.
// A greater lead does not, as a source that is late for good would wait the longer.
func (s *Splicer) expired(now time.Time, k *clock) bool {
	over := now.Sub(k.progress) - countLasts
	return over > 0 && (over > s.edge.period || !s.edge.steady || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		if !s.progressing(now, c) {
			return false
		}
		at, _ := s.edge.bornBy(k, c.clock.seq)
		return c.clock.born.Sub(at).Abs() > maxSkew+lagStep
	}))
}

// bestProgressing returns the best-ranked route whose source is getting on,
// preferring one that keeps to its own time.
func (s *Splicer) bestProgressing(now time.Time, among []*candidate) *candidate {
	var best *candidate
	for _, c := range among {
		if !s.progressing(now, c) {
			continue
		}
		allowed := s.edge.likelyPeriod() + lateAllowance
		if c.report.Whole {
			allowed += s.edge.likelyPeriod()
		}
		if now.Sub(c.report.Born) < allowed && c.report.Lag < workingSlack {
			return c
		}
		best = cmp.Or(best, c)
	}
	return best
}

func (s *Splicer) progressing(now time.Time, c *candidate) bool {
	return c.live() && c.clock != nil && now.Sub(c.clock.progress) < 2*max(c.clock.period, time.Second)+time.Second
}
