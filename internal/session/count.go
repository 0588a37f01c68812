package session

import (
	"time"

	"github.com/hitless/hitless/internal/core/port"
)

// countEvery is how often a publisher is told that its channel's sources count differently.
const countEvery = 3 * time.Second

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
