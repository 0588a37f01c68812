package viewer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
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
	timer     *time.Timer
	head      [20]byte
}

func (c *cursor) recheck(wait time.Duration, s *subscription) {
	if c.timer == nil {
		c.timer = time.AfterFunc(wait, s.wake)
	} else {
		c.timer.Reset(wait)
	}
}

func (c *cursor) noteUnfit(now time.Time) {
	if c.unfit.IsZero() {
		c.unfit = now
	}
}

// deadline is the last moment at which a group's end may be written.
func (s *subscription) deadline(born time.Time) time.Time {
	if s.track.isState {
		return time.Now().Add(patience)
	}
	return born.Add(s.terms.MaxLatency - s.rtt/2 - lastMile - s.cursor.doubt)
}

// doubtAbout is what to hold back of the budget for a group that may be older than is known.
// One that starts out on time loses only the slip that has been seen, or a tight line would carry none.
func (s *subscription) doubtAbout(g *media.Group, period time.Duration, now time.Time) time.Duration {
	const onTime = 500 * time.Millisecond
	period = cmp.Or(period, usualPeriod)
	slip := media.Margin(g.Slip, s.terms.MaxLatency, period)
	if now.Sub(g.Born) < period+onTime {
		return slip
	}
	return max(slip, media.Margin(g.Doubt, s.terms.MaxLatency, period))
}

// doubtToTell is what a group's notice adds to its age. A library's check of age is the last one, and an
// application may take its time, so that check needs as much of the doubt as still lets this viewer keep up.
func (s *subscription) doubtToTell(g *media.Group, period time.Duration) time.Duration {
	period = cmp.Or(period, usualPeriod)
	needs := period + max(s.line, s.cursor.took)
	return max(media.Margin(g.Slip, s.terms.MaxLatency, period), media.Margin(g.Doubt, s.terms.MaxLatency, needs))
}

func (s *subscription) wants(seq media.Seq) bool {
	last, bounded := s.terms.End.Seq()
	return !bounded || seq <= last
}

// send sends the next whole group, or what is new of the open one. It reports
// whether more could be sent at once.
func (s *subscription) send(v *view) (more bool) {
	c := &s.cursor
	if c.stream != nil {
		if c.attempt == v.open.attempt {
			return s.sendOpen(v)
		}
		// The attempt is over. Unless it is known to have become the whole group, it is reset.
		if rest := v.from(c.seq); (c.attempt > v.open.lastCut || c.attempt == v.open.lastWhole) && len(rest) > 0 && rest[0].Seq == c.seq && c.sent <= len(rest[0].Frames) {
			s.sendWhole(rest[0], v)
			return s.behind(v)
		}
		s.viewer.hub.cut.Add(1)
		s.abandon(lite.CodeCut)
		c.again, c.stalled = true, c.wroteAt
	}
	if s.track.isState && s.joining && (s.isMover() || s.viewer.Rejoins) && (v.condition == port.CutOff || v.condition == port.Unavailable) {
		return false // it may have seen a change that this relay has missed
	}
	if s.sitsOut(v) {
		return false
	}
	if g := s.pick(v); g != nil {
		s.sendWhole(g, v)
		return s.behind(v)
	}
	c.doubt = 0
	if o := &v.open; s.takesOpen(v) && o.seq >= c.next && s.wants(o.seq) && time.Now().Before(s.deadline(o.born)) {
		return s.sendOpen(v)
	}
	return false
}

func (s *subscription) behind(v *view) bool {
	return len(v.from(s.cursor.next)) > 0 || s.takesOpen(v)
}

// takesOpen reports whether the open group has anything that the viewer is sent yet.
func (s *subscription) takesOpen(v *view) bool {
	return s.delivery == early && len(v.open.frames) > 0 || len(v.open.batches) > 0 && s.sendsAhead() || s.needsHeadStart(v, time.Now())
}

// pick returns the next whole group that can arrive in time, and skips those that cannot.
func (s *subscription) pick(v *view) *media.Group {
	c := &s.cursor
	groups := v.from(c.next)
	if len(groups) == 0 || s.track.isState && len(v.open.frames) > 0 {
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
		c.doubt = s.doubtAbout(g, v.period, now)
		// The newest group is worth a try, since the line may have got faster, unless
		// the try would take the line from frames that are streaming behind it.
		need := 0.0
		if i < len(groups)-1 || s.delivery == early && !s.track.isState {
			need = c.pace * float64(g.Size)
		}
		// Groups shorter than a round trip catch up only by sharing one, which takes time to spare.
		// A few can have one each: captions come in bursts that look like such a track.
		if trip := max(s.rtt, c.confirmed); i < len(groups)-1 && v.period > 0 && v.period < 2*trip {
			trips := min(len(groups)-i, creditRounds+2)
			need = max(need, min(time.Duration(trips)*trip, s.terms.MaxLatency/2).Seconds())
		}
		if !c.placed && v.wholeAt.Before(s.since) {
			need = joinSlack.Seconds()
		}
		if i == len(groups)-1 {
			need = max(need, s.untriedNeeds(g, v).Seconds())
		}
		lateCopy := !s.joining && !v.failedAt.IsZero() && s.tooLateForLine(g.Born, g.Size)
		if s.deadline(g.Born).Sub(now).Seconds() > need && !lateCopy && !s.crowdsOutNext(g, v, now) {
			return g
		}
		if i == len(groups)-1 {
			c.pace = 0 // so that it is measured again
		}
		c.next, s.failedAt = g.Seq+1, v.failedAt
		// A group from before the subscription says nothing: the track may be resting.
		if now.After(s.deadline(g.Born)) && (!s.joining || !v.wholeAt.Before(s.since)) {
			c.noteUnfit(now)
		}
		if !s.joining {
			s.viewer.hub.stale.Add(1)
		}
	}
	return nil
}

// sendOpen sends more of the open group, and reports whether there is more still.
func (s *subscription) sendOpen(v *view) (more bool) {
	switch {
	case s.delivery == early:
		s.sendEarly(&v.open, v.due)
	case s.hasHeadStart() || s.needsHeadStart(v, time.Now()):
		s.sendHeadStart(v)
	case s.delivery == ahead:
		return s.sendBatch(v)
	}
	return false
}

// sendEarly sends the frames of the open group that have not been sent.
func (s *subscription) sendEarly(o *opening, due time.Time) {
	c := &s.cursor
	part := 0
	if c.stream == nil {
		if s.secondCopyInDoubt(o.born) {
			if part = framesFor(o.frames, int(s.track.size.Load())/resendTrial); part == 0 {
				return // the rest of the copy is on its way here
			}
		}
		c.attempt, c.again = o.attempt, false
		s.viewer.Session.Hold()
		defer s.viewer.Session.Flush()
		s.notify(&lite.Notice{Kind: lite.NoticeOpen, Seq: o.seq}, o.born, due)
	} else if c.sent == len(o.frames) {
		return
	}
	err := s.tryResend(o.seq, o.frames[:part], int(s.track.size.Load()), o.born)
	if err == nil {
		deadline := s.deadline(o.born)
		err = s.blame(s.write(o.seq, o.frames, nil, s.writeBy(deadline), leaveOpen), deadline)
	}
	if err != nil {
		s.giveUp(o.seq, err)
	}
}

// sendWhole sends a whole group, or the rest of one that was open, and ends it, now or in
// the viewer's slot, if it will arrive in time.
func (s *subscription) sendWhole(g *media.Group, v *view) {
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
	if !fresh || s.resumesWith(g.Seq) && s.viewer.notices.Load() != nil {
		c.doubt = media.Margin(g.Slip, s.terms.MaxLatency, cmp.Or(v.period, usualPeriod))
	}
	s.toldDoubt.Store(int64(s.doubtToTell(g, v.period)))
	s.viewer.Session.Hold() // the notice rides in the group's first write
	defer s.viewer.Session.Flush()
	defer s.watchWrite()()
	s.markFirst(g.Seq)
	nextDue := v.due
	if !nextDue.IsZero() {
		nextDue = nextDue.Add(s.waited + s.waited/8) // a turn far into the burst varies more
	}
	confirm := !s.track.isState && !s.trustsLine(g) && !s.hurries(g, v) && !s.starvedOfTime(v) && !s.spendCredit(g)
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
	paused := took > pausedAfter && s.viewer.hub.pauses.since(began)
	if pace := took.Seconds() / float64(max(g.Size, 1)); fresh && !paused && (err == nil || pace > c.pace) {
		if c.pace = pace; !takesBack && s.overQUIC() && g.Size > smallGroup {
			s.viewer.linePace.Store(new(pace))
		}
	}
	if err != nil {
		s.giveUp(g.Seq, err)
		return
	}
	if hold {
		s.holdEnd(g, end, nextDue)
	} else {
		s.viewer.hub.groups.Add(1)
	}
	if c.took = took; confirm {
		if g.Size <= smallGroup {
			c.confirmed = took
		} else if fresh && took > slowLine {
			c.carried = max(c.carried, float64(g.Size)/took.Seconds())
		}
		if fresh {
			s.boundLine(g, took)
		}
		s.earnCredit()
	}
	if s.delivery != early && !headStart && !paused && !s.relayStarved() {
		s.noteLineTime(took)
	}
	s.noteFinished(g)
	s.pass(g.Seq)
}

// pass moves the cursor beyond a group that has been sent.
func (s *subscription) pass(seq media.Seq) {
	c := &s.cursor
	if awaited, ok := c.awaited.Seq(); ok && awaited < seq {
		s.track.countGaps(awaited, seq)
	}
	c.awaited, s.failedAt = lite.At(seq+1), time.Time{}
	s.setStream(nil)
	s.countUnread(0)
	c.next, c.failures, c.unfit, s.served = seq+1, 0, time.Time{}, time.Now()
}

func (s *subscription) overQUIC() bool { return isQUIC(s.viewer.Session.Kind()) }

func (s *subscription) giveUp(seq media.Seq, why error) {
	s.viewer.hub.stale.Add(1)
	s.abandon(lite.CodeStale)
	v := s.track.look()
	s.failedAt = v.failedAt
	s.cursor.next, s.cursor.cleared = seq+1, s.viewer.Session.Mark()
	s.cursor.failures++
	// The next group of a stream now starts late too. If it went untried, and was too late as well, so would every one be.
	s.cursor.again, s.cursor.stalled = s.delivery == early, time.Now()
	if s.turnedOut(&v, why) {
		return
	}
	if errors.Is(why, errTooSlow) || s.owedSignal() && s.cursor.failures >= 2 && time.Since(s.served) > s.longestWait()-time.Second {
		s.failAlone(errTooSlow.Error())
		return
	}
	s.noteUnread(&v)
}

// abandon resets the group under way, if there is one.
func (s *subscription) abandon(code lite.Code) {
	if stream := s.cursor.stream; stream != nil {
		stream.Reset(transport.Code(code))
		s.setStream(nil)
		s.cursor.took, s.cursor.credit = 0, 0
	}
}

func (s *subscription) setStream(stream transport.SendStream) {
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

func (s *subscription) markFirst(seq media.Seq) {
	if s.first.CompareAndSwap(0, uint64(lite.At(seq))) {
		s.reply(lite.Reply{Kind: lite.ReplyStart, Group: seq})
	}
}

// dropBefore accounts for the groups that were passed over on the way to seq. A
// lite-04 client of the stock library reads no reply after the first, and would
// miss the FIN behind one.
func (s *subscription) dropBefore(seq media.Seq) {
	if last, ok := s.cursor.opened.Seq(); ok && seq > last+1 && s.viewer.Version >= lite.V05 {
		s.reply(lite.Reply{Kind: lite.ReplyDrop, Group: last + 1, Last: seq - 1, Code: lite.CodeStale})
	}
}
