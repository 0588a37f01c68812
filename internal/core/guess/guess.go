// Package guess estimates what a source has not declared: its tracks' periods, when each
// group began, and whether it is whole. Frames go in, and those three come out.
//
// It dates only tracks that have no clock, where the operator allows that. It is frozen: a source that
// its rules get wrong should declare, and package clock then dates it.
package guess

import (
	"cmp"
	"iter"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// backlogWindow: a new subscription may open with a burst of old groups, and
	// only the newest shows how old the others are. None is finished until then.
	backlogWindow = 40 * time.Millisecond
	// reopenAfter: until numbers tell the time, what follows such a silence is
	// treated like a subscription's opening burst.
	reopenAfter = 2500 * time.Millisecond
	// wakeWindow is how long a relay may take to read what waited while it was paused.
	wakeWindow = 500 * time.Millisecond
)

// Track estimates for one track of one source, over all its connections. The caller keeps the exported fields up to date.
type Track struct {
	Info     media.Info
	Gap      time.Duration     // see wire.Report
	Video    bool              // by its name
	Siblings iter.Seq[Sibling] // the source's tracks that are live

	timing    media.Timing
	live      bool          // this subscription has begun a group of its present count
	firstData time.Time     // of this subscription, or since it was reopened
	paced     bool          // the frames of a group have been seen to come one by one
	woke      time.Time     // from a pause that its first data may have waited through,
	waited    time.Duration // of this length
	flooded   time.Time     // groups that had begun by then came side by side, as a backlog's do
	opening   opening
	flood     flood
	held      held
	timeline  timeline
	capture   capture
	cadence   cadence
	clock     clock
	debt      debt
	slowing   slowing
	habit     habit
	doubt     doubt
	sparse    bool // see noteRest
}

// Timing returns the track's period, as far as it is known.
func (k *Track) Timing() media.Timing { return k.timing }

// Leeway returns the most that births can be late by, if the source was seen to count afresh. See wire.Report.
func (k *Track) Leeway() time.Duration { return k.clock.leeway }

// Settles returns when the burst that may open a subscription is over.
func (k *Track) Settles() time.Time { return k.firstData.Add(backlogWindow) }

// Opening reports whether that burst may still be coming. No group can be dated until it is over.
func (k *Track) Opening(now time.Time) bool { return now.Sub(k.firstData) < backlogWindow }

// Subscribed starts a subscription, whose timestamps may start anew.
func (k *Track) Subscribed() {
	k.live, k.timing, k.firstData, k.woke, k.timeline = false, media.Timing{}, time.Time{}, time.Time{}, timeline{}
	k.slowing, k.opening, k.flood = slowing{}, opening{}, flood{}
	k.clock.newLife()
}

// Over ends a subscription, which is clean if the source finished the track.
func (k *Track) Over(clean bool) {
	if k.live = false; clean && k.cadence.ended() {
		k.clock.seqAt = time.Time{}
	}
}

// Recounted says that the source has started its numbers again.
func (k *Track) Recounted() { k.live, k.clock.seqAt, k.slowing = false, time.Time{}, slowing{} }

// Paused takes a time for which this relay was not running. A subscription that had shown nothing
// before, or neither timestamps nor a period, has no measure of how long its data waited.
func (k *Track) Paused(now time.Time, asleep time.Duration) {
	if k.firstData.IsZero() || now.Sub(k.firstData) <= asleep || k.unstamped() && !k.cadence.steady {
		k.woke, k.waited = now, asleep
	}
}

// Frame takes a frame's timestamp. alone says that no other group is open. A group's first frame is followed by Begin.
func (k *Track) Frame(now time.Time, g *Group, sent time.Duration, alone bool) {
	stamp := k.place(now, g, sent)
	if g.frames == 0 {
		k.noteFlood(now, g)
	}
	k.noteSilence(now, g, stamp, alone)
	k.noteRest(now, g, alone)
	g.still = k.noteStill(now, g, alone)
	if g.count(stamp); g.frames == 1 {
		return
	}
	if stamp > g.last && (k.unstamped() || stamp-g.last < maxFrameStep) {
		g.reach(stamp)
		if g.seq < k.clock.seq { // none of its frames can be newer than those of the group that overtook it
			stamp = min(stamp, k.clock.highest)
		}
		k.clock.frame(now, stamp)
	}
	k.advance(now, g)
}

func (k *Track) advance(now time.Time, g *Group) {
	k.noteGain(now)
	k.clock.advance(g, &k.cadence)
	g.burst.frame(g, k.Opening(now))
	g.joined = g.opening && now.After(k.Settles())
	k.paced = k.paced || g.moves > 2

	// A group that outlasts every budget is never delivered, so say how long it is getting.
	// One with no more frames than usual has only stalled.
	outgrown := g.frames > k.cadence.frames*3/2
	if span := g.length(); outgrown && span > max(k.timing.Period, 2*time.Second)+time.Second {
		k.timing = media.Timing{Period: span.Truncate(time.Microsecond)}
	}
}

// place returns where on the timeline a frame of g lies.
func (k *Track) place(now time.Time, g *Group, sent time.Duration) time.Duration {
	if step, ok := k.timeline.stepTo(sent, g); ok {
		k.capture.frame(step, g, k.Info)
	}
	k.timeline.arrivals = k.Info.Unstamped
	stamp := k.timeline.place(now, sent, g, &k.clock, &k.cadence, k.Settles())
	g.captured = k.capture.proven() && !k.timeline.blind
	return stamp
}

// noteSilence takes a frame, which may end a silence that numbers can't measure yet. alone says that no other group is open.
func (k *Track) noteSilence(now time.Time, g *Group, stamp time.Duration, alone bool) {
	if k.opening.silent(now, k.clock.heardAt, g) {
		k.firstData, k.opening.resumed = now, now
	}
	silence := now.Sub(k.clock.heardAt)
	if k.cadence.steady || silence <= minSilence || k.clock.heardAt.IsZero() {
		return
	}
	between := !k.clock.fresh && alone && g.seq == k.clock.seq+1
	if between && k.unstamped() {
		g.rest, g.usualRest = silence, (silence-k.clock.latest.rest).Abs() < silence/4
	}
	if k.paced && silence > reopenAfter && !g.usualRest {
		k.firstData = now
	}
	// A silence between groups that leaves a turn of a likely length is far more often a rest than a stall.
	if turn := now.Sub(k.clock.seqAt); between && turn <= reopenAfter {
		if g.captured {
			turn = min(turn, stamp-k.clock.first)
		}
		k.clock.early.rest, k.clock.early.turn = silence, turn
	} else if (k.unstamped() || k.clock.fresh) && k.cadence.mayBeEven() {
		k.clock.early.owed += silence
	}
}

// unstamped reports whether the track's frames are dated by their arrival.
func (k *Track) unstamped() bool { return k.Info.Unstamped || k.timeline.blind }

// Begin returns the birth of a group that has had its first frame, or has ended without one.
func (k *Track) Begin(now time.Time, g *Group) time.Time {
	g.arrived = now
	if k.firstData.IsZero() {
		k.firstData = now
		k.opening.ends = k.Settles()
	}
	g.opening = k.Opening(now)
	k.noteBlindBacklog(now, g)
	if !k.live && (g.seq < k.debt.seq || now.Sub(k.clock.heardAt) > lateForGood) {
		k.debt = debt{} // a new life owes what the old one did only if it goes on from there
	}
	g.born = k.clock.begin(now, g, &k.cadence)
	k.opening.counted = k.opening.counted || g.counted
	if k.doubt.is(maybeRest) {
		k.doubt.settle(0) // it has come sooner than usual
	}
	if g.numbered && g.still >= lateAt && k.mayRest() {
		k.raise(now, g, maybeStill, min(g.still, k.clock.byStamp(g.first).Sub(g.born)), stillShows)
	}
	k.chargeDebt(now, g)
	k.chargeSlowing(now, g)
	k.doubt.extend(now, g)
	if !k.live {
		k.live = true
		k.publishCadence()
	}
	if g.frames > 0 {
		k.advance(now, g)
	}
	return g.born
}

// Datable reports whether enough is known of a group that has ended to say when it began. It precedes Finish.
func (g *Group) Datable() bool {
	return !g.undatable && (g.inSegment() || (!g.backlog || !g.rushed()) && g.burst.date(g)) || g.counted
}

// Estimate is what is thought of a group that has ended.
type Estimate struct {
	Born     time.Time // when it most likely began
	Earliest time.Time // the same, less what noise and this relay's pauses may hide
	Short    bool      // it was finished early
}

// Finish judges a group that has ended. lag is how far edges have seen the source behind another.
func (k *Track) Finish(now time.Time, g *Group, lag time.Duration) Estimate {
	if k.unstamped() && g.frames > 1 && k.clock.seq > g.seq+1 {
		k.flooded = k.clock.came
	}
	g.gridded, g.abreast = g.onGrid(k.Info), !g.arrived.After(k.flooded)
	short := k.cadence.finish(g, k.unstamped(), &k.clock.early)
	if k.events() {
		k.clock.early.owed = 0 // the silences were rests
	}
	born := k.clock.finish(cmp.Or(g.ended, now), g, &k.cadence)
	k.clock.lag = lag
	k.publishCadence()
	g.born = k.flood.date(g, born.Add(-k.cadence.noise))
	g.born = g.born.Add(-k.held.charge(g, born, &k.cadence, k.unstamped()))
	if g.inSegment() && g.segment.Before(g.born) {
		g.born, born = g.segment, g.segment
	}
	// A backlog that waited through a pause ends at the live edge only if its source keeps pace.
	if since := now.Sub(k.woke); since < wakeWindow || since < lateForGood && k.clock.lastLate >= lateAt {
		counted := time.Duration(0) // as a silence
		if k.unstamped() && !g.burst.undated() {
			counted = min(g.arrived.Sub(g.born), k.waited)
		}
		g.born = g.born.Add(counted - k.waited)
	} else {
		k.woke = time.Time{}
	}
	return Estimate{Born: born, Earliest: g.born, Short: short}
}

func (k *Track) publishCadence() {
	k.timing = media.Timing{Period: k.cadence.period.Truncate(time.Microsecond), Steady: k.cadence.steady}
	if k.events() {
		k.timing = media.Timing{}
	}
}
