package link

import (
	"sync/atomic"
	"time"
)

// A link sends the messages of spare feeds only while none of its lanes has a primary one waiting. Each lane
// keeps the two classes in queues of their own.

// spareAhead is how much longer than a round trip spare frames may keep a narrow link busy. The next primary frame waits for that.
const spareAhead = 20 * time.Millisecond

// rightOfWay tells a link's lanes whether spare feeds may send.
type rightOfWay struct {
	waiting atomic.Int32 // lanes on which primary messages wait
	senders []*mediaSender
	gauge   gauge // of how far ahead spare frames may be
}

func (r *rightOfWay) clear() bool { return r.waiting.Load() == 0 }

// primaryWaits reports whether primary frames wait in the lane's queue or in its socket. Connections
// share a line as equals, so a spare one would hold those up too. The caller holds s.mu.
func (s *mediaSender) primaryWaits(spareLimit int) bool {
	return s.queue.Primary.Len() > 0 || !s.wroteSpare && s.account.room(spareLimit) == 0
}

// setBlocks says whether the lane has primary messages waiting. The last lane to have none wakes the
// others. The caller holds s.mu.
func (s *mediaSender) setBlocks(blocks bool) {
	if blocks == s.blocks {
		return
	}
	if s.blocks = blocks; blocks {
		s.right.waiting.Add(1)
	} else if s.right.waiting.Add(-1) == 0 {
		for _, other := range s.right.senders {
			if other != s && other.holdsSpares.Load() {
				other.wake.raise()
			}
		}
	}
}

// limit returns how far ahead a lane may write spare frames, given its limit for primary ones.
func (r *rightOfWay) limit(now time.Duration, primary int) int {
	if primary != unlimited {
		primary /= 2
	}
	return min(r.gauge.limit(now), primary)
}

// gaugeSpares takes the receipt of the lane's oldest probe, once the link has been seen to be narrow. The lanes' own gauge leaves out the time
// that heartbeats take, so it overrates a line on which those wait behind frames. This one goes by the least round trip. The caller holds s.mu.
func (s *mediaSender) gaugeSpares(now time.Duration) {
	a, roundTrip := &s.account, s.lane.clock.roundTrip()
	if len(a.unanswered) == 0 || s.right.limit(now, a.gauge.limit(now)) == unlimited {
		return
	}
	rate := a.rate
	if p := a.unanswered[0]; p.size >= worthWriting {
		rate = max(rate, float64(p.size)/max(now-p.at-roundTrip-probeNoise, time.Microsecond).Seconds())
	}
	s.right.gauge.note(now, int(min(rate*(spareAhead+roundTrip).Seconds(), mostAhead)))
}
