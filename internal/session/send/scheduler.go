package send

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/machine/latch"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	never = time.Duration(math.MaxInt64)
	// saturatedAfter is how long the runners must have had no rest for the cores to count as short.
	saturatedAfter = 100 * time.Millisecond
	// shortestBurst is the least time for which turns must have been waiting to count as a burst.
	shortestBurst = 25 * time.Millisecond
	// pausedAfter is how late a runner must be to show that the process wasn't running.
	// That wait says nothing of the load, or of a viewer's next turn.
	pausedAfter = 500 * time.Millisecond
)

// scheduler decides when each waiting subscription has its turn to send.
//
// The earliest deadline goes first: see cursor.Cursor.Urgency.
//
// The pace is set by the port, if that is slower, or by the runners, which take the turns as
// fast as the cores allow.
type scheduler struct {
	maxRunners int
	meter      *admit.Meter
	lull       func() // Config.Lull
	yield      func() // Config.Yield
	started    time.Time
	longest    atomic.Int64 // of the recent waits of whole groups
	saturated  atomic.Bool  // turns have waited for the cores alone for saturatedAfter

	// Requests and handshakes come in thousands, and take others first, so that a runner waits for one of them at most.
	others   sync.Mutex
	mu       latch.Latch
	turns    queue
	players  queue // of tickets
	runners  int   // that wait for a core
	unpassed int   // waiting turns that no overtaking newcomer has been charged to
	resting  []chan struct{}
	closed   bool
	alarms   alarms
	signs    signs
	timer    *time.Timer   // for the first alarm, or the end of a wait for the port or the cores
	timerAt  time.Duration // since started
	caughtUp time.Time     // when a runner last found nothing that it could send
	burst    time.Duration // the longest wait of a whole group since no turn was last waiting
	expected time.Time     // when a runner should next look at the queues
	resumed  time.Time     // when one last came far too late
}

func (s *scheduler) waiting() int { return s.turns.size }

// enqueue gets a turn for each of subs, which are of the track that v shows. It overwrites subs.
func (s *scheduler) enqueue(v *fanout.View, subs ...*Subscription) {
	now, newcomers := time.Now(), subs[:0]
	cohort := make([]waiter, 0, len(subs))
	for _, sub := range subs {
		from, by := sub.cursor.Urgency(v, now)
		sub.queuedAt, sub.owedFrom = now, later(from, now)
		sub.earlyCopy, sub.queuedCut, sub.seat.Overtakes = sub.cursor.EarlyCopy(v), v.Open.LastCut, false
		if sub.cursor.Joining() && by.Sub(now) == cursor.JoinPatience {
			newcomers = append(newcomers, sub)
		} else {
			cohort = append(cohort, waiter{by.Sub(s.started), sub.peer.rank, sub})
		}
	}
	slices.SortFunc(cohort, waiter.compare)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting() == 0 {
		now := time.Now()
		s.expected, s.caughtUp, s.burst = now, now, 0
	}
	if len(cohort) > 0 {
		s.unpassed = min(s.unpassed, s.waiting()) + len(cohort)
		s.turns.push(cohort[0], cohort[1:])
	}
	for _, sub := range newcomers {
		patience := cursor.JoinPatience
		if sub.seat.Overtakes = s.overtakes(); sub.seat.Overtakes {
			patience /= 4
		}
		s.turns.push(waiter{now.Sub(s.started) + patience, sub.peer.rank, sub}, nil)
	}
	if g := v.Latest(); g != nil && g.Size <= fanout.SmallGroup {
		s.addRunners(min(s.waiting(), 1)) // which calls others if it has to
	} else {
		s.addRunners(s.waiting())
	}
}

// overtakes reports whether a newcomer may have less patience. It would wait out a whole burst, and the
// groups that fall due behind it. So a few go sooner, but never enough to make a burst a twentieth longer.
func (s *scheduler) overtakes() bool {
	const oneIn = 20
	if s.unpassed < oneIn {
		return false
	}
	s.unpassed -= oneIn
	return true
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// lag is how long the most urgent turn has been owed. A joiner's is owed only after cursor.JoinPatience.
func (s *scheduler) lag(now time.Time) (lag time.Duration) {
	s.others.Lock()
	defer s.others.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting() == 0 {
		return 0
	}
	first := s.turns.first().sub()
	if lag = now.Sub(later(first.owedFrom, s.resumed)); first.cursor.Joining() {
		lag -= cursor.JoinPatience
	}
	return max(lag, 0)
}

// take returns the next job, if one is ready. For its first, the runner hands on its place, unless it is to work alone.
func (s *scheduler) take(first bool) (j job, alone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.started)
	j = s.next(now)
	if first {
		s.runners--
	}
	alarmAt := s.alarms.next()
	alone = s.maxRunners > 1 && now-s.caughtUp.Sub(s.started) < aloneFor && isBrief(j)
	switch more := alarmAt <= now || j != nil && s.waiting()+s.players.size+len(s.signs.owed) > 0; {
	case more && alone:
		s.wakeBy(now+helpEvery, now)
	case more && first:
		s.addRunners(s.runners + 2)
	case more:
		s.addRunners(1)
	}
	if alarmAt > now && alarmAt != never {
		s.wakeBy(alarmAt, now)
	}
	return j, alone
}

func (s *scheduler) next(now time.Duration) job {
	if a := s.alarms.pop(now); a != nil {
		return a
	}
	if s.signs.earned >= 1 {
		if sign := s.popSign(); sign != nil {
			return sign
		}
	}
	j, coresFree := s.takeTurn()
	if j == nil && coresFree {
		return s.pacedSign(now)
	}
	return j
}

// takeTurn returns the next subscription or ticket, unless there is none or it has to wait.
func (s *scheduler) takeTurn() (j job, coresFree bool) {
	if s.waiting()+s.players.size == 0 {
		return nil, true
	}
	s.meter.ForSend(func(r *room.Room, now time.Time) {
		if now.Sub(s.expected) > pausedAfter {
			s.resumed, s.burst = now, 0
		}
		wait := r.Wait(now)
		if wait > 0 {
			s.caughtUp, coresFree = now, true
		} else if j = s.popPlayer(r, now); j == nil && s.waiting() > 0 {
			sub, _ := s.turns.pop().(*Subscription)
			s.begin(sub, r, now)
			j = sub
		}
		r.SetWaiting(s.waiting()+s.players.size > 0, now)
		if saturated := s.waiting() > 0 && now.Sub(s.caughtUp) > saturatedAfter; saturated != s.saturated.Load() {
			s.saturated.Store(saturated)
		}
		if s.expected = now.Add(wait); j == nil {
			s.wakeBy(s.expected.Sub(s.started), now.Sub(s.started))
		}
	})
	return j, coresFree
}

// begin accounts for a subscription's turn.
func (s *scheduler) begin(sub *Subscription, r *room.Room, now time.Time) {
	// The successor starts before this send does, so the port's time is booked now.
	sub.prepaid = max(sub.nextWrite(), sub.gathered())
	r.Book(8*float64(sub.prepaid), now)
	since := later(sub.owedFrom, s.resumed)
	if sub.waited = max(now.Sub(since), 0); !sub.cursor.Joining() {
		s.burst = max(s.burst, sub.waited)
		r.Waited(sub.waited, since, now)
		if longest := int64(r.Figures(now).Window); longest != s.longest.Load() { // every core reads it
			s.longest.Store(longest)
		}
	}
	s.signs.earn(sub.track.Size())
	if s.waiting() == 0 && s.lull != nil && s.burst > max(shortestBurst, time.Duration(s.longest.Load())/2) {
		s.lull()
	}
}

// refund gives back the time that was booked for sub's turn, which sent nothing. A runner may be
// waiting that time out already, and each refusal would then leave the port idle for a whole group.
func (s *scheduler) refund(sub *Subscription) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.meter.ForSend(func(r *room.Room, now time.Time) { r.Book(-8*float64(sub.prepaid), now) })
	s.addRunners(min(s.waiting(), 1))
}

func (s *Subscription) nextWrite() int {
	return s.earlyCopy + s.cursor.NextWrite(s.track.Size(), s.track.BatchSize())
}

// gathered returns the bytes of early frames that have yet to be sent, up to a group's.
func (s *Subscription) gathered() int {
	if s.delivery != fanout.Early {
		return 0
	}
	return min(int(s.track.Grown()-s.grown), s.track.Size())
}
