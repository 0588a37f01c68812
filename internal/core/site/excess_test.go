package site_test

import (
	"testing"
	"time"
)

func TestSoundNeighboursTakeOneRelaysExcess(t *testing.T) {
	m := newMesh(t, "abcd")
	m.states["b"].Late, m.states["c"].Open = true, -300
	m.run(time.Second)
	m.states["a"].Excess = 500
	m.run(time.Second)
	m.expectAlarms("a awaits its leavers, d calls 500 of a, g calls 500 of a, h calls 500 of a")

	m.alarms, m.states["b"].Excess = nil, 500
	m.states["a"].Late = true
	m.run(time.Second)
	m.expectAlarms("")
}

func TestARelayAwaitsNoLeaversWhomFewWouldCall(t *testing.T) {
	m := newMesh(t, "abcd")
	m.states["b"].Late, m.states["c"].Open, m.states["d"].Open = true, -300, -300
	m.run(time.Second)
	m.states["a"].Excess = 500
	m.run(time.Second)
	m.expectAlarms("g calls 500 of a, h calls 500 of a")
}
