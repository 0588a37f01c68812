package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
)

// The main source finishes its commentary, and later leaves. Then the standby exits cleanly.
func TestACrashIsNoCleanExit(t *testing.T) {
	for clean, want := range map[bool]port.Condition{true: port.Ended, false: port.Unavailable} {
		t.Run(fmt.Sprint("clean=", clean), func(t *testing.T) {
			m := pair(t)
			main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}, "commentary": {}})
			backup := m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {}})
			s := m.watch("edge", "news", "video")
			m.watch("edge", "news", "commentary")
			m.run(time.Second)
			main.TrackOver(m.now, "commentary", true)
			main.TrackOver(m.now, "video", false) // as a session does before it leaves
			main.leave(clean)
			m.run(10 * time.Second)
			backup.leave(true)
			if m.run(10 * time.Second); s.now != want {
				t.Errorf("signals: %v", s.signals)
			}
		})
	}
}
