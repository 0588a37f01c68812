package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

func TestAFileFromBeforeARollbackDoesNotBeatATakeOfTheOlderRelease(t *testing.T) {
	m, _, viewer := onAirOverOlderLinks(t)
	saved := status.Take{Channel: "news", Source: "backup", Holder: "alice", Relay: "late", Version: status.Stamp(m.now.Add(-20*time.Second), status.Take{})}
	// A mesh of protocol version 5 that remembers no take counts from 1, in a series of its own.
	if _, err := m.at("edge").Routes.Take(m.now, status.Take{Channel: "news", Source: "main", Holder: "alice", Version: 1, Series: 7}); err != nil {
		t.Fatal(err)
	}
	m.run(6 * time.Second)
	m.at("late").Routes.Load(m.now, status.Choices{Takes: []status.Take{saved}})
	m.link("late", "edge")
	viewer.mustSee(20*time.Second, "main")
}
