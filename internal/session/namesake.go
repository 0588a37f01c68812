package session

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
)

// warnOfNamesakes logs a second sender of a source's name at another relay. Neither replaces the other there.
func (s *session) warnOfNamesakes(origin contract.Origin) {
	namesakes, ok := origin.(contract.Namesakes)
	warned := map[string]string{}
	for tick := time.Tick(countEvery); ok; {
		select {
		case <-s.conn.Context().Done():
			return
		case <-tick:
		}
		for _, channel := range s.source.Published() {
			if relay := namesakes.Namesake(channel, s.source.Name); relay != "" && relay != warned[channel] {
				warned[channel] = relay
				s.source.Log.Warn("two senders share this source's name, and viewers get either; give each its own name",
					"channel", channel, "source", s.source.Name, "other", relay)
			}
		}
	}
}
