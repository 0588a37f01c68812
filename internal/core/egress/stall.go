package egress

import "time"

// A relay whose host withholds the CPU leaves its port idle while sends wait. It makes up for that by sending ahead of
// the pace. Those sends queue at the port, which carries them during the next stall. See journal/bugs/short-stalls-halve-a-relays-pace.md.

// mostMadeUp is the longest such queue, in which links wait too. Sends go at up to rushGain times the pace, so that probes see it grow.
const mostMadeUp, rushGain = 60 * time.Millisecond, 3

// stalls knows how much may be made up.
type stalls struct {
	// When a port as fast as the pace will have carried all that it was given, and one rushGain times as fast.
	carried, rushed time.Time
	gaveAt          time.Time     // when it was last given any
	owed            time.Duration // what is still to be made up

	halvings            int // of mostMadeUp, since the port has not taken what was made up
	halvedAt            time.Time
	others, usuallyFail float64 // the probes behind no such queue, and the share of them that are late or lost
	excess              float64 // failures behind such a queue, beyond what chance allows
}

// give takes a send, which the port needs so long for.
func (s *stalls) give(takes time.Duration, now time.Time) {
	s.gaveAt = now
	s.carried, s.rushed = now.Add(max(s.carried.Sub(now), 0)+takes), now.Add(max(s.rushed.Sub(now), 0)+takes/rushGain)
}

// owe returns how much to make up of the time that sends are behind the pace. Cores that are merely slower than the port are owed nothing.
func (s *stalls) owe(behind time.Duration, waiting bool, now time.Time) time.Duration {
	if now.Sub(s.halvedAt) > longestRest {
		s.halvings = 0
	}
	if stall := now.Sub(s.gaveAt); !waiting {
		s.owed = 0
	} else if stall > 2*TimerGrain {
		s.owed += stall
	}
	s.owed = min(s.owed, max(behind, 0), mostMadeUp>>s.halvings)
	return s.owed
}

// behind returns how long a send waits at the port for those that made up for a stall.
func (p *pacer) behind(now time.Time) time.Duration {
	if queue := min(p.carried.Sub(now), p.carried.Sub(p.free)); queue > 2*TimerGrain {
		return queue
	}
	return 0
}

// noteFate makes up less once probes behind such a queue fare clearly worse than others. The port may be slower than the pace, or have a short queue.
func (s *stalls) noteFate(probe Probe, now time.Time) {
	const memory = 128
	failed, usual := 0.0, s.usuallyFail
	if probe.Lost || probe.Late {
		failed = 1
	}
	switch {
	case probe.inTrial:
	case probe.Behind <= QueueAllowance/2:
		s.others = min(s.others+1, memory)
		s.usuallyFail += (failed - usual) / s.others
	case probe.at.After(s.halvedAt):
		if s.excess = max(s.excess+failed-min(1.5*usual+0.01, 0.5), 0); s.excess >= witnesses+50*usual*(1-usual) {
			s.halvings, s.halvedAt, s.excess = s.halvings+1, now, 0
		}
	}
}
