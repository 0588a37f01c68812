package send

import (
	"time"

	"github.com/hitless/hitless/internal/session/cursor"
)

// A sign of life costs as much as a thin group, and a relay that is short of CPU owes one to every viewer.
// So signs wait in a queue of their own, and while turns wait for the cores they get only a share of those.
// A viewer whose group comes first gets no sign.

// A turn earns signs an eighth of its cost, which is that of a sign and one more for each signBytes.
const signShare, signBytes = 1.0 / 8, 16 << 10

// signs is the subscriptions that are owed one, in order. The scheduler's lock guards it.
type signs struct {
	freeAt time.Duration // when the port will have passed those sent so far
	owed   []*Subscription
	earned float64
}

// A sign is the job of speaking to a viewer in place of a group.
type sign Subscription

func (s *sign) run(*cursor.Turn) { (*Subscription)(s).speakInstead() }

// oweSign is for a subscription whose pulse has rung.
func (s *scheduler) oweSign(sub *Subscription) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !sub.awaitsSign {
		sub.awaitsSign, s.signs.owed = true, append(s.signs.owed, sub)
	}
	s.addRunners(1)
}

// pacedSign returns the next sign, unless it must wait for the port. When a crowd's groups are all late, their signs fall due together.
func (s *scheduler) pacedSign(now time.Duration) job {
	const idleGain, grain = 4, 2 * time.Millisecond // an idle port has four times their usual share
	q := &s.signs
	if len(q.owed) > 0 && q.freeAt > now+grain {
		s.wakeBy(q.freeAt-grain/2, now)
		return nil
	}
	sign := s.popSign()
	if sign != nil {
		spacing := s.meter.SignSpacing()
		if s.waiting() == 0 {
			spacing /= idleGain
		}
		q.freeAt = max(q.freeAt, now) + spacing
	}
	return sign
}

// earn follows a turn that sends size bytes.
func (q *signs) earn(size int) {
	q.earned = min(q.earned+signShare*(1+float64(size)/signBytes), float64(len(q.owed)))
}

// popSign returns the next sign that is still owed, or nil.
func (s *scheduler) popSign() job {
	q := &s.signs
	for len(q.owed) > 0 {
		sub := q.owed[0]
		q.owed[0], q.owed, sub.awaitsSign = nil, q.owed[1:], false
		if !s.alarms.isSet(&sub.pulse) { // every notice sets it again
			q.earned = max(q.earned-1, 0)
			return (*sign)(sub)
		}
	}
	q.earned = 0
	return nil
}
