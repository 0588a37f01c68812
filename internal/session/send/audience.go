package send

import (
	"sync"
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

	waking sync.Mutex
	woken  []*Subscription // its buffer

	mu      sync.Mutex
	members []*Subscription
}

func (s *Sender) newAudience(t *fanout.Track) fanout.Audience {
	return &audience{Prices: s.Gate.NewPrices(t), sender: s, track: t}
}

func audienceOf(t *fanout.Track) *audience {
	a, _ := t.Audience.(*audience)
	return a
}

// Wake implements fanout.Audience.
func (a *audience) Wake(least fanout.Delivery, v *fanout.View) {
	a.waking.Lock()
	defer a.waking.Unlock()
	a.woken = a.rouse(a.woken[:0], least, v)
	a.sender.scheduler.enqueue(v, a.woken...)
	clear(a.woken)
}

// FrameInterval implements fanout.Audience. A write costs about 20 µs whatever its size, and this keeps that to a tenth of the cores.
func (a *audience) FrameInterval() time.Duration {
	return min(time.Duration(a.sender.streaming.Load())*200*time.Microsecond/time.Duration(a.sender.cores), 200*time.Millisecond)
}

func (a *audience) add(s *Subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.index = len(a.members)
	a.members = append(a.members, s)
	a.track.CountTakers(s.delivery, 1)
}

func (a *audience) remove(s *Subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.members) - 1
	a.members[s.index] = a.members[last]
	a.members[s.index].index = s.index
	a.members[last] = nil
	a.members = a.members[:last]
	a.track.CountTakers(s.delivery, -1)
}

// rouse appends to woken the subscriptions that were idle, and now need a turn. It leaves
// out those whose delivery is less eager than least, unless they need a head start.
func (a *audience) rouse(woken []*Subscription, least fanout.Delivery, v *fanout.View) []*Subscription {
	now := time.Now()
	_, resuming := v.LeftToResume(now)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.members {
		concerned := least == fanout.Whole || s.delivery >= least && !s.unbatched.Load()
		if (concerned || resuming && cursor.NeedsHeadStart(time.Duration(s.lead.Load()), v, now)) && s.rouse() {
			woken = append(woken, s)
		}
	}
	return woken
}
