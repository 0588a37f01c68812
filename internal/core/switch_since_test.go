package core_test

import (
	"testing"
	"time"
)

// What failed is looked for from that time on, and after an outage the switch comes long after it.
func TestASwitchAfterAnOutageSaysWhenItsOldRouteStopped(t *testing.T) {
	m := pair(t)
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
	m.watch("edge", "news", "video")
	m.run(9 * time.Second)
	died := m.now
	main.leave(false)
	m.run(20 * time.Second)
	m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true}})
	m.run(9 * time.Second)

	switches := m.at("edge").switches
	if len(switches) != 1 {
		t.Fatalf("the switches are %+v", switches)
	}
	if before := died.Sub(switches[0].Since); before < 0 || before > 2*time.Second {
		t.Errorf("the route stopped at %v, but the switch says %v", died, switches[0].Since)
	}
}
