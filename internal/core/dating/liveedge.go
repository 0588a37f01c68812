package dating

import (
	"cmp"
	"slices"
	"time"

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
	events    bool
	single    bool // that group was one frame of video or sound
	playing   bool // viewers have not just joined, or come back
	// agreed is the leeway of each restarted count that has been in step with another source's.
	agreed map[SourceID]time.Duration
	beats  map[SourceID]pastBeat // on a track of events

	Since, Latest time.Time // the run of progress that has been watched without a break
	paired        bool      // the track has had two sources
	sighted       bool      // some clock has been
	uneven        bool      // its groups have differed in length since all its sources last ran
	told          bool      // see toldOfLead
	inDoubt       bool      // a source whose lead is unknown may be the earliest
	watched       bool      // another edge had measured the pair when this one came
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

// bornBy returns the latest time at which seq can have begun, going by k.
func (e *Edge) bornBy(k *Clock, seq media.Seq) (time.Time, bool) {
	born, ok := e.byCount(k, seq)
	born = born.Add(k.LackedSince(seq))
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
	born := own
	for _, k := range e.clocks {
		at, ok := e.bornBy(k, seq)
		if !ok || k.misaligned {
			continue
		}
		if at = at.Add(k.numberedAheadAt(of, seq)); k.leftUndeclared(of, seq) {
			at = k.Born.Add(of.feed.At - k.feed.At + own.Sub(of.Born))
		}
		if at.Before(born) {
			born = at
		}
	}
	return born
}

// Age returns how long ago a group began, given when one source says that it did.
func (e *Edge) Age(now time.Time, of *Clock, seq media.Seq, own time.Time) time.Duration {
	return now.Sub(e.Born(of, seq, own))
}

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
