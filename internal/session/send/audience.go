package send

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

// audience is the fanout.Audience of a track's subscriptions.
type audience struct {
	*admit.Prices
	sender *Sender
	track  *fanout.Track
	size   atomic.Int64
	joined atomic.Pointer[joinedGroup] // the latest

	waking sync.Mutex
	woken  []*Subscription // its buffer

	mu     sync.Mutex
	groups circle                                                 // those who take whole groups, ahead or not
	early  [cursor.MostGathering/cursor.GatheringGrain + 1]circle // the others, by how long their frames may gather
}

// circle is subscriptions that are woken together, so that a frame costs nothing for those who don't take it.
type circle struct {
	members []*Subscription
	wokenAt time.Time
	owed    bool // frames have come since
}

func (s *Sender) newAudience(t *fanout.Track) fanout.Audience {
	return &audience{Prices: s.Gate.NewPrices(t), sender: s, track: t}
}

func audienceOf(t *fanout.Track) *audience {
	a, _ := t.Audience.(*audience)
	return a
}

// Wake implements fanout.Audience.
func (a *audience) Wake(change fanout.Change, v *fanout.View) (again time.Duration) {
	a.waking.Lock()
	defer a.waking.Unlock()
	if again = a.rouse(change, v); len(a.woken) > 0 {
		a.sender.scheduler.enqueue(v, a.woken...)
	}
	clear(a.woken)
	a.woken = a.woken[:0]
	return again
}

// gathering is how long early frames need to gather. A write costs about 20 µs whatever its size, and this keeps that to a tenth of the cores.
func (s *Sender) gathering() time.Duration {
	return time.Duration(s.streaming.Load()) * 200 * time.Microsecond / time.Duration(s.cores)
}

func (a *audience) circleOf(s *Subscription) *circle {
	if s.delivery == fanout.Early {
		return &a.early[s.cursor.Gathering()/cursor.GatheringGrain]
	}
	return &a.groups
}

func (a *audience) add(s *Subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := a.circleOf(s)
	s.index = len(c.members)
	c.members = append(c.members, s)
	a.size.Add(1)
	a.track.CountTakers(s.delivery, 1)
}

func (a *audience) remove(s *Subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := a.circleOf(s)
	last := len(c.members) - 1
	c.members[s.index] = c.members[last]
	c.members[s.index].index = s.index
	c.members[last] = nil
	c.members = c.members[:last]
	a.size.Add(-1)
	a.track.CountTakers(s.delivery, -1)
}

// rouse adds to a.woken the subscriptions that were idle, and now need a turn. It returns what Wake does.
func (a *audience) rouse(change fanout.Change, v *fanout.View) (again time.Duration) {
	now, needed := time.Now(), a.sender.gathering()
	// due reports whether a circle is woken now.
	due := func(c *circle, most time.Duration, atOnce bool) bool {
		c.owed = (c.owed || change > fanout.NoChange) && len(c.members) > 0
		switch wait := min(needed, most) - now.Sub(c.wokenAt); {
		case !c.owed:
			return false
		case wait > 0 && !atOnce:
			again = min(cmp.Or(again, wait), wait)
			return false
		}
		c.owed, c.wokenAt = false, now
		return true
	}
	all := change == fanout.AnyChange
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.early {
		if c := &a.early[i]; due(c, time.Duration(i)*cursor.GatheringGrain, all) {
			a.rouseIf(c, func(*Subscription) bool { return true })
		}
	}
	batch := change >= fanout.NewBatch
	if _, resuming := v.LeftToResume(now); (batch || resuming) && due(&a.groups, cursor.MostGathering, batch) {
		a.rouseIf(&a.groups, func(s *Subscription) bool {
			return all || batch && s.delivery == fanout.Ahead && !s.unbatched.Load() || resuming && cursor.NeedsHeadStart(time.Duration(s.lead.Load()), v, now)
		})
	}
	return again
}

func (a *audience) rouseIf(c *circle, concerned func(*Subscription) bool) {
	for _, s := range c.members {
		if concerned(s) && s.rouse() {
			a.woken = append(a.woken, s)
		}
	}
}

// each calls f for every subscription.
func (a *audience) each(f func(*Subscription)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range append([]circle{a.groups}, a.early[:]...) {
		for _, s := range c.members {
			f(s)
		}
	}
}
