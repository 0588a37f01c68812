package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/guess"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// MaxOpenGroups is how many of a track's groups may be unfinished at once.
	// One more aborts the oldest.
	MaxOpenGroups = 128
	// reportEvery spaces the reports of tracks that have a group for each frame.
	reportEvery = 100 * time.Millisecond
	// repullAfter is the wait before asking again for a track that was refused.
	repullAfter = time.Second
	// A track that was finished is asked for again too, later than a source that is leaving hangs up, and then less and less often.
	firstRest, longestRest = 5 * time.Second, time.Minute
	// redatedBy is more than a steady track's dates wander by.
	redatedBy = 500 * time.Millisecond
	// coverStep is more than a cover wanders by at a steady frame rate.
	coverStep = 50 * time.Millisecond
	// pausedAfter is a gap between ticks that the dates of waiting data must allow for.
	pausedAfter = 500 * time.Millisecond
)

// track supplies one feed, from whichever life of its source is connected.
type track struct {
	table *Table
	name  string
	feed  *feed.Feed
	timed bool // listed in table.timed

	source     *Source
	pulling    bool
	repullAt   time.Time
	endedAlone bool          // its source has finished it, and not the channel
	rest       time.Duration // between requests, from when the source finishes the track until it shows a new group

	open     []*group
	order    order
	stride   stride
	gaps     gaps
	cover    cover
	declared declared
	stated   bool        // the source's word alone dates the latest group
	whole    wire.Report // as the last group ended, in this subscription or an earlier one
	// guess runs beside a declaration too, so that it is ready if the frames contradict that.
	guess guess.Track

	report   wire.Report
	reported time.Time
	unsent   bool
	withheld []withheld
}

// group is a group that the source has begun.
type group struct {
	seq       media.Seq
	begun     time.Time
	stated    time.Time // its birth, if the source gave that
	announced bool      // Begin has gone out, which waits for the first timestamp
	ended     bool      // End is waiting for the estimator

	grew, endedAt time.Time // when its latest frame came, and its end

	frames      int
	ticks       int64         // the latest frame's timestamp, as sent
	first       time.Duration // the first frame's
	reach, step time.Duration // how far the highest lies beyond that, and the longest step on the way
	guess       *guess.Group
}

func (g *group) tag() wire.Tag { return wire.Tag(g.seq) }

func (k *track) pull(now time.Time, s *Source) {
	if k.source, k.pulling = s, true; k.rest == 0 {
		k.order = order{}
		k.start(now, media.Info{Timescale: 1000})
	}
	k.table.pulls++
	s.puller.Pull(k.name)
}

// start forgets the last subscription.
func (k *track) start(now time.Time, info media.Info) {
	k.declared.renew(media.Declaration{})
	k.guess.Subscribed()
	k.stride.renew()
	k.report, k.endedAlone = wire.Report{}, false
	k.describe(info, k.source.declared[k.name])
	if !k.repullAt.IsZero() {
		k.report.State = wire.Away // a track that was refused stays so until it shows a group
	}
	k.send(now)
}

// over ends the subscription, or says that there is no source to ask.
func (k *track) over(now time.Time, clean bool) {
	k.distrust(now)
	for _, g := range slices.Clone(k.open) {
		k.giveUp(now, g)
	}
	clean = clean || k.rest > 0
	k.guess.Over(clean)
	k.pulling, k.repullAt, k.report.State = false, time.Time{}, wire.Away
	if clean {
		k.report.State, k.rest = wire.Ended, min(max(2*k.rest, firstRest), longestRest)
	}
	if k.source == nil {
		k.rest = 0
	} else {
		if k.repullAt = now.Add(max(k.rest, repullAfter)); now.Sub(k.source.changed) < changeSpan {
			k.askSooner(now)
		}
		k.source.noteFinished(now)
		k.later()
	}
	k.send(now)
}

// describe takes what the source says of the track, before its groups.
func (k *track) describe(info media.Info, d media.Declaration) {
	k.report.Info, k.guess.Info = info, info
	p, ok := k.source.puller.(port.Capturer)
	k.guess.Captured = ok && !info.Unstamped && p.Captured(k.name)
	if d.Period > 0 && !k.feed.HoldsState() {
		k.declared.renew(d)
	}
	k.reportTiming()
}

func (k *track) begin(now time.Time, seq media.Seq) {
	switch k.order.admit(now, seq, k.report.Period) {
	case repeated:
		return
	case restarted:
		k.distrust(now)
		for len(k.open) > 0 {
			k.abort(now, k.open[0])
		}
		k.report.Life = 0
		k.guess.Recounted()
		k.cover = cover{}
		k.stride.renew()
		k.declared = newDeclared(k.declared.Declaration)
	case inOrder:
	}
	if k.rest > 0 {
		if seq < k.order.head {
			return // it is only serving again what it had
		}
		k.rest, k.repullAt = 0, time.Time{}
		k.start(now, k.report.Info)
		k.source.noteFinished(now)
	}
	g := &group{seq: seq, begun: now, guess: guess.NewGroup(k.stride.place(seq))}
	if i := slices.IndexFunc(k.open, func(o *group) bool { return o.tag() == g.tag() }); i >= 0 {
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
	k.resolve(now)
	g.ticks, g.grew = g.ticks+delta, now
	stamp := media.TimeOf(g.ticks, k.report.Timescale)
	k.guess.Frame(now, g.guess, stamp, len(k.open) == 1)
	if g.frames++; g.frames == 1 {
		g.first = stamp
		if before := k.find(g.seq - k.report.Stride.Step()); before != nil && before.guess.FollowedBy(g.guess) {
			k.finish(now, before)
		}
		k.announce(now, g)
	} else {
		reach := max(g.reach, stamp-g.first)
		g.reach, g.step = reach, max(g.step, reach-g.reach)
		k.declared.frame(now, g)
	}
	k.gaps.frame(now, k.guess.Settles())
	k.tellFrame(now, g, f)
	if k.reportTiming() || g.frames > 1 && k.report.Unheard && !k.guess.Unheard() {
		k.send(now)
	}
}

// dated reports whether the source's word alone dates g.
func (k *track) dated(g *group) bool { return k.declared.believed() && !g.stated.IsZero() }

// birth returns when g began, given the estimate. A period alone can't date a group that was late
// from the start, so the earlier answer wins.
func (k *track) birth(g *group, guessed time.Time) time.Time {
	if k.feed.HoldsState() {
		return g.begun // its timestamps need not be times at all
	}
	// Timestamps that run slower than the period have a wrong timescale, and arrivals that do were a backlog's.
	// Either would make each group seem later than the last.
	d, estimate := &k.declared, k.guess.Timing()
	slack := d.Period / 100
	if k.report.Unstamped {
		slack = d.Period / 10
	}
	offRate := estimate.Steady && estimate.Period < d.Period-slack
	if born := d.timetable.Born(g.seq); k.dated(g) || d.believed() && (offRate || born.Before(guessed)) {
		return born
	}
	if d.Period == 0 && !g.stated.IsZero() && g.stated.Before(guessed) {
		return g.stated // it had ended before the track was asked for
	}
	return guessed
}

func (k *track) announce(now time.Time, g *group) {
	g.announced = true
	// A busy publisher may declare a track only after it has described it.
	if d := k.source.declared[k.name]; d.Period > 0 && k.declared.Period == 0 && !k.feed.HoldsState() {
		k.declared.renew(d)
	}
	if !k.feed.HoldsState() {
		k.stride.begin(g, k.report.Unstamped)
	}
	k.declared.begin(now, g, k.report.Unstamped, k.stride.usual)
	// The library states the birth of an undeclared group only if that has been lying there.
	if p, ok := k.source.puller.(port.Awaiter); ok && k.report.Life == 0 && g.stated.IsZero() && p.Awaited(k.name) {
		k.guess.Await()
	}
	k.stated = k.dated(g)
	born := k.birth(g, k.guess.Begin(now, g.guess))
	if k.resolve(now); k.guess.Doubt() > 0 {
		k.later()
	}
	r := &k.report
	stride := r.Stride
	first, retimed := r.Life == 0, k.reportTiming()
	if first {
		r.Life, k.repullAt, k.gaps.longest = k.table.newLife(), time.Time{}, 0
		k.reportGap(now)
	}
	r.Leeway = k.guess.Leeway().Truncate(time.Millisecond)
	if first || g.seq > r.Head {
		// The report of the last group's end already implies that the next has begun. But a joiner must know when to pass over one of unknown age.
		expected := !first && r.Whole && g.seq == r.Stride.Next(r.Head) && !k.guess.LastUndated()
		// An edge must hear first that a late source is called live again, or it would open the group with the old date.
		redated := expected && r.Steady && born.Sub(r.Born) > r.Period+redatedBy
		r.State, r.Head, r.Whole, r.Born = wire.Live, g.seq, false, born
		if moved := k.reportCover(); first || redated || moved || r.Stride != stride {
			k.send(now)
		} else if !expected || retimed {
			k.sendSoon(now)
		}
	}
	k.tell(now, g.seq, wire.Begin{Seq: g.seq, Life: r.Life, Born: born})
}

func (k *track) end(now time.Time, g *group) {
	if !g.announced {
		k.announce(now, g)
	}
	if g.ended, g.endedAt = true, now; k.dated(g) && k.declared.Whole {
		k.finish(now, g)
		return
	}
	var next *guess.Group
	if after := k.find(k.report.Stride.Next(g.seq)); after != nil {
		next = after.guess
	}
	k.guess.End(now, g.guess, next)
	if alone := k.table.cfg.Alone; alone != nil && alone(k.feed.Track().Channel) && !k.feed.HoldsState() {
		k.guess.AwaitLive(g.guess)
	}
	if !k.declared.Whole && k.declared.Frames == 0 && !k.feed.HoldsState() {
		k.guess.AwaitTail(now, g.guess)
	}
	if k.finishWaiting(now) {
		k.later()
	}
}

// finishWaiting finishes the groups that the estimator is ready to judge, and reports whether any still wait.
func (k *track) finishWaiting(now time.Time) (waiting bool) {
	for i := 0; i < len(k.open); {
		if g := k.open[i]; g.ended && k.guess.Ready(now, g.guess) {
			k.finish(now, g)
		} else {
			waiting = waiting || g.ended
			i++
		}
	}
	return waiting
}

func (k *track) finish(now time.Time, g *group) {
	if !k.feed.HoldsState() && !g.guess.Datable() && !k.dated(g) {
		k.abort(now, g)
		return
	}
	if k.declared.end(g); k.declared.lacksFrames(g) {
		k.abort(now, g)
		return
	}
	k.close(g)
	if ticked := k.table.ticked; !ticked.IsZero() && now.Sub(ticked) > pausedAfter {
		k.guess.Paused(now, now.Sub(ticked)) // the sockets are read before the timers fire
	}
	estimate := k.guess.Finish(now, g.guess, k.feed.Lag())
	if g.guess.Cut() { // only now, so that the estimator has seen the count vary
		k.abort(now, g)
		return
	}
	k.reportTiming()
	k.reportGap(now)
	r, born, short := &k.report, k.birth(g, estimate.Born), k.declared.short(g, estimate.Short, k.guess.Timing().Steady)
	if r.Steady && !short && !k.feed.HoldsState() {
		g.endedAt = cmp.Or(g.endedAt, now)
		k.cover.learn(g, born, r.Period, r.Unstamped)
	}
	if g.seq == r.Head {
		r.Whole, r.Born = true, born
	}
	moved := k.reportCover()
	if g.seq == r.Head {
		k.noteSlip()
	}
	// The report goes first, so that whoever gets the group knows its period and cover.
	if moved {
		k.send(now)
	} else {
		k.sendSoon(now)
	}
	k.tell(now, g.seq, wire.End{Tag: g.tag(), Frames: g.frames, Born: k.birth(g, estimate.Earliest), Short: short})
}

// noteSlip compares the date of a group that has just ended with the last one's.
func (k *track) noteSlip() {
	r, last := &k.report, &k.whole
	// After a long absence a source is taken as it comes, like a new one.
	if since := r.Born.Sub(last.Born) - r.Cover + cmp.Or(last.Cover, r.Cover); r.Steady && last.Steady && r.Head > last.Head && since < 3*timetable.LateForGood {
		r.Slip = timetable.Slip(last.Slip, since-r.Stride.Span(last.Head, r.Head, r.Period)).Round(time.Millisecond)
	} else {
		r.Slip = 0
	}
	*last = *r
}

// reportTiming brings the report's period up to date, and says whether it has changed.
func (k *track) reportTiming() bool {
	guessed := k.guess.Timing()
	guessed.Stride = k.stride.usual
	timing := k.declared.timing(guessed)
	if k.guess.Declared = 0; k.declared.believed() {
		k.guess.Declared = k.declared.Period
	}
	changed := timing != k.report.Timing
	k.report.Timing, k.cover.stride = timing, timing.Stride
	return changed
}

// reportCover brings the report's cover up to date, and says whether edges would misdate its group by the old one.
func (k *track) reportCover() bool {
	r := &k.report
	old := r.Cover
	if r.Cover = 0; r.Steady {
		r.Cover = k.cover.of(r.Head, r.Born, r.Period)
	}
	return (r.Cover - old).Abs() > coverStep
}

func (k *track) reportGap(now time.Time) {
	k.report.Gap = k.gaps.usual(now)
	k.guess.Gap = k.report.Gap
}

func (k *track) abort(now time.Time, g *group) {
	if k.close(g); g.announced {
		k.tell(now, g.seq, wire.Abort{Tag: g.tag()})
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
	k.report.Silent = k.source != nil && k.source.silent && k.feed.HoldsState() || k.endedAlone
	k.report.Paired = k.source != nil && k.source.hadPartner()
	live := k.report.State == wire.Live && !k.feed.HoldsState()
	k.report.Awaited, k.report.Unheard = live && !k.report.Steady && k.guess.Awaited(), live && !k.stated && k.guess.Unheard()
	k.tell(now, k.report.Head, wire.Progress{Report: k.report})
}

func (s *Source) hadPartner() bool {
	p, ok := s.puller.(port.Pairer)
	return ok && p.HadPartner()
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
	k.resolve(now)
	waiting := k.finishWaiting(now) || k.guess.Doubt() > 0
	if k.unsent && now.Sub(k.reported) >= reportEvery {
		k.send(now)
	}
	refused := k.source != nil && !k.pulling && !k.repullAt.IsZero()
	if refused && !now.Before(k.repullAt) {
		k.pull(now, k.source)
	}
	return waiting || k.unsent || refused
}
