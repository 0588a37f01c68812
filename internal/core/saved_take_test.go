package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/status"
)

func TestASavedTakeUndoesNoManualFailoverOfTheOlderRelease(t *testing.T) {
	knownbug.Always(t, `has seen "main", want "backup"`)
	m, _, _ := onAirOverOlderLinks(t)
	saved := status.Take{Channel: "news", Source: "main", Holder: "alice", Relay: "late", Version: status.Stamp(m.now.Add(-time.Minute), status.Take{})}
	// A relay of protocol version 5 keeps a failover as the next take, with no holder.
	m.listNews(manual, "edge", "late")
	m.at("edge").Routes.Restore(m.now, status.Choices{Takes: []status.Take{{Channel: "news", Source: "backup", Relay: "in1", Version: saved.Version + 1}}})
	m.run(6 * time.Second)
	m.at("late").Routes.Load(m.now, status.Choices{Takes: []status.Take{saved}})
	m.joinLate().mustSee(20*time.Second, "backup")
}
