package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// request tells a candidate's feed what is wanted of it.
func (s *Splicer) request(now time.Time, c *candidate) {
	want := wire.Want{Carry: true, Spare: c != s.active && (c.Want.Spare || !c.Want.Carry)}
	if s.edge.Events() {
		want.Keep = s.budget
	} else if !s.isState {
		want = s.mediaWant(now, c)
	}
	if s.channel.Preview {
		want = wire.Want{Carry: want.Carry, Keep: want.Keep, Need: want.Need, From: want.From, Spare: want.Spare}
	}
	want.Spare = want.Spare || want.Carry && s.yields
	if want.Carry && !c.Want.Carry {
		c.CouldSend, c.heard, c.answered = now, now.Add(s.headStart(c)), false
	}
	if want != c.Want {
		c.Want, want.Forgoes = want, want.Carry && c.Want.Carry && want.From > c.Want.From
		c.Hold.Want(now, want, s.viewers)
	}
}

func (s *Splicer) mediaWant(now time.Time, c *candidate) wire.Want {
	want := wire.Want{Keep: s.budget}
	// An ingress need not hear it by every detour. Until the counts have been compared, a lag would deny that one is astray.
	if s.settledAtStart && (c.Planned() || c == s.active) {
		want.Lag, want.Measured = s.edge.Lag(now, c.Clock, c.Want.Lag), s.edge.Measured(now, c.Feed)
		if c.Clock != nil && c.Clock.Reinstated(now) {
			want.Lag = max(want.Lag, wire.NoLag) // its ingress would remember the lag for that long
		}
		if c.Aligned() {
			c.alignedAt = now
		}
		// Not at once: the ingress's echo causes a step, so a verdict that wavered would spin.
		if want.Stray = s.output.Started && now.Sub(c.alignedAt) > shortestHedge; s.output.Started && c.Aligned() && c.Report.Stray {
			want.Lag = max(want.Lag, wire.NoLag) // which denies that, where silence would leave it standing
		}
	} else if c.Role == dating.Retired {
		want.Lag, want.Stray, want.Measured = c.Want.Lag, c.Want.Stray, c.Want.Measured // it is about to be closed, which is not worth an update
	}
	if c.Aligned() && s.duty(c) != watching {
		// A short budget is one viewer's problem, and must not make a link shed what the others can use.
		if want.Timed = s.timed(now, c); s.least > 0 && max(s.least, media.DefaultBudget) < s.budget {
			want.Need = max(s.least, media.DefaultBudget)
		}
		want.Spare, want.Behind = s.contest.spare(c), s.slowLink(now, c)
		if want.Carry, want.From = true, s.output.Floor(); c.Want.Carry {
			want.From, want.Margin = s.needsFrom(now, c), s.margin(c)
		}
		want.From = max(want.From, s.earliest)
	}
	return want
}

// timed reports whether a route's links should measure their queues.
func (s *Splicer) timed(now time.Time, c *candidate) bool {
	f := &s.failover
	return !s.playing() || now.Sub(f.troubleAt) < timedFor || now.Sub(f.slippedAt) < timedFor ||
		now.Sub(f.bottleneck.queuedAt) < narrowFor || s.failback.successor != nil || c.Report.Gap > feed.SparseGap
}

// needsFrom returns the first group that a carrying route should go on bringing. Those before it would only hold it up on a narrow link.
func (s *Splicer) needsFrom(now time.Time, c *candidate) media.Seq {
	o, r, from := &s.output, &c.Report, c.Want.From
	switch {
	case c != s.failback.successor && !o.Started && s.resumesAt != nil && s.budget > media.DefaultBudget:
		return min(from, *s.resumesAt) // any lower would bring all of that budget's past
	case c == s.failback.successor, !o.Started && s.resumesAt != nil, s.playing() && from > o.Floor(), from > s.edge.Stride.Next(r.Head):
		return min(from, o.Floor())
	case !s.playing() && c.Live():
		return s.firstInReach(now, c)
	case !o.Started:
		return from
	}
	last := c.Hold.Copy(o.Last.Seq)
	if bringsOld := (last == nil || !last.Whole) && len(c.Hold.Since(o.Floor())) == 0; r.State == wire.Broken || bringsOld && c.queues() {
		return max(from, o.Floor())
	}
	return from
}

// firstInReach returns the group to start viewers on, or to start them again on, if c's cached groups are slow to come. Whoever starts
// on an old group stays behind for long, and loses later ones. So it is the first that would be in time over the narrowest link that works.
func (s *Splicer) firstInReach(now time.Time, c *candidate) media.Seq {
	newest := c.Done
	if !s.settledAtStart || !s.edge.Steady || c.Clock == nil || !c.Finished(c.Want.From) || !c.queues() && !s.cacheIsSlow(now, c) {
		return c.Want.From
	}
	here := now.Add(time.Duration(float64(s.lacks(c, c.Hold.Copy(newest))) / leastSpeed))
	waited := s.reported(c, newest).Add(c.Report.Gap - s.edge.Cover).Before(c.CouldSend) // or else the next would do no better
	if waited && s.nearlyStale(here, s.reportedBirth(c, newest)) {
		return s.edge.Stride.Next(newest)
	}
	return newest
}

// cacheIsSlow reports whether a group that c's source has finished is long on its way. Frames that are few take seconds to show a backlog.
func (s *Splicer) cacheIsSlow(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(c.Hold.Since(c.Want.From), func(g *feed.Copy) bool {
		return !g.Whole && !g.Dead && g.Life == c.Report.Life && c.Finished(g.Seq) &&
			s.passed(now, latest(c.Clock.Appeared, c.CouldSend, s.finishedAt(c, g.Seq)).Add(settleLimit))
	})
}

// margin returns what c's links must leave of the budget. It goes up in steps, so that it is seldom sent.
func (s *Splicer) margin(c *candidate) time.Duration {
	const step = 20 * time.Millisecond
	if !c.queues() || c.Clock == nil {
		return c.Want.Margin
	}
	head := &feed.Copy{Seq: c.Report.Head, Born: c.Report.Born.Add(c.Shift)}
	if born, _ := s.edge.Date(c.Feed, head); s.edge.Unwitnessed(born) { // its doubt must not cost the groups that follow
		head.Seq, head.Born = s.edge.Stride.Next(head.Seq), head.Born.Add(s.edge.LikelyPeriod())
	}
	margin := min(max(head.Born.Sub(s.bornOf(c, head)), 0)+s.edge.Cover+s.lineMargin(), s.budget)
	if margin > c.Want.Margin || margin < c.Want.Margin-2*step {
		return margin.Truncate(step) + step
	}
	return c.Want.Margin
}
