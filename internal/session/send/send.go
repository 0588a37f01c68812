package send

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/notice"
	"github.com/hitless/hitless/internal/transport"
)

// lastMile is allowed for a group's end to reach the application, beyond the round trip.
const lastMile = 50 * time.Millisecond

// usualPeriod stands in for a period that is not yet known.
const usualPeriod = 2 * time.Second

// joinSlack is the least of its budget that a joiner's first group must have
// left. The line is still unknown, and with less the next group is as close.
const joinSlack = 150 * time.Millisecond

// errTooSlow: another group would hold up the signal that the viewer is about to be owed.
var errTooSlow = errors.New("the viewer's line is too slow for this track")

// cursor is how far a subscription has got.
type cursor struct {
	next   media.Seq // the lowest number that may still be sent
	placed bool      // false until next means something: see joinAt

	opened  lite.Bound // the last group that had a stream
	awaited lite.Bound // the one after the last that was finished, or the first that was asked for

	// The group under way, if stream is set.
	stream  transport.SendStream
	seq     media.Seq
	attempt uint64
	sent    int           // frames
	doubt   time.Duration // held back from its budget
	endAt   time.Time     // if it had a head start

	pace      float64       // seconds a byte on the viewer's line, at the least, going by the last whole group
	padded    float64       // that, going by padding which no group has followed yet
	carried   float64       // the most bytes a second, of the whole groups that kept it busy for long
	took      time.Duration // to finish the last group; 0 if that says nothing about the next
	confirmed time.Duration // to confirm the last small one: the round trip, through any proxy
	wroteAt   time.Time     // when the latest write began
	wrote     int           // and its size
	credit    int           // groups that may be finished without a round trip
	failures  int           // groups given up since one was finished
	again     bool          // a group was cut or given up, and the line has not been tried since
	stalled   time.Time     // when that group was last added to
	cleared   func() bool   // if a group was given up: whether its bytes have left the line
	unfit     time.Time     // since when groups have been too old to send, with none finished since
	quick     [2]bool       // whether the last two whole groups took less than leastHeadStart, while the relay was not starved
	head      [20]byte
}

// recheck gets the subscription a turn after wait.
func (s *Subscription) recheck(wait time.Duration) { s.peer.sender.scheduler.setAlarm(&s.again, wait) }

func (c *cursor) noteUnfit(now time.Time) {
	if c.unfit.IsZero() {
		c.unfit = now
	}
}

// deadline is the last moment at which a group's end may be written.
func (s *Subscription) deadline(born time.Time) time.Time {
	if s.track.IsState {
		return time.Now().Add(notice.Patience)
	}
	return born.Add(s.terms.MaxLatency - s.rtt/2 - lastMile - s.cursor.doubt)
}

// doubtAbout is what to hold back of the budget for a group that may be older than is known.
// One that starts out on time loses only the slip that has been seen, or a tight line would carry none.
func (s *Subscription) doubtAbout(g *media.Group, period time.Duration, now time.Time) time.Duration {
	const onTime = 500 * time.Millisecond
	period = cmp.Or(period, usualPeriod)
	slip := media.Margin(g.Slip, s.terms.MaxLatency, period)
	if now.Sub(g.Born) < period+onTime {
		return slip
	}
	return max(slip, media.Margin(g.Doubt, s.terms.MaxLatency, period)) + s.lostEndAllowance(now)
}

// lostEndAllowance is the time to send a group's FIN again, where a storm may well lose it. On TCP a FIN can't
// be taken back, and a stock viewer has no check of its own, so it would be given a group that is past its budget.
func (s *Subscription) lostEndAllowance(now time.Time) time.Duration {
	const retransmission = 250 * time.Millisecond // Linux's least timeout, and a round trip
	if s.owedSignal() && !s.overQUIC() && s.peer.sender.Gate.Meter.Stormed(now) {
		return retransmission
	}
	return 0
}

// doubtToTell is what a group's notice adds to its age. A library's check of age is the last one, and an
// application may take its time, so that check needs as much of the doubt as still lets this viewer keep up.
func (s *Subscription) doubtToTell(g *media.Group, period time.Duration) time.Duration {
	period = cmp.Or(period, usualPeriod)
	needs := period + max(s.line, s.cursor.took)
	return max(media.Margin(g.Slip, s.terms.MaxLatency, period), media.Margin(g.Doubt, s.terms.MaxLatency, needs))
}

func (s *Subscription) wants(seq media.Seq) bool {
	last, bounded := s.terms.End.Seq()
	return !bounded || seq <= last
}

// send sends the next whole group, or what is new of the open one. It reports
// whether more could be sent at once.
func (s *Subscription) send(v *fanout.View) (more bool) {
	c := &s.cursor
	if c.stream != nil {
		if c.attempt == v.Open.Attempt {
			return s.sendOpen(v)
		}
		// The attempt is over. Unless it is known to have become the whole group, it is reset.
		if rest := v.From(c.seq); (c.attempt > v.Open.LastCut || c.attempt == v.Open.LastWhole) && len(rest) > 0 && rest[0].Seq == c.seq && c.sent <= len(rest[0].Frames) {
			s.sendWhole(rest[0], v)
			return s.behind(v)
		}
		s.peer.sender.cut.Add(1)
		s.abandon(lite.CodeCut)
		c.again, c.stalled = true, c.wroteAt
	}
	if s.track.IsState && s.joining && (s.isMover() || s.peer.Rejoins) && (v.Condition == port.CutOff || v.Condition == port.Unavailable) {
		return false // it may have seen a change that this relay has missed
	}
	if g := s.pick(v); g != nil {
		s.sendWhole(g, v)
		return s.behind(v)
	}
	c.doubt = 0
	if o := &v.Open; s.takesOpen(v) && o.Seq >= c.next && s.wants(o.Seq) && time.Now().Before(s.deadline(o.Born)) {
		return s.sendOpen(v)
	}
	return false
}

func (s *Subscription) behind(v *fanout.View) bool {
	return len(v.From(s.cursor.next)) > 0 || s.takesOpen(v)
}

// takesOpen reports whether the open group has anything that the viewer is sent yet.
func (s *Subscription) takesOpen(v *fanout.View) bool {
	return s.delivery == fanout.Early && len(v.Open.Frames) > 0 || len(v.Open.Batches) > 0 && s.sendsAhead() || s.needsHeadStart(v, time.Now())
}

// pick returns the next whole group that can arrive in time, and skips those that cannot.
func (s *Subscription) pick(v *fanout.View) *media.Group {
	c := &s.cursor
	groups := v.From(c.next)
	if len(groups) == 0 || s.track.IsState && len(v.Open.Frames) > 0 {
		return nil
	}
	if !c.placed {
		groups = s.joinAt(groups, v)
	}
	now := time.Now()
	for i, g := range groups {
		if !s.wants(g.Seq) {
			c.next = g.Seq
			return nil
		}
		c.doubt = s.doubtAbout(g, v.Period, now)
		// The newest group is worth a try, since the line may have got faster, unless
		// the try would take the line from frames that are streaming behind it.
		need := 0.0
		if i < len(groups)-1 || s.delivery == fanout.Early && !s.track.IsState {
			need = c.pace * float64(g.Size)
		}
		// Groups shorter than a round trip catch up only by sharing one, which takes time to spare.
		// A few can have one each: captions come in bursts that look like such a track.
		if trip := max(s.rtt, c.confirmed); i < len(groups)-1 && v.Period > 0 && v.Period < 2*trip {
			trips := min(len(groups)-i, creditRounds+2)
			need = max(need, min(time.Duration(trips)*trip, s.terms.MaxLatency/2).Seconds())
		}
		if !c.placed && v.WholeAt.Before(s.since) {
			need = joinSlack.Seconds()
		}
		if i == len(groups)-1 {
			need = max(need, s.untriedNeeds(g, v).Seconds())
		}
		lateCopy := !s.joining && !v.FailedAt.IsZero() && s.tooLateForLine(g.Born, g.Size)
		if s.deadline(g.Born).Sub(now).Seconds() > need && !lateCopy && !s.crowdsOutNext(g, v, now) {
			return g
		}
		if i == len(groups)-1 {
			c.pace = 0 // so that it is measured again
		}
		c.next, s.failedAt = g.Seq+1, v.FailedAt
		// A group from before the subscription says nothing: the track may be resting.
		if now.After(s.deadline(g.Born)) && (!s.joining || !v.WholeAt.Before(s.since)) {
			c.noteUnfit(now)
		}
		if !s.joining {
			s.peer.sender.stale.Add(1)
		}
	}
	return nil
}

// sendOpen sends more of the open group, and reports whether there is more still.
func (s *Subscription) sendOpen(v *fanout.View) (more bool) {
	switch {
	case s.delivery == fanout.Early:
		s.sendEarly(&v.Open, v.Due)
	case s.hasHeadStart() || s.needsHeadStart(v, time.Now()):
		s.sendHeadStart(v)
	case s.delivery == fanout.Ahead:
		return s.sendBatch(v)
	}
	return false
}

// sendEarly sends the frames of the open group that have not been sent.
func (s *Subscription) sendEarly(o *fanout.Opening, due time.Time) {
	c := &s.cursor
	part := 0
	if c.stream == nil {
		if s.secondCopyInDoubt(o.Born) {
			if part = framesFor(o.Frames, s.track.Size()/resendTrial); part == 0 {
				return // the rest of the copy is on its way here
			}
		}
		c.attempt, c.again = o.Attempt, false
		s.peer.Session.Hold()
		defer s.peer.Session.Flush()
		s.notify(&lite.Notice{Kind: lite.NoticeOpen, Seq: o.Seq}, o.Born, due)
	} else if c.sent == len(o.Frames) {
		return
	}
	err := s.tryResend(o.Seq, o.Frames[:part], s.track.Size(), o.Born)
	if err == nil {
		deadline := s.deadline(o.Born)
		err = s.blame(s.write(o.Seq, o.Frames, nil, s.writeBy(deadline), leaveOpen), deadline)
	}
	if err != nil {
		s.giveUp(o.Seq, err)
	}
}

// sendWhole sends a whole group, or the rest of one that was open, and ends it, now or in
// the viewer's slot, if it will arrive in time.
func (s *Subscription) sendWhole(g *media.Group, v *fanout.View) {
	c := &s.cursor
	s.releaseEnd()
	takesBack := s.takesFramesBack()
	if !takesBack && c.stream == nil {
		if err := s.tryPadding(g); err != nil {
			s.giveUp(g.Seq, err)
			return
		}
	}
	fresh, headStart, began := c.stream == nil, s.hasHeadStart(), time.Now()
	// It was opened before its dates were known. Or a library that has no time to lose will check the doubt itself.
	if !fresh || s.resumesWith(g.Seq) && s.peer.Notices.Taken() {
		c.doubt = media.Margin(g.Slip, s.terms.MaxLatency, cmp.Or(v.Period, usualPeriod))
	}
	s.toldDoubt.Store(int64(s.doubtToTell(g, v.Period)))
	s.peer.Session.Hold() // the notice rides in the group's first write
	defer s.peer.Session.Flush()
	defer s.watchWrite()()
	s.markFirst(g.Seq)
	nextDue := v.Due
	if !nextDue.IsZero() {
		nextDue = nextDue.Add(s.waited + s.waited/8) // a turn far into the burst varies more
	}
	confirm := !s.track.IsState && !s.trustsLine(g) && !s.hurries(g, v) && !s.starvedOfTime(v) && !s.spendCredit(g)
	var end time.Time
	if headStart && !s.holdsEnds {
		end = earlier(c.endAt, s.deadline(g.Born).Add(-endMargin))
	} else if !s.joining {
		end = s.endTime(g, v)
	}
	hold := time.Until(end) > leastHold
	// A long hold that nothing went ahead of has room to time the line again.
	confirm = confirm || hold && fresh && s.line >= 2*slowLine

	if fresh {
		s.checkPacing()
	}
	err := context.DeadlineExceeded
	if hold && s.announceHold(g, end) || !hold && s.vouch(g, nextDue) {
		if err = nil; takesBack {
			err = s.tryLine(g)
		}
	}
	c.again = false
	if err == nil {
		err = s.writeRest(g, v, endingFor(hold, confirm))
	}
	took := max(time.Since(began), 1)
	paused := took > pausedAfter && s.peer.sender.pauses.since(began)
	if pace := took.Seconds() / float64(max(g.Size, 1)); fresh && !paused && (err == nil || pace > c.pace) {
		if c.pace = pace; !takesBack && s.overQUIC() && g.Size > fanout.SmallGroup {
			s.peer.linePace.Store(new(pace))
		}
	}
	if err != nil {
		s.giveUp(g.Seq, err)
		return
	}
	if hold {
		s.holdEnd(g, end, nextDue)
	} else {
		s.peer.sender.groups.Add(1)
	}
	if c.took = took; confirm {
		if g.Size <= fanout.SmallGroup {
			c.confirmed = took
		} else if fresh && took > slowLine {
			c.carried = max(c.carried, float64(g.Size)/took.Seconds())
		}
		if fresh {
			s.boundLine(g, took)
		}
		s.earnCredit()
	}
	if s.delivery != fanout.Early && !headStart && !paused && !s.relayStarved() {
		s.noteLineTime(took)
	}
	s.pass(g.Seq)
}

// pass moves the cursor beyond a group that has been sent.
func (s *Subscription) pass(seq media.Seq) {
	c := &s.cursor
	if awaited, ok := c.awaited.Seq(); ok && awaited < seq {
		s.track.CountGaps(awaited, seq)
	}
	c.awaited, s.failedAt = lite.At(seq+1), time.Time{}
	s.setStream(nil)
	s.seat.CountUnread(0)
	c.next, c.failures, c.unfit, s.served = seq+1, 0, time.Time{}, time.Now()
}

func (s *Subscription) overQUIC() bool { return s.peer.Session.Kind().OverQUIC() }

func (s *Subscription) giveUp(seq media.Seq, why error) {
	s.peer.sender.stale.Add(1)
	s.abandon(lite.CodeStale)
	v := s.track.Look()
	s.failedAt = v.FailedAt
	s.cursor.next, s.cursor.cleared = seq+1, s.peer.Session.Mark()
	s.cursor.failures++
	// The next group of a stream now starts late too. If it went untried, and was too late as well, so would every one be.
	s.cursor.again, s.cursor.stalled = s.delivery == fanout.Early, time.Now()
	if errors.Is(why, errTooSlow) || s.owedSignal() && s.cursor.failures >= 2 && time.Since(s.served) > s.longestWait()-time.Second {
		s.failAlone(errTooSlow.Error())
		return
	}
	s.noteUnread(&v)
}

// abandon resets the group under way, if there is one.
func (s *Subscription) abandon(code lite.Code) {
	if stream := s.cursor.stream; stream != nil {
		stream.Reset(transport.Code(code))
		s.setStream(nil)
		s.cursor.took, s.cursor.credit = 0, 0
	}
}

func (s *Subscription) setStream(stream transport.SendStream) {
	s.cursor.stream, s.cursor.sent = stream, 0
	if stream == nil {
		s.cursor.endAt = time.Time{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.group = stream
	if s.over && stream != nil {
		stream.Reset(transport.Code(s.code))
	}
}

func (s *Subscription) markFirst(seq media.Seq) {
	if s.first.CompareAndSwap(0, uint64(lite.At(seq))) {
		s.reply(lite.Reply{Kind: lite.ReplyStart, Group: seq})
	}
}

// dropBefore accounts for the groups that were passed over on the way to seq.
func (s *Subscription) dropBefore(seq media.Seq) {
	if last, ok := s.cursor.opened.Seq(); ok && seq > last+1 {
		s.reply(lite.Reply{Kind: lite.ReplyDrop, Group: last + 1, Last: seq - 1, Code: lite.CodeStale})
	}
}
