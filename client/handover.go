package client

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A player's clock is set by the earliest group that it gets. So each is handed over at one age, whatever
// the relay, its load or the source, and a group may then be late by the player's margin. See journal/fixed-age.md.
const (
	// UsualAge is the default SubscribeOptions.Age. A later one would break the promise to resume within 3 s of a fault at a group's start.
	UsualAge = 2900 * time.Millisecond
	// leftOfBudget is for the player's margin of 1 s, and for the hand-over.
	leftOfBudget = 1100 * time.Millisecond
)

// AtOnce is the SubscribeOptions.Age that hands each group over as soon as it is whole.
const AtOnce time.Duration = -1

// ageForPeriod is all that short groups need, since a full relay sends everybody a second copy within one period.
func ageForPeriod(period time.Duration) time.Duration {
	return period + max(period, time.Second) - 100*time.Millisecond
}

// handOverAge returns the age until which a whole group is kept from the application.
// A group of one frame is taken for an event. One that follows a gap may be all that keeps the promise to resume.
func (s *Subscription) handOverAge(f *flight) time.Duration {
	if s.age < 0 || s.next == s.start || f.seq != s.next || f.state || len(f.frames) < 2 {
		return 0
	}
	age := min(cmp.Or(s.age, UsualAge), UsualAge, s.budget-leftOfBudget, ageForPeriod(f.period))
	// Whatever its date says, a group is as old as it is long.
	length := media.TimeOf(f.frames[len(f.frames)-1].Timestamp-f.frames[0].Timestamp, f.request.timescale)
	return age + min(f.overstated(), s.w.now.Sub(f.bornAt())-min(length, f.period))
}

// overstated is how much of the group's age is only caution: for a source that the relay has not seen, or for a late
// answer about its clock. That comes and goes, and a group that it brought forward would set the player's clock for good.
// A little of the caution is kept, since a date that is in doubt may as well be too late.
func (f *flight) overstated() time.Duration {
	clock := &f.request.conn.clock
	return min(max(f.doubt+clock.latest.Sub(clock.earliest)-clockDoubt, 0), media.MaxSkew)
}
