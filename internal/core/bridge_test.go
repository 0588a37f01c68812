package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A bridge reads its channel's plan as soon as the mesh changes, which is before the next tick would have renewed it.
func TestABridgeKeepsNoBetterPathFromItsChannel(t *testing.T) {
	for _, avoid := range []string{"main", "backup"} {
		m := newMesh(t, "in1", "in2", "transit", "edge")
		m.link("edge", "transit")
		m.link("transit", "in1")
		m.link("transit", "in2")
		m.encodeNews("in1", "main", 0)
		m.encodeNews("in2", "backup", 100)
		m.run(5 * time.Second)
		viewer := m.watch("edge", "news", "video")
		m.watch("edge", "news", media.Bridge(avoid, "video"))
		m.run(10 * time.Second)
		m.each = append(m.each, func() { m.at("edge").Settle(m.now) }) // as a relay does, between its ticks
		m.link("edge", "in1")
		m.run(20 * time.Second)
		if switches := m.at("edge").switches; len(switches) != 1 || switches[0].Cause != "reroute" || viewer.sources() != "main" {
			t.Errorf("beside a bridge that avoids %s, the viewer saw %q, and the switches are %+v", avoid, viewer.sources(), switches)
		}
	}
}

func TestABridgeReturnsSoonToAStandbyThatKeepsStalling(t *testing.T) {
	for _, between := range []time.Duration{0, 5 * time.Second, 30 * time.Second} {
		m := pair(t)
		m.encodeNews("in1", "main", 0)
		backup := m.encodeNews("in2", "backup", 100)
		m.run(5 * time.Second)
		viewer, bridge := m.watch("edge", "news", "video"), m.watch("edge", "news", media.Bridge("main", "video"))
		m.run(10 * time.Second)
		for stall := range 4 {
			m.run(between)
			backup.stallFor(3 * time.Second)
			if m.run(15 * time.Second); !strings.HasSuffix(bridge.sources(), "backup") || viewer.sources() != "main" {
				t.Errorf("12 s after stall %d, the bridge has had %q, and the viewer %q", stall+1, bridge.sources(), viewer.sources())
			}
		}
	}
}
