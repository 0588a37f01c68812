package ingress

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/feed"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/wire"
)

const (
	// MaxOpenGroups is how many of a track's groups may be unfinished at once.
	// One more aborts the oldest.
	MaxOpenGroups = 128
	// reportEvery spaces the reports of tracks that have a group for each frame.
	reportEvery = 100 * time.Millisecond
	// repullAfter is the wait before asking again for a track that was refused.
	repullAfter = time.Second
	// backlogWindow: a new subscription may open with a burst of old groups, and
	// only the newest shows how old the others are. None is finished until then.
	backlogWindow = 40 * time.Millisecond
	// reopenAfter: until numbers tell the time, what follows such a silence is
	// treated like a subscription's opening burst.
	reopenAfter = 2500 * time.Millisecond
	// wakeWindow is how long a relay may take to read what waited while it was paused.
	wakeWindow = 500 * time.Millisecond
)

// track supplies one feed, from whichever life of its source is connected.
type track struct {
	table *Table
	name  string
	feed  *feed.Feed
	timed bool // listed in table.timed

	source   *Source
	pulling  bool
	repullAt time.Time

	open      []*group
	firstData time.Time     // of this subscription, or since it was reopened
	paced     bool          // the frames of a group have been seen to come one by one
	woke      time.Time     // from a pause that its first data may have waited through,
	waited    time.Duration // of this length
	order     order
	timeline  timeline
	capture   capture
	cadence   cadence
	clock     clock
	gaps      gaps
	debt      debt

	report   wire.Report
	reported time.Time
	unsent   bool
}

func (k *track) pull(now time.Time, s *Source) {
	k.source, k.pulling, k.firstData, k.woke = s, true, time.Time{}, time.Time{}
	k.order, k.timeline = order{}, timeline{}
	k.clock.newLife()
	k.report = wire.Report{Info: media.Info{Timescale: 1000}}
	if k.repullAt.IsZero() {
		k.send(now) // a track that was refused stays Away until it shows a group
	}
	k.table.pulls++
	s.puller.Pull(k.name)
}

// over ends the subscription, or says that there is no source to ask.
func (k *track) over(now time.Time, clean bool) {
	for _, g := range k.open {
		g.heldUntil = time.Time{}
	}
	k.finishWaiting(now)
	for len(k.open) > 0 {
		k.abort(now, k.open[0])
	}
	k.pulling, k.repullAt, k.report.State = false, time.Time{}, wire.Away
	if clean {
		k.report.State = wire.Ended
		if k.cadence.ended() {
			k.clock.seqAt = time.Time{}
		}
	} else if k.source != nil {
		k.repullAt = now.Add(repullAfter)
		k.later()
	}
	k.send(now)
}

func (k *track) begin(now time.Time, seq media.Seq) {
	switch k.order.admit(now, seq, k.cadence.period) {
	case repeated:
		return
	case restarted:
		for len(k.open) > 0 {
			k.abort(now, k.open[0])
		}
		k.report.Life, k.clock.seqAt = 0, time.Time{}
	case inOrder:
	}
	g := &group{seq: seq}
	if i := slices.IndexFunc(k.open, func(o *group) bool { return o.slot() == g.slot() }); i >= 0 {
		k.giveUp(now, k.open[i])
	}
	if len(k.open) >= MaxOpenGroups {
		k.giveUp(now, k.open[0])
	}
	k.open = append(k.open, g)
}

func (k *track) giveUp(now time.Time, g *group) {
	if g.ended {
		k.finish(now, g)
	} else {
		k.abort(now, g)
	}
}

func (k *track) frame(now time.Time, g *group, f media.Frame) {
	delta, _, ok := f.Split()
	if !ok {
		k.abort(now, g)
		return
	}
	g.ticks += delta
	stamp := k.place(now, g)
	k.noteSilence(now, g)
	if g.count(stamp); g.frames == 1 {
		k.closeSeam(now, g)
		k.announce(now, g)
	} else if stamp > g.last && (k.unstamped() || stamp-g.last < maxFrameStep) {
		g.reach(stamp)
		if g.seq < k.clock.seq { // none of its frames can be newer than those of the group that overtook it
			stamp = min(stamp, k.clock.highest)
		}
		k.clock.frame(now, stamp)
	}
	k.clock.advance(g, &k.cadence)
	g.burst.frame(g, now.Sub(k.firstData) < backlogWindow)
	g.joined = g.opening && now.Sub(k.firstData) > backlogWindow
	k.paced = k.paced || g.moves > 2
	k.gaps.frame(now, k.firstData.Add(backlogWindow))
	k.feed.Apply(now, wire.Frame{Slot: g.slot(), Data: f})

	// A group that outlasts every budget is never delivered, so say how long it is getting.
	// One with no more frames than usual has only stalled.
	outgrown := g.frames > k.cadence.frames*3/2
	if span := g.length(); outgrown && span > max(k.report.Period, 2*time.Second)+time.Second {
		k.report.Period, k.report.Steady = span.Truncate(time.Microsecond), false
		k.send(now)
	}
}

// place returns where on the timeline g's latest frame lies.
func (k *track) place(now time.Time, g *group) time.Duration {
	sent := toDuration(g.ticks, k.report.Info.Timescale)
	if step, ok := k.timeline.stepTo(sent, g); ok {
		k.capture.frame(step, g, k.report.Info)
	}
	stamp := k.timeline.place(now, sent, g, &k.clock, &k.cadence, k.firstData.Add(backlogWindow))
	g.captured = k.capture.proven() && !k.timeline.blind
	return stamp
}

// noteSilence takes a frame, which may end a silence that numbers can't measure yet.
func (k *track) noteSilence(now time.Time, g *group) {
	silence := now.Sub(k.clock.heardAt)
	if k.cadence.steady || silence <= minSilence || k.clock.heardAt.IsZero() {
		return
	}
	if k.paced && silence > reopenAfter {
		k.firstData = now
	}
	// A silence between groups that leaves a turn of a likely length is far more often a rest than a stall.
	rested := !k.clock.fresh && len(k.open) == 1 && g.seq == k.clock.seq+1 && now.Sub(k.clock.seqAt) <= reopenAfter
	if rested {
		k.clock.early.rest = silence
	} else if (k.unstamped() || k.clock.fresh) && k.cadence.mayBeEven() {
		k.clock.early.owed += silence
	}
}

// unstamped reports whether the track's frames are dated by their arrival.
func (k *track) unstamped() bool { return k.report.Info.Unstamped || k.timeline.blind }

func (k *track) announce(now time.Time, g *group) {
	g.announced, g.arrived = true, now
	if k.firstData.IsZero() {
		k.firstData = now
	}
	g.opening = now.Sub(k.firstData) < backlogWindow
	if k.report.Life == 0 && (g.seq < k.debt.seq || now.Sub(k.clock.heardAt) > LateForGood) {
		k.debt = debt{} // a new life owes what the old one did only if it goes on from there
	}
	g.born = k.clock.begin(now, g, &k.cadence)
	k.chargeDebt(now, g)
	r := &k.report
	first := r.Life == 0
	if first {
		r.Life, k.repullAt, k.gaps.longest = k.table.newLife(), time.Time{}, 0
		k.reportCadence(now)
	}
	r.Leeway = k.clock.leeway.Truncate(time.Millisecond)
	if first || g.seq > r.Head {
		// The report of the last group's end already implies that the next has begun.
		expected := !first && r.Whole && g.seq == r.Head+1
		r.State, r.Head, r.Whole, r.Born = wire.Live, g.seq, false, g.born
		if first {
			k.send(now)
		} else if !expected {
			k.sendSoon(now)
		}
	}
	k.feed.Apply(now, wire.Begin{Seq: g.seq, Life: r.Life, Born: g.born})
}

func (k *track) end(now time.Time, g *group) {
	if !g.announced {
		k.announce(now, g)
	}
	if g.ended = true; now.Sub(k.firstData) < backlogWindow {
		k.later()
		return
	}
	if k.awaitSeam(now, g); !g.heldUntil.IsZero() {
		k.later()
	}
	k.finishWaiting(now)
}

func (k *track) finishWaiting(now time.Time) {
	for i := 0; i < len(k.open); {
		if g := k.open[i]; g.ended && !now.Before(g.heldUntil) {
			k.finish(now, g)
		} else {
			i++
		}
	}
}

func (k *track) finish(now time.Time, g *group) {
	if !k.feed.HoldsState() && !g.burst.date(g) && !g.counted {
		k.abort(now, g)
		return
	}
	k.close(g)
	if ticked := k.table.ticked; !ticked.IsZero() && now.Sub(ticked) > minSilence {
		k.notePause(now, now.Sub(ticked)) // the sockets are read before the timers fire
	}
	g.gridded = g.onGrid(k.report.Info)
	short := k.cadence.finish(g, k.unstamped())
	g.born = k.clock.finish(now, g, &k.cadence)
	r := &k.report
	k.clock.lag = k.feed.Lag()
	k.reportCadence(now)
	if g.seq == r.Head {
		r.Whole, r.Born = true, g.born
	}
	g.born = g.born.Add(-k.cadence.noise)
	// A backlog that waited through a pause ends at the live edge only if its source keeps pace.
	if since := now.Sub(k.woke); since < wakeWindow || since < LateForGood && k.clock.lastLate >= lateAt {
		counted := time.Duration(0) // as a silence
		if k.unstamped() && !g.burst.undated() {
			counted = min(g.arrived.Sub(g.born), k.waited)
		}
		g.born = g.born.Add(counted - k.waited)
	} else {
		k.woke = time.Time{}
	}
	// The report goes first, so that whoever gets the group knows its cadence.
	k.sendSoon(now)
	k.feed.Apply(now, wire.End{Slot: g.slot(), Frames: g.frames, Born: g.born, Short: short})
}

// notePause takes a time for which this relay was not running. A subscription that had shown nothing
// before, or neither timestamps nor a period, has no measure of how long its data waited.
func (k *track) notePause(now time.Time, asleep time.Duration) {
	if k.pulling && (k.firstData.IsZero() || now.Sub(k.firstData) <= asleep || k.unstamped() && !k.cadence.steady) {
		k.woke, k.waited = now, asleep
	}
}

func (k *track) reportCadence(now time.Time) {
	k.report.Gap = k.gaps.usual(now)
	k.report.Period, k.report.Steady = k.cadence.period.Truncate(time.Microsecond), k.cadence.steady
}

func (k *track) abort(now time.Time, g *group) {
	if k.close(g); g.announced {
		k.feed.Apply(now, wire.Abort{Slot: g.slot()})
	}
}

func (k *track) find(seq media.Seq) *group {
	for _, g := range k.open {
		if g.seq == seq {
			return g
		}
	}
	return nil
}

func (k *track) close(g *group) {
	k.open = slices.DeleteFunc(k.open, func(o *group) bool { return o == g })
}

func (k *track) send(now time.Time) {
	k.reported, k.unsent = now, false
	k.feed.Apply(now, wire.Progress{Report: k.report})
}

func (k *track) sendSoon(now time.Time) {
	if now.Sub(k.reported) >= reportEvery {
		k.send(now)
		return
	}
	k.unsent = true
	k.later()
}

func (k *track) later() {
	if !k.timed {
		k.timed = true
		k.table.timed = append(k.table.timed, k)
	}
}

// tick does what is due, and reports whether anything is still put off.
func (k *track) tick(now time.Time) bool {
	settling := k.pulling && now.Sub(k.firstData) < backlogWindow
	if !settling {
		k.finishWaiting(now)
	}
	if k.unsent && now.Sub(k.reported) >= reportEvery {
		k.send(now)
	}
	refused := k.source != nil && !k.pulling && !k.repullAt.IsZero()
	if refused && !now.Before(k.repullAt) {
		k.pull(now, k.source)
	}
	return settling || k.unsent || refused || slices.ContainsFunc(k.open, func(g *group) bool { return g.ended })
}

// toDuration converts a timestamp. Only differences matter, so it may wrap.
func toDuration(ticks int64, timescale uint64) time.Duration {
	scale := int64(timescale)
	return time.Duration(ticks/scale)*time.Second + time.Duration(float64(ticks%scale)/float64(scale)*float64(time.Second))
}
