package bbr

import "time"

// pacer is a token bucket. Once empty it stays shut until it holds a whole burst,
// so that each acknowledgement does not release a packet or two of its own.
type pacer struct {
	pace  float64 // bytes a second
	burst float64
	slack float64 // what a late timer may add to a burst

	tokens float64
	at     time.Duration // when tokens was right
}

func (p *pacer) allows(now time.Duration) bool { return p.tokens >= 0 || now >= p.NextSend() }

// NextSend is when the pace allows a packet, or 0 if it does now.
func (p *pacer) NextSend() time.Duration {
	if p.tokens >= 0 {
		return 0
	}
	return p.at + time.Duration((p.burst-p.tokens)/p.pace*float64(time.Second))
}

func (p *pacer) spend(now time.Duration, size int64) {
	if p.at == 0 {
		p.tokens, p.at = p.burst, now
	} else if now > p.at {
		most := p.burst + p.slack
		if p.tokens >= 0 && p.burst == maxBurst && p.slack < p.burst { // no timer was late, and the slack would be a system call of its own
			most = p.burst
		}
		p.tokens = min(p.tokens+p.pace*(now-p.at).Seconds(), most)
		p.at = now
	}
	p.tokens -= float64(size)
}
