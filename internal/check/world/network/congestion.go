package network

import (
	"slices"
	"time"
)

const (
	firstWindow = 10 // segments
	startupGain = 2.89
)

var cycleGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

// delivery is how far a sender has got: the bytes that are acknowledged, and when the last of them was, and was sent.
type delivery struct {
	delivered           int64
	ackedAt, lastSentAt time.Duration
}

// congestion is the outline of BBR: it sends at the best rate of the last ten round trips, whatever is lost.
// It leaves out BBR's pauses to measure the round trip.
type congestion struct {
	delivery
	cwnd, cwndBefore int // bytes; the second is from before a repair
	minRTT           time.Duration
	idleUntil        int64 // until so much is delivered, rates say more of the sender than of the path

	round     int
	roundEnds int64
	rates     [10]float64 // bytes a second, by round
	plateau   float64
	flat      int // rounds for which the rate has not grown much beyond that
}

func (c *congestion) rate() float64 { return slices.Max(c.rates[:]) }

func (c *congestion) startingUp() bool { return c.flat < 3 }

// pace returns the bytes to send in a second.
func (c *sending) pace() float64 {
	if c.startingUp() {
		return startupGain * max(c.rate(), float64(firstWindow*c.mss)/c.minRTT.Seconds())
	}
	return cycleGains[c.round%len(cycleGains)] * c.rate()
}

// adjust takes an acknowledgement of some bytes, of which s was sent last.
func (c *congestion) adjust(s *segment, bytes, mss int, now time.Duration) {
	took := max(now-s.before.ackedAt, s.sentAt-s.before.lastSentAt, c.minRTT)
	c.ackedAt, c.lastSentAt = now, s.sentAt
	if sample := float64(c.delivered-s.before.delivered) / took.Seconds(); sample > c.rate() || !s.idle && sample > 0 {
		if s.before.delivered >= c.roundEnds && !s.idle {
			c.endRound()
		}
		best := &c.rates[c.round%len(c.rates)]
		*best = max(*best, sample)
	}
	gain := 2.0
	if c.startingUp() {
		gain = startupGain
	}
	target := int(gain*c.rate()*(c.minRTT+time.Millisecond).Seconds()) + firstWindow*mss
	c.cwnd = min(c.cwnd+bytes, target)
}

func (c *congestion) endRound() {
	if c.flat++; c.flat <= 3 && c.rate() >= 1.25*c.plateau {
		c.plateau, c.flat = c.rate(), 0
	}
	c.round++
	c.roundEnds, c.rates[c.round%len(c.rates)] = c.delivered, 0
}
