package relay

import (
	"maps"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/format/media"
)

// timelineMemory is how long a channel's timeline outlasts its sources. Few players wait longer for it to return.
const timelineMemory = 10 * time.Minute

// timelines remembers where the channels that were published at this relay had got to, for a publisher that starts again.
type timelines struct {
	mu     sync.Mutex
	last   map[string]seenTimeline
	pruned time.Time
}

type seenTimeline struct {
	media.Timeline
	at time.Time
}

// timelineOf returns that of a source whose record has some age. The first track that keeps time stands for it.
func timelineOf(record health.Record, age time.Duration) (media.Timeline, bool) {
	for _, t := range record.Tracks {
		if t.Count.Period > 0 && t.Mark != (media.Mark{}) {
			since := time.Duration((t.Count.After(age).At - float64(t.Mark.Seq)) * float64(t.Count.Period))
			reached := t.Mark.Timestamp + since
			return media.Timeline{Reached: reached, Live: true, Shift: t.Mark.Shift, Origin: t.Mark.Origin}, reached > 0
		}
	}
	return media.Timeline{}, false
}

func (m *timelines) remember(channel string, t media.Timeline) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.last == nil {
		m.last = map[string]seenTimeline{}
	}
	if now.Sub(m.pruned) > timelineMemory {
		maps.DeleteFunc(m.last, func(_ string, seen seenTimeline) bool { return now.Sub(seen.at) > timelineMemory })
		m.pruned = now
	}
	m.last[channel] = seenTimeline{t, now}
}

func (m *timelines) recall(channel string) media.Timeline {
	m.mu.Lock()
	defer m.mu.Unlock()
	seen, ok := m.last[channel]
	if seen.Idle = time.Since(seen.at); !ok || seen.Idle > timelineMemory {
		return media.Timeline{}
	}
	seen.Reached, seen.Live = seen.Reached+seen.Idle, false
	return seen.Timeline
}
