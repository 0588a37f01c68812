package session

import (
	"time"

	"github.com/hitless/hitless/internal/core/port"
)

const (
	// countEvery is how often a publisher is told of its channel's other sources.
	countEvery = 3 * time.Second
	// newcomerEvery is that for a new one, which may find within a second that its line is full.
	newcomerEvery = 200 * time.Millisecond
)

// tellCounts lets a publisher that started while cut off from its partner take up the partner's
// numbers. Watching the channel would not show them, since its relay may play that very publisher.
func (s *session) tellCounts(origin port.Origin) {
	counts, ok := origin.(port.Counts)
	for tick := time.Tick(countEvery); ok; {
		select {
		case <-s.conn.Context().Done():
			return
		case <-tick:
		}
		for path, channel := range s.source.Published() {
			if seq, apart := counts.Furthest(channel); apart {
				s.viewer.TellCount(path, seq)
			}
		}
	}
}

// tellPreceded lets a publisher that can serve only one side of a cut know whether this side needs it.
func (s *session) tellPreceded(origin port.Origin) {
	partners, ok := origin.(port.Partners)
	for told, wait := false, newcomerEvery; ok; {
		select {
		case <-s.conn.Context().Done():
			return
		case <-time.After(wait):
		}
		if time.Since(s.began) > countEvery {
			wait = countEvery
		}
		if s.source.Channels() != 1 { // our library publishes one
			continue
		}
		for path, channel := range s.source.Published() {
			if preceded := partners.Preceded(channel, s.source.Name); preceded != told {
				told = preceded
				s.viewer.TellPreceded(path, preceded)
			}
		}
	}
}
