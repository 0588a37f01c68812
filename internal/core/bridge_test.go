package core_test

import (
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
