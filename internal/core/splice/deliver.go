package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// sendMargin is the least time that a group needs to reach a viewer.
	sendMargin = 30 * time.Millisecond
	// joinMargin is the same for viewers who join or come back, whose lines are still unknown.
	joinMargin = 200 * time.Millisecond
	// gapWait is how long a whole group waits for a missing one before it.
	gapWait = 700 * time.Millisecond
	// shortWait is how long past its usual end a short group waits for a longer copy.
	shortWait = 900 * time.Millisecond
	// longerWait is how long after its own end it waits for a copy that is on its way.
	longerWait = 2700 * time.Millisecond
)

// output is what the sink has been given.
type output struct {
	started bool
	next    media.Seq // the number that is expected; see floor
	last    mark
	slip    time.Duration // see slipAt
	count   *clock        // of the source that supplied it
	rests   bool          // that source has since been seen to have nothing to say
	at      time.Time     // when last was delivered
	frames  int           // in the latest group that was not short
	played  time.Duration // from the first of those to the last, by their timestamps
	info    media.Info
	gap     time.Time // since when a later group has been waiting for next
	stale   media.Seq // one past the highest group counted as stale

	open *feed.Copy // being streamed
	from *candidate
	sent int // of its frames
}

// show makes the sink's open group the same as g, as far as g has got.
func (o *output) show(sink port.Sink, c *candidate, g *feed.Copy, born time.Time) {
	// Two copies from one life of a source are the same bytes.
	if o.open == nil || o.open.Seq != g.Seq || o.open.Life != g.Life {
		o.cut(sink)
		sink.Open(g.Seq, born)
	}
	o.open, o.from = g, c
	o.pump(sink)
}

func (o *output) pump(sink port.Sink) {
	for ; o.open != nil && o.sent < len(o.open.Frames); o.sent++ {
		sink.Append(o.open.Frames[o.sent])
	}
}

func (o *output) cut(sink port.Sink) {
	if o.open != nil {
		sink.Cut()
	}
	o.forgetOpen()
}

func (o *output) forgetOpen() { o.open, o.from, o.sent = nil, nil, 0 }

// date returns when a copy's group began at the earliest source that is known, and
// how much earlier it may have begun at another.
func (s *Splicer) date(c *candidate, g *feed.Copy) (born time.Time, doubt time.Duration) {
	own := s.ownBirth(c, g)
	// The lag of a source that has no cover may include its long frame.
	born = s.edge.born(g.Seq, own.Add(min(c.birth(g).Sub(own)-c.report.Lag, 0)))
	return born, s.doubt(g.Seq, born, own.Sub(born))
}

// bornOf returns the time from which a copy's age counts against the budget.
func (s *Splicer) bornOf(c *candidate, g *feed.Copy) time.Time {
	born, doubt := s.date(c, g)
	return born.Add(-media.Margin(doubt, s.budget, s.edge.likelyPeriod()))
}

func (s *Splicer) playing() bool { return s.output.started && s.condition.now != port.Unavailable }

// lineMargin is what a group must have left of the budget, to reach the viewers.
func (s *Splicer) lineMargin() time.Duration {
	if s.playing() {
		return sendMargin
	}
	// Long groups leave little of the budget, and no fresher one will come.
	return min(max((s.budget-s.edge.likelyPeriod())/10, sendMargin), joinMargin)
}

func (s *Splicer) fresh(now, born time.Time) bool {
	return now.Sub(born) <= s.budget-s.edge.cover-s.lineMargin()
}

// offered returns c's lowest copy that could still be delivered, or nil. A copy
// that outruns the source's reports waits for them, as they may disown it.
func (s *Splicer) offered(now time.Time, c *candidate, whole bool) *feed.Copy {
	if !c.want.Carry || !c.aligned() || c.clock == nil {
		return nil
	}
	for _, g := range c.hold.Since(s.startOn(c)) {
		switch {
		case g.Dead || whole && !g.Whole || g.Seq > c.report.Head+nearGroups*s.edge.stride.Step():
		case g.Life != c.report.Life && c.live() && (!g.Whole || !s.output.started || g.Seq > c.report.Head):
			// An earlier life left it unfinished, or counted differently.
		case !s.output.started && s.outlastedElsewhere(c, g):
			// It is short, and a joiner can start on the other copy or after it.
		case !s.output.started && s.unproven(now, c, g):
		case g.Life != c.clock.life && g.Seq > c.clock.seq:
			// That count stays disowned once the latest life has died too.
		case s.fresh(now, s.bornOf(c, g)):
			return g
		case g.Whole && s.output.started && g.Seq >= s.output.stale:
			s.output.stale = g.Seq + 1
			s.host.Counters.Stale++
		}
	}
	return nil
}

// startOn returns the lowest number that c may supply. A joiner starts after any hole in a cache, which would be a skip.
func (s *Splicer) startOn(c *candidate) media.Seq {
	start := s.output.floor()
	if s.output.started {
		return start
	}
	if !s.edge.steady {
		return max(start, s.afterUndated(c))
	}
	later, copies := false, c.hold.Copies()
	for i, g := range copies {
		if g.Whole && g.Life == c.report.Life {
			if later && (copies[i-1].Dead || !s.edge.stride.Follows(copies[i-1].Seq, g.Seq)) {
				start = g.Seq
			}
			later = true
		}
	}
	return start
}

// afterUndated returns the number after any group of c's that may be far older than its date, if a later one is reported.
// A group may have been under way when its ingress asked for it, or already whole, and a few frames don't show for how long.
func (s *Splicer) afterUndated(c *candidate) (start media.Seq) {
	const fewFrames = 4
	head := c.report.Head
	for _, other := range s.candidates {
		if other.live() && other.aligned() {
			head = max(head, other.report.Head)
		}
	}
	for _, g := range c.hold.Copies() {
		few := len(g.Frames) > 1 && len(g.Frames) <= fewFrames
		if few && g.Whole && (c.report.Unstamped || c.report.Basis != media.Declared) && head > g.Seq && s.channel.kinds.isMedia(s.track) {
			start = g.Seq + 1
		}
	}
	return start
}

// deliverNext delivers one group if it can.
func (s *Splicer) deliverNext(now time.Time) bool {
	var from *candidate
	var group *feed.Copy
	for _, c := range s.candidates {
		if g := s.offered(now, c, true); g != nil && !s.passedOver(now, c, g) && (group == nil || s.better(c, g, from, group)) {
			from, group = c, g
		}
	}
	if group == nil {
		return false
	}
	s.lookAgain(now) // whatever holds it back is a matter of time
	if s.awaitsEarlier(now, from, group) || s.awaitsMeasure(now, from, group) || s.short(from, group) && s.awaitsLonger(now, from, group) {
		return false
	}
	if from == s.failback.successor && s.relieves(from) {
		s.promote(now, from, causeFailback)
	}
	if from != s.active {
		cause := s.causeToLeave(now, from, group)
		if cause == "" || s.keepsGroup(now, from, group, cause) {
			return false
		}
		if !s.borrows(now, from, cause) {
			s.promote(now, from, cause)
		}
	}
	s.deliver(now, from, group)
	return true
}

// causeToLeave returns why the active route should lose a group that a rival has whole, or "" if
// it should not. A standby that is merely ahead doesn't displace a route that is doing well.
func (s *Splicer) causeToLeave(now time.Time, rival *candidate, theirs *feed.Copy) string {
	switch cause := s.trouble(now, s.active); {
	case cause != "":
		return cause
	case s.offered(now, s.active, true) != nil:
		return causeIncomplete // it has a later group, or a shorter copy
	case theirs.Grew.Before(s.pauses.latest) && now.Sub(s.output.at) > s.edge.period+hopelessAfter && s.cannotWaitToRead(now):
		return causeLate // a starved relay that waits to be sure may not run again in time
	case !s.output.started && s.passed(now, s.created.Add(workingSlack)) && now.Sub(s.bornOf(rival, theirs)) < media.DefaultBudget:
		return causeLate // a joiner who has waited takes the first whole group that is not old
	case s.switchFrom != nil && s.active.finished(theirs.Seq) && s.passed(now, s.lastFrame(s.active).Add(slowAllowance)):
		return causeLate // it has only just taken over, but viewers have waited too long to give it time to answer
	}
	return ""
}

// better orders whole copies: by number, then the longer, then the active route's,
// then the active source's.
func (s *Splicer) better(c *candidate, g *feed.Copy, from *candidate, best *feed.Copy) bool {
	if g.Seq != best.Seq {
		return g.Seq < best.Seq
	}
	if short := s.short(from, best); short != s.short(c, g) {
		return short
	}
	return c == s.active || c.source == s.active.source && from.source != c.source
}

// short reports whether a copy was finished early. An ingress can't tell until
// it has seen a few of its source's groups.
func (s *Splicer) short(c *candidate, g *feed.Copy) bool {
	return g.Short || g.Whole && (s.edge.steady && !c.report.Steady && len(g.Frames)+1 < s.output.frames || s.outlasted.is(g) && !s.matched(g))
}

// usualBudget is the budget that waits go by, from a group's birth. One viewer's long budget doesn't make the rest wait.
func (s *Splicer) usualBudget() time.Duration {
	return min(s.budget, max(media.DefaultBudget, 2*s.edge.period)) - s.edge.cover
}

// nearlyStale reports whether a group has so little of the ordinary budget left that it can wait no longer.
func (s *Splicer) nearlyStale(now, born time.Time) bool {
	return now.Sub(born) > s.usualBudget()-sendMargin-lastCall
}

// skipsFresh reports whether going on with g would pass over a group that could still be in time.
func (s *Splicer) skipsFresh(now time.Time, from *candidate, g *feed.Copy) bool {
	before, _ := s.date(from, g)
	now = now.Add(before.Sub(s.bornOf(from, g))) // the margin for doubt would be held against it too
	if g.Seq == from.clock.first.seq {           // a source that has just come back has no pace yet to go by
		before = before.Add(-s.edge.period)
	}
	return g.Seq != s.output.next && s.edge.age(now, g.Seq-s.edge.stride.Step(), before) <= s.usualBudget()-sendMargin
}

// awaitsEarlier reports whether a group before g may yet come in time.
func (s *Splicer) awaitsEarlier(now time.Time, from *candidate, g *feed.Copy) bool {
	o := &s.output
	if !o.started {
		// A long budget asks for the past, which may be on its way from further upstream.
		return s.budget > media.DefaultBudget && now.Sub(from.couldSend) < answerWithin && now.Sub(s.created) < workingSlack
	}
	if !s.skipsFresh(now, from, g) || s.cannotFill(now, from, g) || now.Sub(s.condition.since) > s.waitLimit() {
		o.gap = time.Time{}
		return false
	}
	if o.gap.IsZero() {
		o.gap = now
	}
	// Timed from the group's own arrival, so that the waits for several holes don't add up.
	return now.Sub(cmp.Or(g.Grew, o.gap)) < gapWait || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		coming := s.offered(now, c, false)
		return coming != nil && coming.Seq < g.Seq && now.Sub(coming.Grew) < c.tolerated() || s.aboutToSend(now, c)
	})
}

// aboutToSend reports whether the active source sends whole groups at once, and the next is not yet overdue.
func (s *Splicer) aboutToSend(now time.Time, c *candidate) bool {
	next := s.output.next
	return c == s.active && c.live() && s.edge.steady && c.report.Whole && s.edge.stride.Follows(c.report.Head, next) && s.delay(now, c) < gapAllowance &&
		c.report.Gap+s.frameTime()/2 > s.edge.period
}

// cannotFill reports whether the groups missing before g are here already, whole, and stale by
// their own dates, which no later report can change. Nor may another source have them.
func (s *Splicer) cannotFill(now time.Time, from *candidate, g *feed.Copy) bool {
	for seq := s.output.next; seq < g.Seq; seq = s.edge.stride.Next(seq) {
		if own := from.hold.Copy(seq); own == nil || !own.Whole || now.Sub(from.birth(own)) <= s.budget-s.edge.cover-sendMargin {
			return false
		}
	}
	return !slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.source != from.source && (c.usable() || c.leftWhole(s.output.next))
	})
}

// awaitsLonger reports whether another source may have more of a short group. A
// source that is stopped mid-group may finish it as if it were whole.
func (s *Splicer) awaitsLonger(now time.Time, from *candidate, g *feed.Copy) bool {
	affordable := now.Sub(g.Grew) < longerWait && !s.nearlyStale(now, s.bornOf(from, g))
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		// A path that has broken, or is new, says nothing against its source. Nor does
		// one that may be clogged, until a detour has had time to answer.
		hidden := c.waiting() || c.cutOff() || c.leftWhole(g.Seq) || c.live() && now.Sub(g.Grew) < answerWithin
		if s.cutShortAt(c.source, g.Seq) || !c.aligned() || !s.progressing(now, c) && !hidden {
			return false
		}
		theirs := c.hold.Copy(g.Seq)
		coming := c.finished(g.Seq) || theirs != nil && now.Sub(theirs.Grew) < gapWait || s.outlasted.is(g) && theirs == nil
		// A source that has gone straight on with the next group left nothing out. Only one that is in step is then worth a wait.
		if next := from.hold.Copy(s.edge.stride.Next(g.Seq)); next != nil && next.Life == g.Life && now.Sub(g.Grew) > inStep {
			behind := theirs != nil && !c.finished(g.Seq) && playTime(c, theirs) <= playTime(from, g)
			startedLater := theirs == nil && c.hold.Copy(next.Seq) != nil && !s.outlasted.is(g)
			if (!coming || behind || startedLater) && s.runsInto(from, g, next) {
				return false
			}
		}
		if (!coming || !affordable) && now.Sub(from.birth(g)) > s.edge.period+shortWait {
			return false
		}
		return !c.want.Carry || theirs == nil || !theirs.Whole && !theirs.Dead
	})
}

// runsInto reports whether the next group began within two frames of g's last, which leaves no time for any that are missing.
// Births that go by arrivals are too rough for that, and show only that it began early.
func (s *Splicer) runsInto(c *candidate, g, next *feed.Copy) bool {
	played, turn := playTime(c, g), c.birth(next).Sub(c.birth(g))
	if c.report.Unstamped && turn < s.edge.period-s.edge.period/10 {
		return true
	}
	return len(g.Frames) > 1 && turn < played+2*played/time.Duration(len(g.Frames)-1)
}

// cutShortAt reports whether a source's copy of a group has come, by any path, and is short.
func (s *Splicer) cutShortAt(source sourceID, seq media.Seq) bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		g := c.hold.Copy(seq)
		return c.source == source && c.want.Carry && g != nil && s.short(c, g)
	})
}

func (s *Splicer) deliver(now time.Time, c *candidate, g *feed.Copy) {
	o := &s.output
	born, doubt := s.date(c, g)
	s.setCondition(now, port.Flowing, "")
	s.describe(c)
	o.show(s.sink, c, g, born.Add(-s.edge.cover))
	s.sink.Deliver(&media.Group{Seq: g.Seq, Born: born.Add(-s.edge.cover), Doubt: max(doubt, s.loneDoubt(now, c, born)), Slip: s.slipped(g.Seq, born), Source: c.route.Source, Lag: s.ownBirth(c, g).Sub(born), Frames: slices.Clip(g.Frames), Size: g.Size, Overtaken: c.finished(g.Seq + 1), Stride: s.edge.stride})

	s.host.Counters.Delivered++
	s.reportSwitch(now, c, g.Seq)
	if !s.short(c, g) {
		o.frames, o.played = len(g.Frames), playTime(c, g)
	}
	s.edge.single = len(g.Frames) == 1 && s.channel.kinds.isMedia(s.track)
	s.edge.weigh(c.clock, len(g.Frames), playTime(c, g))
	s.learnSkews(now, g, c.birth(g))
	o.forgetOpen()
	o.slip = s.slipAt(g.Seq, born)
	o.started, o.next, o.last, o.at, o.gap = true, g.Seq+1, mark{g.Seq, born}, now, time.Time{}
	s.expectNext()
	o.count, o.rests, s.edge.supplier = c.clock, false, g.Life
	s.condition.since, s.condition.pathLost, s.condition.hasEnded, s.condition.declared = now, false, false, false
	s.channel.lead, s.channel.flowing = c.source, now
	s.channel.suppliers.set(s.track, c.source)
	s.moveAtBoundary(now)
}

// describe gives the sink the track's description, before its first group and when it changes.
func (s *Splicer) describe(c *candidate) {
	info := c.report.Info
	if s.edge.period > 0 {
		info.Period, info.Steady = s.edge.period, s.edge.steady
	}
	if c.live() && info != s.output.info || c.report.Life != 0 && info.Timescale != s.output.info.Timescale {
		s.output.info = info
		s.sink.Info(info)
	}
}

func (s *Splicer) reportSwitch(now time.Time, to *candidate, seq media.Seq) {
	from := s.switchFrom
	if s.switchFrom = nil; from == nil || from == to {
		return
	}
	if from.source != to.source && !s.verdict.changed.Before(s.output.at) {
		s.verdict.changed = now
	}
	s.host.OnSwitch(status.Switch{
		At: now, Channel: s.path, Track: s.track, From: s.describeRoute(from), To: s.describeRoute(to),
		Group: uint64(seq), Cause: s.switchCause, Viewers: s.viewers, Since: s.output.at,
		Hit: max(now.Sub(s.output.at)-s.edge.span(s.output.last.seq, s.output.next), 0),
	})
}

// stream shows the sink the active route's unfinished group.
func (s *Splicer) stream(now time.Time) {
	o, c := &s.output, s.active
	if c.live() {
		s.describe(c)
	}
	g := s.offered(now, c, false)
	if g != nil && !g.Whole && c.live() && s.condition.now <= port.CutOff && (!o.started || !s.skipsFresh(now, c, g)) {
		born, _ := s.date(c, g)
		o.show(s.sink, c, g, born.Add(-s.edge.cover))
		return
	}
	// Another path to the same source can go on from the next frame, so wait for it.
	resumable := o.open != nil && c.usable() && o.from.source == c.source && !o.open.Dead && s.fresh(now, o.from.birth(o.open))
	if !resumable {
		o.cut(s.sink)
	}
}
