package route_test

import (
	"testing"
	"time"
)

// In these meshes r leaves it to p to tell n, since p is n's neighbour too.

func TestNewsHeldBackIsOfferedWhenTheOtherLinkFails(t *testing.T) {
	m := start(t, "x-o-p-r-n-p", "main@x")
	m.Host("p").LinkTo("n").Cut(m.Host("p"))
	m.Host("o").LinkTo("x").SetCost(7)
	m.Run(2 * time.Second)
	m.check()
}

func TestNewsHeldBackIsOfferedWhenItsSenderDies(t *testing.T) {
	m := start(t, "y-x-o-p-r-n-p o-u-v-r", "main@y")
	m.Host("p").LinkTo("n").Cut(m.Host("p"))
	m.Host("x").LinkTo("y").SetCost(7)
	m.Run(200 * time.Millisecond)
	m.Host("p").PowerOff()
	m.Run(2 * time.Second)
	m.check()
}

func TestARelayThatJoinedDuringAPartitionLearnsTheFarSide(t *testing.T) {
	m := start(t, "e-t-u-v-a", "main@a")
	link := m.Host("t").LinkTo("u")
	link.Cut(m.Host("t"))
	m.Run(2 * time.Second)
	m.Host("e").Crash()
	m.Host("e").Start()
	m.Run(2 * time.Second)
	link.Heal(m.Host("t"))
	m.Run(2 * time.Second)
	m.check()
}

func (m mesh) check() {
	m.t.Helper()
	if err := m.Check(); err != nil {
		m.t.Fatal(err)
	}
}
