package grouping

import (
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/media"
)

// Two encoders that share no clock are put within half a group of each other when the second starts. Their clocks then drift, or that
// estimate turns out to have been wrong, and edges would take the slower for late. So one moves its times by whole groups, and
// if it can be, that is one whom nobody watches. See journal/following-a-partners-clock.md.

const (
	// wordError is how far a partner's clock can be from what its record foretells.
	wordError = 300 * time.Millisecond
	// A clock may lose one part in slowestClock. What a source loses faster is lateness.
	slowestClock = 200
	// mostJitter is how far a late source's delay may swing.
	mostJitter = time.Second
)

// lateness tells a source that has fallen behind from one whose clock is slow. No move may make the first pass for live.
type lateness struct {
	zero, at time.Time // when its times were 0, by the latest sign of that
	by       time.Duration
	most     time.Duration // of by, lately
	credit   time.Duration // that a slow clock explains
}

// take has a slow clock explain a little lateness, or else only what is beyond any so far. Jitter would otherwise wear it all away.
func (l *lateness) take(zero, now time.Time) {
	if !l.at.IsZero() {
		by := max(l.by+zero.Sub(l.zero), 0)
		if by <= media.MaxSkew {
			l.most = 0
		}
		l.credit = min(l.credit+now.Sub(l.at)/slowestClock, wordError)
		drift := min(max(by-l.most, 0), l.credit)
		l.credit, l.by = l.credit-drift, by-drift
		l.most = min(max(l.most, l.by), l.by+mostJitter)
	}
	l.zero, l.at = zero, now
}

// race compares a source's clock with its partner's.
type race struct {
	total       time.Duration // the offset that own goes by
	partner     media.Rank    // and the source that theirs does
	own, theirs lateness
	soonest     time.Time // when this source's times were 0, by the promptest sample since own was told
	since       time.Time // the two have been too far apart; zero if they are not
}

// keepAbreast moves the times of a source that has drifted from its partner's. It reports false if the input must wait a little longer.
func (l *timeline) keepAbreast(partner client.Timeline, now time.Time) bool {
	r := &l.race
	if r.total != l.total() {
		*r = race{total: l.total()}
	}
	if l.steps.flowing() != l.steps.lead { // the times that it goes by stand still, which says nothing of the clock
		r.since = time.Time{}
		return true
	}
	zero := now.Add(-l.steps.reached() - r.total)
	if r.own.at.IsZero() {
		r.own.take(now.Add(-l.steps.promptest()-r.total), now)
	}
	if r.soonest.IsZero() || zero.Before(r.soonest) {
		r.soonest = zero
	}
	if now.Sub(r.own.at) >= l.group+time.Second {
		r.own.take(r.soonest, now)
		r.soonest = time.Time{}
	}
	if !partner.Live || !l.kin.unlocked() {
		r.since = time.Time{}
		return true
	}
	if zero.After(r.own.zero) {
		zero = r.own.zero
	}
	theirs, most := now.Add(-partner.Reached), l.group/2+wordError
	if l.twinned() {
		most = max(most, estimateError+wordError) // it may have joined that far off
	}
	behind := zero.Sub(theirs)
	if r.partner != partner.Rank {
		if r.partner, r.theirs, r.since = partner.Rank, (lateness{}), (time.Time{}); behind.Abs() <= most {
			r.own.by = 0 // the partner has fallen in with this source as it is
		}
	}
	r.theirs.take(theirs, now)
	if drift := behind - r.own.by + r.theirs.by; behind > 0 {
		behind = min(behind, max(drift, 0))
	} else {
		behind = max(behind, min(drift, 0))
	}
	if !partner.Spare {
		most += wordError // so that a partner which nobody watches finds the two too far apart first
	}
	if behind.Abs() <= most {
		r.since = time.Time{}
		return true
	}
	if r.since.IsZero() {
		r.since = now
	}
	switch wait, may := l.turnToMove(partner, behind > 0); {
	case !may || now.Sub(r.since) < wait:
		return true
	case behind < 0 && (now.Sub(r.since) < calmTime || l.held.catchingUp(now)) && !l.held.full():
		return false
	}
	by := behind.Round(l.group)
	l.log.Info("following the partner's clock, which this encoder's has left", "by", by)
	l.base, l.yields, l.overtook = l.base+by, by < 0, by < 0 && l.held.total > 0
	l.demote(partner, now)
	r.total, r.own.zero, r.soonest, r.since = l.total(), r.own.zero.Add(-by), time.Time{}, time.Time{}
	return true
}

// turnToMove returns how long this source leaves the move to its partner, so that only one of them makes it.
// A source that is watched never goes back, since it sends nothing until its numbers are new again.
func (l *timeline) turnToMove(partner client.Timeline, behind bool) (wait time.Duration, may bool) {
	switch {
	case !partner.Spare:
		return 2 * l.wordAge(), behind
	case partner.Rank.Prevails(l.rank, behind):
		return 0, true
	}
	return l.wordAge(), true
}
