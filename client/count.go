package client

import "time"

// Count is a group that a channel had reached at some time.
type Count struct {
	Seq uint64
	At  time.Time
}

// Furthest returns the highest count among the channel's sources, as the relay last gave it. A relay does so every
// few seconds while another count is over a minute behind that one. It reports false if none has.
func (p *Publisher) Furthest() (Count, bool) {
	if count := p.furthest.Load(); count != nil {
		return *count, true
	}
	return Count{}, false
}
