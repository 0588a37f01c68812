package dating

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// CountLasts is how long a source's count goes on telling the time after its
	// last progress. It matches the time for which a late source must keep pace
	// before its ingress calls it live.
	CountLasts = 20 * time.Second
	// LongGroup is more than a frame of sound lasts.
	LongGroup = 250 * time.Millisecond
	// GuessedPeriod is a track's until it has shown one.
	GuessedPeriod = 2 * time.Second
	// No period is less than leastPeriod.
	leastPeriod = 10 * time.Millisecond
	maxClocks   = 32
	// OutageAfter is how long viewers go without a group before they count as new.
	OutageAfter = 6 * time.Second
	// WorkingSlack is how far behind the live edge a working route may finish
	// groups: the sources' skew, the path, and jitter.
	WorkingSlack = time.Second
	// LateAllowance is how much later than usual a route may be and count as punctual.
	LateAllowance = 150 * time.Millisecond
	// AnswerWithin is how long a route has to send its first frame when asked.
	AnswerWithin = 350 * time.Millisecond
	// FirstTransit is the most that a path is taken to need until it has shown more.
	FirstTransit = 150 * time.Millisecond
	maxSkew      = media.MaxSkew
	// UnknownSkew is how far aligned sources may be apart, with their paths.
	UnknownSkew = maxSkew + FirstTransit
	// Forever is longer than any budget, and safe to add to a time.
	Forever = 1000 * time.Hour
)

// Mark ties a group number to a time.
type Mark struct {
	Seq  media.Seq
	Born time.Time
}

// cadence is the usual length of groups, and whether they keep to it.
type cadence struct {
	Period   time.Duration // 0 until a group has been finished
	Steady   bool
	Declared bool
}

// Clock is where one life of a source has got to.
type Clock struct {
	Mark
	cadence
	own        cadence      // as its ingress reports it
	Stride     media.Stride // the track's
	Source     SourceID
	Life       wire.Life
	First      Mark
	onPace     Mark // since which it has neither gained nor lost time
	past       []Mark
	lengths    []wire.Length // of its latest groups
	feed       wire.FeedTime // of its mark
	heir       heir
	fellBehind time.Time // when its own dates last showed it late
	Appeared   time.Time
	opening    opening
	found      *Clock // the live edge when it appeared; see Edge.reinstate
	reinstated time.Time
	behind     time.Duration // see Edge.behind
	behindAt   uint64
	leeway     time.Duration // see wire.Report
	Shift      time.Duration // see longFrame
	covered    bool          // its ingress has given its cover
	progress   time.Time     // when seq last rose, or was finished
	whole      bool
	vouched    bool // its dates go by timestamps that are known to be the media's
	withdrawn  bool // its ingress gave a period, and has found that its groups are events
	Unstamped  bool
	recounted  bool // its ingress knows that it does not go on from the source's last life
	misaligned bool
	witnessed  bool // it has been in step with another source
	outvoted   bool // see Edge.outvote
	hurried    bool // its ingress has taken a backlog's pace for its period
	wasLate    bool // it has been known to trail the live edge by more than skew
	sighted    bool // it has been seen to keep time, within the allowed skew of the live edge
}

// Edge knows when each group began at the earliest source. A source's own
// timestamps can't show that it has been behind from the start; another's
// numbers can, even for a while after that other has died.
type Edge struct {
	// Feeds are the track's, in the splicer's order.
	Feeds []*Feed

	track     Track
	position  *Position
	active    *Feed   // as of this step
	changes   uint64  // counts the calls that can change a date
	comparing bool    // one of them is under way
	overrun   groupID // see AwaitsMeasure

	clocks []*Clock
	cadence
	Stride    media.Stride
	Cover     time.Duration // how long before its birth a group's age begins
	step      time.Duration // between the frames of the last group delivered
	Unstamped bool          // period is by arrival times, so its source may only be running slow
	supplier  wire.Life     // of the last group delivered
	single    bool          // that group was one frame of video or sound
	playing   bool          // viewers have not just joined, or come back
	// agreed is the leeway of each restarted count that has been in step with another source's.
	agreed map[SourceID]time.Duration

	Since, Latest time.Time // the run of progress that has been watched without a break
	paired        bool      // the track has had two sources
	sighted       bool      // some clock has been
	uneven        bool      // its groups have differed in length since all its sources last ran
	inDoubt       bool      // a source whose lead is unknown may be the earliest
}

// Hear sets c's clock by its Report.
func (e *Edge) Hear(now time.Time, c *Feed) {
	e.changes++
	source, r, shift := c.Source, &c.Report, c.Shift
	i := slices.IndexFunc(e.clocks, func(k *Clock) bool { return k.Source == source && k.Life == r.Life })
	if i < 0 {
		recounted := e.recounts(source, r)
		e.clocks = slices.DeleteFunc(e.clocks, func(k *Clock) bool {
			// A count that had barely begun is abandoned, and one that starts afresh is not late by the last.
			afresh := recounted || timetable.Young(r.Head, k.Period) && r.Head <= max(k.Seq, 1)
			return k.Source.Name == source.Name && (k.Seq <= 1 || afresh && e.offset(k, Mark{r.Head, r.Born}) <= farAtStart)
		})
		if len(e.clocks) == maxClocks {
			e.clocks = slices.Delete(e.clocks, 0, 1)
		}
		k := &Clock{Mark: Mark{r.Head, r.Born}, Source: source, Life: r.Life, First: Mark{r.Head, r.Born}, whole: r.Whole, Unstamped: r.Unstamped, recounted: recounted, Appeared: now, progress: now}
		if r.Period > 0 && r.Born.Add(r.Period).Before(now) {
			k.progress = r.Born.Add(r.Period)
		}
		i, e.clocks = len(e.clocks), append(e.clocks, k)
	}
	k := e.clocks[i]
	if r.Head > k.Seq && r.Born.Before(k.progress.Add(-WorkingSlack)) {
		k.fellBehind = now // this group was due long before the last was finished
	}
	k.opening.update(now, r)
	k.noteLength(r.Ended)
	if r.Head > k.Seq || r.Head == k.Seq && r.Whole && !k.whole {
		k.progress = now
	}
	if now.Sub(e.Latest) > 2*e.LikelyPeriod()+WorkingSlack {
		e.Since = now
	}
	if k.progress.After(e.Latest) {
		e.Latest = k.progress
	}
	if r.Head > k.Seq {
		e.inherit(k)
		k.heir = heir{}
	}
	if r.Head >= k.Seq { // a slower path to the same source brings older news
		k.Mark, k.whole, k.leeway, k.feed = Mark{r.Head, r.Born}, r.Whole, r.Leeway, r.Feed
		k.Shift, k.covered, k.vouched = shift, r.Cover > 0, r.Basis == media.Stamped
		k.withdrawn = r.Period == 0 && (k.withdrawn || k.own.Period > 0)
		k.own = cadence{r.Period, r.Steady, r.Basis == media.Declared}
		k.cadence, k.wasLate = k.own, k.wasLate || max(r.Lag, r.Slip) > outvoteLead
		if !r.Steady || k.Born.Sub(k.onPace.Born.Add(e.Stride.Span(k.onPace.Seq, k.Seq, r.Period))).Abs() > InStep {
			k.onPace = k.Mark
		}
	}
	c.Clock = k
}

// recounts reports whether the first report of a life is of a restart that its ingress knows of. Each has its own leeway.
// That ingress doesn't know if the source has been at another since it left.
func (e *Edge) recounts(source SourceID, r *wire.Report) bool {
	var left time.Time
	for _, k := range e.clocks {
		if k.Source != source {
			continue
		}
		if k.leeway == r.Leeway || k.Born.After(r.Born) {
			return false
		}
		if k.progress.After(left) {
			left = k.progress
		}
	}
	return r.Leeway > 0 && !left.IsZero() &&
		!slices.ContainsFunc(e.clocks, func(k *Clock) bool { return k.Source.Name == source.Name && k.Appeared.After(left) })
}

// keptBy reports whether k keeps the track's cadence. A period far shorter than
// timestamps show was learnt from groups that were cut short.
func (e *Edge) keptBy(k *Clock) bool {
	return k.Steady && !e.offRate(k) && (k.Period >= e.Period-e.Period/10 || !e.Steady || e.Unstamped)
}

// offRate reports whether k's timestamps run at another rate than the track's, and so do its dates: sources cut their groups alike.
func (e *Edge) offRate(k *Clock) bool {
	slack := e.Period / 25
	if e.Declared {
		slack = e.Period / 100
	}
	return e.Steady && !e.Unstamped && !k.Unstamped && e.Period >= LongGroup && (k.Period-e.Period).Abs() > slack
}

// learnPeriod takes the track's cadence from a source that declares one, or else from one that
// is seen to keep to one, or else from any that has finished a group. The active source goes first.
func (e *Edge) learnPeriod(active *Clock) {
	e.discountSlowness()
	merit := func(k *Clock) int {
		switch {
		case k == nil || k.Period == 0 || k.misaligned:
			return 0
		case k.Declared:
			return 3
		case k.Steady:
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
		e.cadence, e.Unstamped = best.cadence, best.Unstamped && !best.Declared
	} else if active != nil && active.withdrawn && e.Period > 0 {
		e.cadence, e.Cover = cadence{}, 0
	}
}

// discountSlowness corrects a period by arrival times that shows only that its source has run
// slow. Sources cut their groups alike, so another's that is markedly shorter is the true one.
// A source that stopped some time ago is left alone: an error in the other's would grow with each group.
func (e *Edge) discountSlowness() {
	for _, k := range e.clocks {
		k.cadence = k.own
		if !k.Unstamped || k.Declared || e.Latest.Sub(k.progress) > 2*e.LikelyPeriod()+WorkingSlack {
			continue
		}
		for _, other := range e.clocks {
			if its := other.own; its.Steady && !other.misaligned && its.Period >= LongGroup && its.Period < k.Period-k.Period/10 {
				k.cadence = its
			}
		}
	}
}

// Span is the usual time from the start of one group to the start of another.
func (e *Edge) Span(from, to media.Seq) time.Duration { return e.Stride.Span(from, to, e.Period) }

// Project returns when seq begins, if groups keep their usual length from m on.
func (e *Edge) Project(m Mark, seq media.Seq) time.Time { return m.Born.Add(e.Span(m.Seq, seq)) }

// projectBy is project for a date, by a given period. One that was guessed from the last few frames of sound can
// be out by a quarter, which over 20 s would make a live source look stale. So it is taken to be no less than the mean.
func (e *Edge) projectBy(m Mark, seq media.Seq, period time.Duration) time.Time {
	if seq > m.Seq && period < LongGroup && !e.Declared {
		period = max(period, e.meanPeriod())
	}
	return m.Born.Add(e.Stride.Span(m.Seq, seq, period))
}

// meanPeriod returns the mean length of groups in the longest run of them that has been watched.
func (e *Edge) meanPeriod() (mean time.Duration) {
	var most media.Seq
	for _, k := range e.clocks {
		if groups := media.Seq(e.Stride.Groups(k.First.Seq, k.Seq)); groups > most && !k.misaligned {
			most, mean = groups, k.Born.Sub(k.First.Born)/time.Duration(groups)
		}
	}
	return mean
}

// bornBy returns the latest time at which seq can have begun, going by k.
func (e *Edge) bornBy(k *Clock, seq media.Seq) (time.Time, bool) {
	born, ok := e.byCount(k, seq)
	if seen, known := k.bornAt(seq); known && seen.Sub(born) > LagStep {
		return seen, true // groups since have been shorter
	}
	if inherited, known := e.byHeir(k, seq); known && (!ok || inherited.Sub(born).Abs() > LagStep) {
		return inherited, true
	}
	return born, ok
}

// byCount is bornBy for groups that keep their length.
func (e *Edge) byCount(k *Clock, seq media.Seq) (time.Time, bool) {
	switch {
	case e.keptBy(k):
		// By its own period: a small error in another's would grow with each group since k stopped.
		return e.projectBy(k.Mark, seq, k.Period), true
	case e.Steady:
		// How late such a source is is an estimate, which must not make others look late too.
		m, period, took := k.Mark, e.Period, cmp.Or(min(k.own.Period, e.Period), e.Period)+maxSkew
		if k.Steady && e.offRate(k) { // only its arrivals tell
			if took = 0; k.whole {
				took = e.Period
			}
			period = max(period, k.Period) // groups may have got shorter since it stopped
		}
		if floor := k.progress.Add(-took); m.Born.Before(floor) {
			m.Born = floor
		}
		return e.projectBy(m, seq, period), true
	case max(k.Period, e.Period) < LongGroup:
	case seq < k.Seq && k.Life != e.supplier:
		// Of several long groups, all but one can be assumed to be of the usual length.
		// A joiner loses little by waiting for k's own group, so it assumes that of all.
		if e.playing {
			seq = e.Stride.Next(seq)
		}
		return e.Project(k.Mark, seq), true
	case seq > k.Seq && e.Stride.Groups(k.First.Seq, k.Seq) <= 2 && !e.playing && e.supplier != 0:
		// An outage came before the track could be steady. What follows it may be a backlog.
		return k.Born.Add(e.Stride.Span(k.Seq, seq, max(k.Period, GuessedPeriod))), true
	}
	return k.Born, seq <= k.Seq
}

// Born corrects one source's own idea of when a group began. Its clock may be nil.
func (e *Edge) Born(of *Clock, seq media.Seq, own time.Time) time.Time {
	for _, k := range e.clocks {
		if at, ok := e.bornBy(k, seq); ok && !k.misaligned {
			if at = at.Add(k.numberedAhead(of)); at.Before(own) {
				own = at
			}
		}
	}
	return own
}

// Age returns how long ago a group began, given when one source says that it did.
func (e *Edge) Age(now time.Time, of *Clock, seq media.Seq, own time.Time) time.Duration {
	return now.Sub(e.Born(of, seq, own))
}

// LagStep is the precision of a reported lag, and what it must change by.
const LagStep = 50 * time.Millisecond

// Lag is what to tell k's ingress, for the sake of relays that join after the
// source that it trails has gone. told is the last answer.
func (e *Edge) Lag(now time.Time, k *Clock, told time.Duration) time.Duration {
	switch {
	case k == nil || k.misaligned:
		return 0
	case told > UnknownSkew && e.caughtUp(k):
		return wire.NoLag // the last answer may have come after it did, and silence would leave that standing
	case !k.Steady && !k.whole:
		return 0
	}
	lag := time.Duration(0)
	for _, other := range e.clocks {
		if other.Source != k.Source && !other.misaligned && !e.countsApart(k, other) && e.keptBy(other) && now.Sub(other.progress) < e.Period+WorkingSlack {
			at := other.Born.Add(e.Stride.Span(other.Seq, k.Seq, other.Period))
			if k.Steady {
				at = other.Born.Add(max(at.Sub(other.Born), e.Stride.Span(other.Seq, k.Seq, k.Period)))
			} else if k.Born.Sub(at) < 2*other.Period {
				continue // its first dates are rough, and show only a lag of whole groups
			}
			if !k.covered && k.Shift < other.Shift {
				at = at.Add(other.Shift - k.Shift) // its frames may be as long
			}
			lag = max(lag, k.Born.Sub(at)-other.numberedAhead(k), wire.NoLag)
		}
	}
	switch {
	case lag == 0 || lag > farFromHistory:
		return 0
	case lag < LagStep/2:
		return wire.NoLag
	case lag <= told+LagStep/2 && lag > told-3*LagStep:
		return told
	default:
		return lag.Truncate(LagStep) + LagStep
	}
}

// caughtUp reports whether k is known to be level with the others, be they running or not.
func (e *Edge) caughtUp(k *Clock) (level bool) {
	for _, other := range e.clocks {
		if other != k && !other.misaligned && e.keptBy(other) {
			if level = k.leads(other) > -LagStep; !level {
				break
			}
		}
	}
	return level
}

// LikelyPeriod is the period, or a guess until the first group ends.
func (e *Edge) LikelyPeriod() time.Duration { return cmp.Or(e.Period, GuessedPeriod) }

// expired reports whether k is too old to tell the time. Its source may have stopped up to a
// group after its last progress, so a lead that is only skew counts for that much longer.
// A greater lead does not, as a source that is late for good would wait the longer.
func (e *Edge) expired(now time.Time, k *Clock) bool {
	over := now.Sub(k.progress) - CountLasts
	return over > 0 && (over > e.Period || !e.Steady || slices.ContainsFunc(e.Feeds, func(c *Feed) bool {
		if !c.Progressing(now) {
			return false
		}
		at, _ := e.bornBy(k, c.Clock.Seq)
		return c.Clock.Born.Sub(at).Abs() > maxSkew+LagStep
	}))
}
